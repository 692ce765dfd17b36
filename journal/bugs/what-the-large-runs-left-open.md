# The lab took a freed seat for a broken order, and what else the large runs left open

**Found by** [the runs on many machines](../twenty-thousand-rooms.md).

**How it showed.** On starved machines, 34 seat histories had no valid order, and 548 speakers seemed to miss a change. `extra/timed-out.yaml` broke the same two clauses 7 and 25 times, with a guest whose link is out for 70 s.

**Cause.** Control frees the seat of a speaker who has been gone for a minute. The lab's model knew no change that nobody had asked for.

**Fix.** The lab accepts that change, but only if no other speaker had heard the guest for that minute. The scenario then passed. The large runs' records were not judged again.

**Cost.** None to the system.

**Test.** `TestOnlyASpeakerWhomNobodyHeardMayLoseTheirSeatToATimeout` in internal/lab/check.

## The others

| what was seen | attempt | result |
|---|---|---|
| A second election, 7 s after the leader's death, with 4,000 rooms | `e2e/rehearsal` with 4,000 rooms on 32 cores, three times. It now counts elections for 15 s. | One election each time, and commits at most 546 to 569 ms late. **It has no signaling streams, and 7a828323 did as well** (440 to 670 ms), so this does not prove [the fix](a-second-election-followed-a-death.md). |
| Calls miss 50 ms at that size | The same runs | A seat change took 205, 172 and 138 ms at p99, and 207, 131 and 123 at 7a828323. It stays a known issue. |
| A relay was evacuated under 5% of steal | We considered going by the worst core's steal, and did not build it: on most virtual machines that would switch off the early sign of a narrow link. | It stays a known issue. |
| Its rooms failed `absent` and `content`, and one picture ran backward | `extra/queued.sh 77`, once, which makes queues of seconds that the lab does not know of | `content` and `kept` held. `absent` broke 52 times, all in the clause on forwarding, which dates a frame by its arrival and so cannot tell such a queue from a late relay. The backward picture was not reproduced. |
| New viewers began 4.4 s behind | The audit's `rotate`, with seeds 24241 and 24242, on four cores where it had had two | Both passed, at most 3.3 s behind. |

**Role.** Tests.
