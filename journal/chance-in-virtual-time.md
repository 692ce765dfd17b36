# Chance in virtual time

**The rule.** A test under `synctest` is not deterministic. Goroutines that wake at one instant run in any order, so a new test is repeated, with the race detector, on busy cores.

## The problem

About four runs of the suite in ten failed, each for a different test. [Earlier hunts](amplifying-races.md) had gone mostly to the end-to-end tests, and had taken the packages' tests
for deterministic. This one covers the packages, and the end-to-end tests that have no browser, RTMP or real media.

## A cheap amplifier

The race detector shuffles the scheduler's queues, and costs ten times the CPU. `go test -overlay` gives the shuffling alone, with a copy of the runtime's `proc.go` in which
`randomizeScheduler` is true, `forcePreemptNS` is 100 µs, and `sysmon` sleeps for at most 300 µs. The edge's failure below then showed in 6 runs of 100, at 35 ms a run.
Under the detector it had shown in 5 of 59 on busy cores and in none of 40 on quieter ones, at 300 ms a run. The overlay is not in the repository, since it follows each release of Go.

Each test ran for about a second of CPU, so the cheap tests ran up to 300 times and the dearest once.

| what ran | tests | runs | what failed |
|---|---|---|---|
| The packages' tests since e6d77022, with the detector | 462 | 9,179 | [An edge kept a room late](bugs/an-edge-kept-a-punctual-room-late.md), which was the product's fault. |
| Nearly all of the untimed packages' tests, with the overlay | 2,343 | 63,424 | A rig's dial, below. A test of the heap also failed, but only because it cannot be repeated in one process. |
| The packages with most goroutines, with both | 970 | 6,572 | The new test of the edge's fix, which lacked a lock. |
| 59 small packages whole, and 120 tests that may use real time, paused at random for up to 0.4 and 0.8 s | | 3,770 and 678 | Nothing |
| Nine files of the web client's tests, paused for up to 0.6 s | | 290 | Nothing |
| The ledger's members, with the detector: three times on 4 cores of their own, and once on 8 cores at a load of 150 | 56 | 224 | Nothing |
| The real engine's tests, with the detector, at a load of 140 | 47 | 94 | Nothing. [One more had failed in the suite](bugs/a-test-charged-a-camera-for-its-room.md). |
| The other eight timed packages whole, with the detector, paused for up to 0.1 s | | 871 | Nothing |
| End-to-end tests that share cores, on cores that were 90% busy, with one process at a time held for up to 300 ms | 246 | 246 | Nothing |
| End-to-end tests with cores of their own, about three times as crowded as in the suite | 85 | 155 | Nothing. One was skipped as late. |

**The rig's dial.** `http.Transport` goes on dialling after its request has found another connection. If the test had ended by then, the dial blocked on a listener that had gone,
and `synctest` took that for a deadlock. It showed once in 24 runs with the overlay. The rigs of the edge and of the lab's viewers now fail such a dial.

## Margins

Each wait logged how much of its limit it had used, and each run of the lab printed its report. No wait used over 0.71, and that one is for a cache's fixed 10 s. These figures are the thinnest:

| test | figure | seen | limit |
|---|---|---|---|
| `TestSmallStockScenario…` | video that the one poor listener misses | 5 to 40% in 8 runs, and 23% on average in 60 runs of its first 7 s | 50% |
| `TestAColdStartOnSlowDisks…` | the longest time between announcements | 7.8 to 8.6 s on cores of its own, and up to 10.5 s when crowded | 14 s |
| `TestAFullCellOnASlowHost…` | late video | 8 to 12% on cores of its own, and 53 to 75% when crowded | 92% |
| `TestAStarvedMemberAndAnother…` | the slowest write | 3.8 to 5.0 s, and 7.2 s at a load of 150 | 10 s |

**The poor listener** is kicked early, and so is judged on only about 240 frames. Three of the 60 short runs missed 45% or more. One missed 61%, and passed only because it had under the 200 frames that the floor needs.
So we expect the test to fail about one run in a hundred. The misses fall in the listener's first 4 s, in which the slots' opening burst has spent the budget for repair, and each lost frame costs the rest of its GOP.
It is no regression. With 24 such listeners for 6 s, today's relay missed 7.7% and that of e6d77022 5.2%, in one run each.
We tried a wider first margin for reordering, a margin that stays while the budget is spent, and a larger budget on long paths. Those runs lasted 4 s, which judged too few frames to tell them apart, so nothing was changed.

## The scheduler

By reading, `scripts/e2e` never puts another test on a core that a test owns, at the suite's end or before. The machine shows one thread to a core, so what its host shares between cores cannot be scheduled around.

Two guards against a hung test were too near. On a slow host the relay's package took 21 of its 30 minutes, and now has 60. The test on a real disk takes 4.5 minutes, and repeats each invalid run,
so it could have outlasted the runner's 8 minutes. That is now 12. No limit that a test judges has changed.

## A replaced test

`TestEightCoresOfRelaysAdmitTheRoomsOfStockClientsThatFit` demanded numbers of rooms that [measurement then showed to be too many](what-a-full-relay-costs.md). Its replacement bounds the load from both sides,
for twelve kinds of room, but had lost the mix of sizes and the four relays. `TestEightCoresOfRelaysAreFilledWithAMixOfStockRooms` has those again, within the same bounds.

## What is not known

Most end-to-end tests ran once or twice, which cannot show a failure in a hundred. The relay's dearest tests ran once.
