# Are the tests under steal as strict as they were?

This is a reading of every change to an existing test, checker or scenario since the tests first met steal, by a developer who wrote none of them.
No scenario, seed or limit changed, and no older test gained a skip or a retry. **On a host that steals under a quarter, every test of time judges as before.**
The reader made the mends marked *here*, and a third developer then read those and the final bounds. They only take allowances away.

## What was too weak

| test | what could pass | now |
|---|---|---|
| All that accept steal | A steal of 25% counted for nothing, and one of 26% whole. So 30% for 20 s let a player be 10 s behind. | Only steal beyond the quarter counts. |
| The same | The allowance grew with the run, without a bound. | It is at most 8 s, and a hold is held against its own span. |
| The drills | An error widened the span of steal that excused it. At a steady 50%, any misplacement passed. | The span is fixed, and the bound is 5 s (*here*). |
| The drills | A track with one packet in fifteen counted as filling a hole in the feed. | The track may lack under 0.5 s of the hole in all (*here*). A planted record shows that. |
| The drills | Speech out of place passed as lateness. It is a wrong answer, and had no test of its own. | It is [a known bug of its own](../bugs/a-held-visit-lies-out-of-place.md), and repeats in virtual time (*here*). |
| GStreamer in the feed | All four segments could be excused, and so an encoder that was never in the feed. | At most two can (*here*). |
| The watch page | Any steal excused any number of stalls, and a late spell all its seeks. The 8.3 s of the player before its fix could have passed. | No seek is excused, a stall takes 0.3 s of steal, and a spell may be 3 s over at most (*here*). |
| A stock player on a host that steals | The servers' lateness was only logged. | It has bounds. |
| The pages' files | A script from another site passed, since the new pattern skipped each source with a colon. | It is refused again (*here*). A planted script passed before, and fails now. |

The mended drills, watch page and GStreamer tests were compiled, but not run under steal by the reader.

## What is as strict

- **The lab's search for an order.** It now chooses which unanswered request made a change that was only told. That version must exist by the time of its signal, whatever makes it must make the very event, and no request makes two. Answered requests are judged as before, and a search that runs out of time is still a breach. Six wrong histories are planted.
- **Leaks and losses in the drills.** A finding of any check but `in_step`, `kept` and `recorded` fails a drill whatever the steal, and so does a drill that did not finish.
- **Expected failures that became plain tests:** the status, the alert for unserved rooms, a proxy's 404, a public URL's path, a second track, a short SPS, markers on each slice, and RTMP's bursts. Each has the old case's kind, and more.
- **Two changed their workload.** FFmpeg's datagrams are now counted for FFmpeg's own offer alone, and that test also wants every picture. A muted speaker's first packet now has a sender report before it, and the case without one has its own expected failure.
- **The players' mock edges** word their 404 as a real edge does, and the hog's tests keep their seeds and loads.

## What is still weak

- **A regression of time passes in a run that meets enough steal,** by up to 8 s. It fails in any quiet run, but nothing counts how often a test was excused.
- **A stock player's allowance still grows with its run,** up to those 8 s, since it never makes up a delay. It does not tell a slow browser from a late server. Only the longest hold is judged, so an excused one hides a shorter one that nothing explains.
- **The drills accept any speech out of place within the steal,** early or late and of any length. Only the late visit has a test of its own. [A fix of that cause](../bugs/a-held-visit-lies-out-of-place.md) was tried only after the mark was made, and left some of the symptom.
- **The narrowed uplink** takes speech that the browser never sent off what it calls lost, up to the steal. Its link is the witness of that, but it only counts packets, and does not match them to the holes.
- **One test of its own stands for several symptoms:** players, holds, an encoder's start and seat changes. It shows only the first two.
- **GStreamer's excused segments** are not looked for in its track.
- **The ledger's rehearsal** adds up to 3 s to its bound for a seat change at p99, by the steal of its whole run.
- The watch page's test has long skipped itself when holdups of 100 ms excuse something. That is unchanged.
- Each allowance rests on `/proc/stat`, and on an imitation of steal that takes all cores together.
