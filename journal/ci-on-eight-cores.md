# How does the whole suite fit into eight cores and 90 minutes?

**The rule.** No test is taken out, shortened or given fewer cores. A small machine runs the shared tests first, and books each by its mean CPU. The packages' tests run beneath them at idle priority, and go on beneath the timed tests of up to three cores. The wider timed tests wait for them.

## The problem

The suite was laid out for 32 cores, where it takes 20 minutes. [A machine without a pool](sharing-cores.md) ran the Makefile's targets, the timed tests and the shared ones in turn.
The timed tests book 355 core-minutes and use 115. The shared ones use 93, and the packages' tests and the simulation about 100. On eight cores that order adds up to about 90 minutes before any set-up.

## The options

The times are replays of the scheduler over the recorded costs, without the set-up, unless they say otherwise.

| option | minutes | verdict |
|---|---|---|
| The whole machine is the pool, and the timed tests follow | 77 | Too near the limit. The shared tests alone took 26, since their bookings seldom filled half a core. |
| Half the machine is the pool throughout | about 72, by a sum | It would put the shared tests of eight cores on four. |
| **Book the mean CPU and not 1.5 times that, and let narrow timed tests start over the packages' tests** | **65** | Kept. A slower processor then lengthens only the part that runs in time which would be idle. |
| Book 0.75 of the mean | 62 | That is how crowded the soak is on purpose. |
| Run the shared tests at idle priority beneath the timed ones too | about 55, by a sum | Not tried. The machine would be over 80% busy throughout, and a heavy timed test would starve the shared ones on its cores. |
| Give light timed tests fewer cores, or let them overlap | | Not tried. Admission and the relays' loops follow the number of cores, so each test would need to be proved again. |

The memory that is reserved for the packages' tests now follows the cores. With a fixed 16 GB, a machine of 32 GB was within 2 GB of losing each test's tmpfs.
The soak's factor went from 0.5 to 0.75, so that it is as crowded as before.

## The first run

It took 67 minutes, with the packages and Go's caches in place. A cold set-up took 5 minutes more.

| part | ended after, in minutes |
|---|---|
| the simulation | 9 |
| the shared tests | about 18 |
| the packages' tests, of which the relay's were the last | 32 |
| the timed tests | 67 |

At least 11 GB stayed free in the samples, which we took every 5 s. No test was skipped, and none failed while the machine was full. One failed later on quiet cores, for [a bug in the relay](bugs/a-muted-spurt-was-quarantined-when-a-report-was-lost.md).
A second run took 70 minutes. It too failed one test, long after the machine had ceased to be full, [while the host stole](runs/ci.md).

`TestByItsRecordsTheSuiteLeavesTimeToSpareInCI` fails once the records add up to over 72 minutes. Each 480 core-seconds of new timed tests add a minute.
