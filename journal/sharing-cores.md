# Which tests may share their cores?

**The rule.** A test that judges a short time limit has cores of its own. Every other end-to-end test books a part of a pool, by its
recorded CPU time, and the packages' tests run in the time that those leave. A test with no directive or no record gets whole cores.

## The problem

`make test` took 38 minutes on 32 cores. Lint, the packages' tests and the builds took about 13 of them, in turn. The 459 end-to-end tests then
booked 46,000 core-seconds and used about a quarter of that, because each owned its cores while it waited. The aim was 20 minutes, with no more
failures by chance than before.

## What was measured

**The tests' use of CPU,** sampled each second over a whole run. An idle cell on 2 cores uses 0.3 to 0.5 of a core. A small scenario of the lab uses
0.7 to 1.7 on average, and at most 2.3 in nine seconds of ten, though it had 8. The kernel's own sum misses a killed browser's processes: it gave 1.2
cores for a test that used 3.0. So `-record` samples the whole tree of processes.

**Which tests mind a busy machine.** Most of that run shared its cores with compilers, at load averages of 60 to 220. Nine tests failed.

| tests | what they judge | class |
|---|---|---|
| 6 | a delay, a hold or a real mix | cores of their own, as reading them had said |
| 2 | that a request is forwarded to another cell within the API's time | cores of their own. We had taken them for free of time. |
| 1 | nothing: a control node panicked | see "What is not known" |

None of the tests that now share failed there. That includes about 90 that allow a recording a gap of only 500 ms, which we had expected to be fragile.
Three more run `kiteline recover` with a `--wait` of a few seconds. One of those failed later on busy cores, and all three have their own.

**The other work,** in core-seconds. Under the race detector the packages take about 4,500, of which the relay's take 1,200, and a third of that on one thread.
The simulation takes 360. The ledger's members take 145 s on 4 cores.

## The options

Each figure is a replay of the scheduler over the recorded times, or a sum where it says so. None includes the set-up.

| option | minutes on 32 cores | why not, or what it gained |
|---|---|---|
| As it was | 24.5, and 13 for the rest | |
| Share only the tests with no browser, and give the packages' tests cores of their own | about 21, by a sum | The tests with their own cores alone booked 28,300 core-seconds. |
| Also give the tests that had 8 cores only by default 4 or 6, by their measured use. Run the packages' tests in the pool, at idle priority. | 20.3 | The first saves about 5,000 core-seconds, and the second about as many. |
| Also share the browsers' tests that only wait for conditions | 19.1 | It saves 4,000. |
| Admit a shared test by the sum of its cores' bookings, not by each core's | 18.8 | The pool of 12 cores had been booked to about 7. |
| **Book 1.5 times the mean CPU, not twice** | **17.1** | Bookings seldom fill a core, so the pool is still under half busy with these tests. |

These were weighed and not built:

- **Idle priority on all cores.** The tests with their own cores leave two thirds of them unused. But a neighbour on the same physical core slows
  them, and the browsers' benchmark calls a run invalid if its cores are 90% busy.
- **A pool that every shared test sees whole.** Admission, `GOMAXPROCS` and a relay's loops all follow the number of cores. So a shared test is pinned to
  as many cores as it had before.
- **Nice 10 in place of idle priority.** A woken thread may then wait out a time slice, and control calls a node starved if it wakes 3 ms late.
- **No race detector for packages without goroutines.** It would save about 700 core-seconds in the pool, which is not the limit.
- **Lint and compiling beside the tests.** They write to the disk that one test times. They run first, while the set-up waits for its downloads.

## The first whole run

In a fresh clone, with Debian's packages and Go's module cache in place, `make test` took **18 min 52 s** for 481 end-to-end tests and all the rest.
The set-up and lint took 60 s of that. The packages' tests took 873 s in the background, and the relay's were the last of them. The host stole nothing.
No test was skipped as late. Two failed, and each for a new fault in the product. We first took one of those for a race that the pool had widened, and that was wrong.

## What it costs

Thirty-odd tests that judge time have 4 or 6 cores where they had 8. The two with the thinnest margins or the most browsers keep 8.
The machine as a whole is about twice as busy. A machine of under 22 cores had no pool then. [It now has one, and shared tests book less.](ci-on-eight-cores.md)

The limit is now the 20 cores of the tests that judge time. Each 1,200 core-seconds of new ones add a minute.

## What is not known

In the overloaded run, a control node of `TestStarvedControlNodesAnnounceEvery3s` stopped with a nil pointer. Its log went with the test's tmpfs.
The lab now reports a panic's first frames. In 81 starts of three control nodes that were paused at random, on busy cores, none panicked.
