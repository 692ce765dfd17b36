# Runs of the audit

Each file has the tables that [`go run ./audit --runs`](../../audit/README.md) printed, the commit that was audited, and what was made of each failure.
Failed runs are kept too. Each is a subset of the drills. Runs 20 to 24 together have every one, on one seed, and runs 25 and 26 all but `peak`. A failed check marks every promise that it speaks for.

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
| [9](09-fdc1cb9-outages-and-restores.md) | fdc1cb9 | 34 | none | 48 |
| [10](10-fdc1cb9-chaos-and-full-disks.md) | fdc1cb9 | 32 | P6, P16, P21 | 47 |
| [11](11-fdc1cb9-rounds-and-cells.md) | fdc1cb9 | 46 | none | 36 |
| [12](12-fdc1cb9-disks-and-recovery.md) | fdc1cb9 | 34 | P65 | 47 |
| [13](13-01681f7-stores.md) | 01681f7 | 27 | none | 55 |
| [14](14-03ce295-new-drills.md) | 03ce295 | 61 | P1, P6, P9, P16, P21, P22, P64, P82 | 14 |
| [15](15-bfb58a3-outages-and-backlogs.md) | bfb58a3 | 50 | P6 | 32 |
| [16](16-816bfc2-the-spool.md) | 816bfc2 | 51 | P6, P66 | 30 |
| [17](17-0de9650-quiet-rounds.md) | 0de9650 | 57 | none | 26 |
| [18](18-14f6956-empty-edges.md) | 14f6956 | 0 | P1, P2, P6, P44 | 79 |
| [19](19-53364d1-after-the-fixes.md) | 53364d1 | 41 | none | 42 |
| [20](20-92feb87-all-starved.md) | 92feb87 | 24 | P1, P2, P5, P6, P7, P8, P10, P11, P15, P18, P19, P28, P44, P53, P54, P60, P64, P70, P78, P84 | 42 |
| [21](21-92feb87-faults-and-runbooks.md) | 92feb87 | 54 | P6, P16, P65, P76, P78, P83 | 26 |
| [22](22-e570403-time-limits.md) | e570403 | 54 | none | 32 |
| [23](23-e570403-rounds.md) | e570403 | 43 | none | 43 |
| [24](24-e570403-peak.md) | e570403 | 38 | P57 | 47 |
| [25](25-3a8797c-faults-and-runbooks.md) | 3a8797c | 50 | P1, P2, P6, P16, P21, P45, P70, P72, P84 | 27 |
| [26](26-6bcbe03-rounds-and-clients.md) | 6bcbe03 | 66 | P79 | 27 |
| [27](27-3a8797c-the-starved-drills.md) | 3a8797c | 39 | none | 55 |
| [28](28-2ad9955-all.md) | 2ad9955 | 80 | P26, P41, P60, P67, P70 | 9 |
| [29](29-b765269-all.md) | b765269 | 54 | P1, P2, P6, P8, P9, P10, P11, P13, P15, P18, P19, P20, P27, P28, P30, P36, P37, P38, P41, P44, P53, P54, P60, P63, P64, P70, P78, P84, P87, P100, P101, P103 | 24 |
| [33](33-34bcf221-all.md) | 34bcf221 | 103 | P6, P16, P21, P44, P64, P84, P100, P123, P124, P145 | 32 |
| [34](34-360373b4-all.md) | 360373b4 | 110 | P6, P16, P21, P44, P65, P82, P100, P114, P116, P124 | 61 |

Three runs on d6335ee came before the command, and so have no table. `chaos` (seed 4102) failed `recordings` twice: a list showed an ended room as live.
The rounds (4101) and `cells-chaos` (4103) were starved, and we stopped them before they were judged.

Other single drills, with no table, all on shared cores. The rounds at seed 2001 stopped early twice, at [a store that was slow to be ready](../bugs/a-refilling-store-said-it-was-whole.md) and at a relay's drain that
waited 30 s for one room; a third run, after fixes to both, broke nothing and was starved. `cells-blip` and `cells-calm` passed three times each, `cells-up` twice and `cells-single` once. `cells` and `cells-chaos`
each passed once, and failed at seed 5101 with a lag of over 300 ms (`aligned`, and in `cells` also `cell_drains`, `download` and `readable`). `recover` at seed 4101 failed once through the audit's own count of a thin feed's last frames.

[Run 30](30-8918633-rounds.md) repeats the rounds and three drills after the fixes of run 29. No promise broke.

[Run 31](31-50b33b3-the-ladder-and-the-tail.md) follows the ladder, the layouts and the relays' tails. It found three defects, which are fixed. By the last run of each drill, 81 promises held, none broke, and 39 were not checked.

[Run 32](32-users-and-backstage.md) adds users, backstage and private rooms. It found five defects: two are fixed, and three are known issues.

[Run 33](33-34bcf221-all.md) is the whole audit, with rolling upgrades, disposable nodes and far relays. It lists what is still open.

[Run 34](34-360373b4-all.md) is the whole audit of the commit logs, with takeovers and zones. Nothing announced was lost. It found two open defects at relays that are cut off, and neither loses speech from a room with a quarantine.

[The verdicts of mixers and stores](verdicts-at-mixers-and-stores.md) lost and leaked nothing in 1,150 random histories of a seat.
[The gates, the recovery's mends and the edges' leases](gates-recovery-and-leases.md) had an independent check, which found no defect and missed one.

[A check of the relay's queue](the-relays-queue.md) took 2,800 random shows through a mixer's verdicts. It found two losses and split frames, which are fixed, and no leak.
[Lost rooms and the packet log](lost-rooms-and-the-packet-log.md) were read and tried. That found two faults, which are fixed.

[The lab's changed checkers and the marks of known bugs](the-labs-checkers-and-the-marks.md) were read for strictness. That found no defect, and lists four excuses that stay loose.
[An encoder's two tracks](an-encoders-two-tracks.md) went through 300 random mixes of pauses, queues and stalls. That found no defect.
[Quarantined frames](quarantined-frames-from-outside.md) were looked for at listeners, in the feed and in tracks. None from off air was found.


[A check of seats and hand-overs](seats-and-hand-overs.md) found no lost seat, one way to lock a new host out, which is fixed, and one limit.
[The quorums by zone](quorums-by-zone.md) were read, and tried with random faults. No acknowledged pack was in one zone.
[The API nodes](api-nodes.md) were read, and run through the loss of a zone. An older client could be left with one URL, which is mended.
[The replay queue and the succession of mixers](replays-and-succession.md) went through random takeovers. A reading found one way to lose an encoder's audio, which is fixed.
[The commit log](the-commit-log.md) was read for a way to break its invariants. That found none, and four ways to stall, which are mended.
[Health by harm](health-by-harm.md) was tried with deaths, drains and a clock that is set back. That found two ways to leave a late relay unrelieved.
[The mixers' deadlines and the edges' late rooms](deadlines-and-late-rooms.md) were tried with cuts, lost hints and repeated outages. That found nothing.
[The deferred writes of the packet log](power-loss-in-a-takeover.md) went through 900 takeovers in which both relays lost power. Nothing was lost.

[A check of the relay's proof of its seats](proof-of-seats.md) found no leak and no loss, and one way to quarantine muted speech.
[The changed checkers and the ledger's trimmed log](changed-checkers-and-the-trimmed-log.md) were read for strictness and for losses. No older test is weaker, and two open defects were missing from the known issues.
[The commit log on real nodes](the-log-under-faults.md) went through overlapping faults of mixers, stores and control, under many kicks. Nothing announced was lost, and no kicked speaker was heard.
[The upgrade to commit logs](the-upgrade-to-logs.md) passed on quiet cores. A reading found one fault of a relay that goes back, which is fixed, and a run on one core left a short loss untraced.
[Two tests that failed by chance](tests-that-failed-by-chance.md) were compared with their older forms. One had lost a bound, which is back.
[The tests of the gate's invariants](the-tests-of-the-gates-invariants.md) and [those of recovery and hand-overs](the-tests-of-recovery-and-hand-overs.md) were compared with their older forms. Two had been eased, and are restored.
[Three independent tests of format 10](format-10.md) covered the core, the clients and the operator's tools. They found 16 bugs, and no lost segment.
[The tests of the last fixes](the-tests-of-the-last-fixes.md) were read likewise. A changed default had disarmed a planted bug and loosened three helpers, which are restored.
[The gate under stalls and pauses](the-gate-under-stalls-and-pauses.md) leaked nothing. Six older ways to misplace media were found, and one of them loses a packet.
[The runbooks with one slip or fault in each](runbooks-with-one-fault.md) lost nothing that had a sound copy. Three of the five finds concern a backup that is damaged or half copied.
[The clients and connectors](clients-and-connectors.md) lost no announced part and leaked nothing. One of the six finds lost a Go speaker's video.
[A cell at its limits](a-cell-at-its-limits.md) lost no segment, leaked nothing, and kept its seats in order. Seat changes buried a slow relay in TLS handshakes, and it lost speech.
[The relay's fixes under load](the-relays-fixes-under-load.md) found no regression. A kicked speaker's first 0.2 s at the standby can go to the quarantine.
[The fixes of the stores and the clients](the-fixes-of-stores-and-clients.md) were tried on real programs. Two had caused a new bug, of which one puts muted speech in the quarantine.
[The tests under steal](the-tests-under-steal.md) were compared with their older forms. Their allowances had no bounds, and now have.
