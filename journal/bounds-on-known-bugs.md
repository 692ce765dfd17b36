# How much worse may a known bug get before a test fails?

**The rule.** A test that is expected to fail also has a bound, above all that the bug is known to cause. `Bug.Measure` logs the figure in every run,
and fails the test beyond the bound. `Expect` is for a bug that always shows, and `ExpectByChance` only for one that does not.

## The problem

`ExpectByChance` passes whether or not its bug shows. So only the test's other checks can see a regression, and several had none worth the name.

| test | what passed |
|---|---|
| Chromium at 5% loss, and across an ocean | A median of 2 s, where the promise is 400 ms at p99. A p99 of "never" is zero in the report, and so passed too. |
| The busy camera | A layer that never changed. |
| Two relays' keyframe requests | Its 30 seeds are fixed, and none showed the bug. Of 300 seeds 34 do, the same in three runs, and the first is 45. |
| Slow control disks | An invalid run judged no time, and did not count among the tests that found the machine late. |
| The rehearsal | It was only a benchmark, which `make test` never ran. |

## The bounds

"Seen" is from the journal and from one run on four quiet cores and one of the whole suite. A figure in brackets is from a run at a load average of over 100.

| figure | promised | seen | bound before | bound |
|---|---|---|---|---|
| Chromium's video at 5% loss, p99, ms | 400 | 348 to 640 (1,291, and never) | none | 900 |
| The same across an ocean | 400 | 365 to 498 (620) | none | 900 |
| Their medians, ms | 400 | 265 to 380 | 2,000 | 550 |
| Their frozen pictures, s in a run | | up to 1.6 (4.8) | none | 4 |
| A busy camera's change of layer, s | 6 | 11 to 33 | none | 60, and it must show |
| Seeds with four keyframe requests | 0 | 4 or 5 of 90 | 5 of 30 | 15 of 90, and it must show |
| A cold start on slow disks, s without an announcement | 4 | 7.7 to 8.5 (10.2) | 20 | 14, and it must show |
| A restart beside a crawling disk, the same | 4 | 9 to 13.3 | 22 | 19 |
| Starved control nodes, the same | 3 | 3.1 to 15.4 | 18 | 18 |
| A slow disk and a death: a change and a first picture at p99, and a viewer's lag, s | 1, 2, 4 | 0.9, 1.1 to 1.9, 3.7 to 3.9 | none | 5, 6, 8 |
| A full cell on a slow host: late video and late audio, % | 20 | 60 to 77 (80), and 7 | none, and 75 | 92, and 50 |
| Speakers at a bad control node: missed audio, % | 0.1 | under 0.01 | none | 2 |
| An encoder that sends in bursts: the second from which the feed is whole | 8 | 8 | about 68 | 24 |
| A seat change among 2,000 rooms, median and p99, ms | 50 | 17 to 25, 62 to 214 | not run | 100, 1,000 |
| A write beside a starved member, s | 1 | 3.3 to 4.1 | 30 | 10 |
| Another program's CPU time, as a multiple of a codec's | 1.4 | 3.0 | 20 | 5 |

The holds after a failover that needs a cold start, and behind a mixer on a narrow link, already had a bound of 5 s, and keep it.

## Choices

- **900 ms, and not 700.** The p99 of 20 s of video is its sixth worst frame, and across the ocean its second worst. We first chose 750 ms, and 2 s of frozen
  pictures. The next run had 606 ms and 1.6 s, with nothing wrong. One freeze moves those two figures, so the medians carry the tight bound.
- **A browser's run is judged even if it is invalid.** On four cores one was, and still had a p99 of 488 ms. Only a run that is invalid and also misses a bound is
  skipped, and it then counts among the five that may find the machine late.
- **The rehearsal has 2,000 rooms on 6 cores.** They use 2.8 cores, and show the bug. With 4,000 rooms on 8 cores, the test would mostly judge the machine.

## What is left

Some of these bounds rest on one or two runs, so they are wide. Every run of the suite prints each figure, from which they can be narrowed.
