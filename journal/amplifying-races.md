# Amplifying rare races

**The rule.** End-to-end tests share no cores, no network and, if memory allows, no disk. A test's load keeps its rate when the test is late.

## The problem

A third run of the suite failed one test of 382, after [1,826 plain repetitions](failures-by-chance.md) had not shown that failure.
A race that is lost once in a hundred runs has to be made likelier before it can be found.

## What was tried

Nothing here is in the repository. Cores were booked two to four times over, and the amplified runs were nearly all of tests with up to 4 cores and 45 s.

| method | runs | failed | what it showed |
|---|---|---|---|
| Hold one process at a time, or a third of its threads, for 20 to 350 ms. `ptrace` does that without undoing a test's own `SIGSTOP`. | 466 | 2 | [The suite's last failure](bugs/late-media-settled-a-lost-answer.md), in the second run of that test. The weak flood, below. |
| Compile in random sleeps with `go build -overlay`: at goroutine starts, channel receives, HTTP requests, ledger calls, signals and syncs. Most runs had the holds too, and in some all syncs stalled together for up to 700 ms. | 670 | 22 | The weak flood again, and a cut whose own time counted against a limit. Three tests that judge time missed it. |
| Every test twice, plain, each on its own tmpfs, and a third time for those that the last fixes could affect | 943 | 5 | A new helper that could not reach a node off loopback. Four tests that judge time, with the cores about 97% busy. |

The other 17 failures of the second row came from a wrong guess, that longer sleeps would find more. At up to 600 ms, again and again at the same place, cells did not even start.
Sleeps of up to 200 ms that grow rarer at each place were of use.

## The classes

- **A shared disk.** While builds wrote to it, a sync took up to 0.8 s, and a new cell on cores of its own took 21 s to start. `scripts/e2e` now gives each test a tmpfs.
  The price is that the suite then makes no real syncs. The packages' tests still do, and the lab emulates slow disks and the loss of power on any file system.
- **A load that is barely enough.** The hostile rooms of `TestHalfOfAFullRelaysRoomsTurnHostile` sent a frame every 4 ms, and dropped the ticks that they were late for.
  At a steady 4 ms they were cut back after 14 s, and at 5 ms never. They now send every 3 ms, and make up for lateness.
- **A branch that only some runs take.** The helper above was called only if the ledger's leader outlasted a cut.
- **Found by reading, and never seen to fail.** `SIGSTOP` returns before a process has stopped. A check of a recording waited for the edge only at its first segment,
  which the edge may have in its cache. Three tests opened a room in one try, with admission on. [More of these](races-in-the-tests.md).

No test left a process behind.

## What is not known

Most tests ran two to eight times, which cannot show a failure in a hundred unless the amplifier reaches it.
It did not reach [one that failed 2 runs of 19](bugs/a-recovery-had-saved-media-handed-in-again.md) elsewhere.

The four tests that failed on full cores each ran once more without overbooking, and did not fail. That starvation was the cause is likely, and not proven:

| test | what failed |
|---|---|
| the watch page on 1 Mbit/s | Both viewers were over 6 s behind. It passes at 3.3 to 3.6 s of 4, the thinnest margin that we saw. |
| a mixer on a narrow link | The lab was 1.1 s late, and video was mixed 200 ms out of step. Its three other runs were invalid too, and so judged no time. |
| a cell that dies whole | A healthy cell's only mixer missed its heartbeats. |
| a real room on a starved mixer | The other mixer was degraded as well. |

## A link that was later than it meant to be

`TestASlotsFirstGOPSurvivesReordering` holds a packet for 15 ms, and the relay allows for 30. On full cores it failed 2 runs of 15, once with the sign of a packet that was overtaken.
The link now orders packets by the kernel's time of their arrival, so its own lateness adds no reordering. With the relay's 30 ms taken out, the test fails 3 runs of 3.
With them it passed 9 of 10, on cores that were booked over four times. The tenth took four times as long as usual, and lost packets in every slot.
That was [the link's fault too](bugs/a-tests-link-lost-and-queued-packets.md), as a later failure showed.

## A last, partial pass

With relays at far sites, 262 of 264 tests passed, of the suite's 392. One failure was that link's. In the other, the tutorial's viewer never showed the host's current picture.
Its cause is unknown. The cores were full, and it did not recur in two runs with less load. That test has five browsers, and now gets six cores and not four.
