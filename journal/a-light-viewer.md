# How can 50,000 viewers be honest and cheap?

**The rule.** Each of the lab's viewers has a connection of its own, downloads every byte and plays in real time. It uses a small HTTP client of ours, and its player has no timer.

## The problem

A viewer must have its own connection, download every byte and play in real time. A thin one makes four requests a
second, so `crowd.yaml` is 200,000 requests a second, from a lab that must also keep its speakers within 20 ms.

## What we tried

CPU for one request of a 6.5 KB part, on one core over loopback, with the same canned server in the process.
Three runs each.

| client | CPU | allocated | goroutines a viewer |
|---|---|---|---|
| `net/http` | 18.7 to 25.6 us | 4.2 KB in 56 pieces | 3 |
| our own, which can only GET | 8.5 to 9.5 us | nothing | 1 |

The standard client would also have made 850 MB of garbage a second (calculated), in the processes whose lag decides
whether a run is valid. So the viewer has 150 lines of HTTP/1.1 of its own. Playlists are still parsed by gohlslib,
once for each version: viewers that got the same bytes share the result. The player has no timer. It is told the
time when something arrives, and works out what it played meanwhile, to the nanosecond.

With 10,000 thin viewers of one room the whole lab used 0.80 cores and 264 MB, which is 20 us a request, and 62% of
that was in system calls. The two edges used 1.62 cores. Looking into a standard part costs the probe 115 us.

## What went wrong

**A viewer that was too simple to be fair.** It made one request at a time, and began to play with the first part
that it had. On a perfect link that is harmless. On a good link, with 40 ms and 5% loss, the reload and then the part
took most of the 500 ms that a part lasts. Thirty places in an audience saw 88 stalls in a minute, and were up to
4.13 s behind, with nothing wrong at the edge. No server could have passed. A real player has several requests in
flight, waits for a little buffer, and starts from where the live end is by then. Ours now does the same, and 400
viewers on that link had no stall and were at most 3.54 s behind, through the death of an edge and of a mixer.
Requests are pipelined only on a link, so that the edges' cost in the frozen scenarios is not flattered.

**"A random other edge", drawn without memory.** When two of three edges die, a new viewer draws three dead ones in a
row once in six times (calculated), and waits over 2.25 s for its first picture whatever the system does. We saw three
such viewers in one run. Within a run of failures, a viewer now draws each other edge once before any comes up again.

**A probe that rejoined with an empty buffer.** The probe downloads every part, even while its player waits to rejoin
after an outage. It then rejoined without the parts that it already had, and stalled for milliseconds ever after.

**The open segment's date.** gohlslib drops the date of the segment that is still open, which is the only sign of a
new anchor. We close that segment with a dummy before parsing.
