# Runs of the audit

Each file has the tables that [`go run ./audit --runs`](../../audit/README.md) printed, the commit that was audited, and what was made of each failure.
Failed runs are kept too. Each is a subset of the drills, and none was `--runs all`. A failed check marks every promise that it speaks for.

| run | commit | held | broken | not checked |
|---|---|---|---|---|
| [1](01-d6335ee-new-drills.md) | d6335ee | 33 | P1, P2, P23, P26, P29, P36, P37, P38, P39, P40, P41, P67 | 37 |
| [2](02-66db7ef-loss-and-cameras.md) | 66db7ef | 28 | none | 54 |
| [3](03-8d03709-chaos.md) | 8d03709 | 29 | P6, P21, P25, P26, P35 | 48 |
| [4](04-67fd42b-outages-and-restores.md) | 67fd42b | 27 | P1, P2, P3, P5, P6, P21, P23, P38, P39, P67 | 45 |
| [5](05-a02ed02-backlogs-and-disks.md) | a02ed02 | 27 | P1, P2, P3, P5, P6, P16, P21, P23, P38, P39, P67 | 44 |
| [6](06-152e70e-rounds.md) | 152e70e | 42 | none | 40 |
| [7](07-6bf5817-recovery.md) | 6bf5817 | 23 | P1, P2, P5, P32, P67 | 54 |
| [8](08-6bf5817-recovery.md) | 6bf5817 | 27 | P6 | 54 |

Three runs on d6335ee came before the command, and so have no table. `chaos` (seed 4102) failed `recordings` twice: a list showed an ended room as live.
The rounds (4101) and `cells-chaos` (4103) were starved, and we stopped them before they were judged.
