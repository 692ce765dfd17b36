# A lane past net/http for players

**The rule.** An edge takes a player's HTTP/1.1 connection over from net/http for as long as its requests are plain, and gives it back for anything else. [What a viewer costs](cost-of-a-viewer.md) builds on that.

## The problem

On main.yaml the two edges took 1.7 of the 4 cores that they share with control and the
stores, and the three roles together took 3.7. That is 110 µs for each of 15,000 requests
a second. In a profile of an edge with thin rooms, system calls were 20% of the time. The
rest was the cost of a request as such: net/http's parsing and header maps, a goroutine
that it starts for each request to notice a closed connection, two writes for each answer,
our own timer for each blocked reload, and collecting the garbage of all that.

## The options

- **fasthttp.** It has no HTTP/2, which Apple's players need for low latency, so it would have
  been a second server beside the first, with an adapter for every other route. Not built.
- **A lane.** A player sends the same plain request for an hour. After net/http has read one,
  we take the connection over, and answer each next request with one `writev` for as long as it
  is just as plain. Anything else (another route, a body, an odd byte, a request that came in
  two pieces) sends the connection back to net/http unread. So the lane never has to refuse
  anything, and a fuzz target checks that it ends a request where net/http would.

Blocked requests also lost their timers. The poll that finds a feed stalled wakes its waiters.

## The figures

One edge, 60 standard rooms, 1,500 viewers, alternately, on a machine that was busy with other work:

| | cores, two runs | memory |
|---|---|---|
| net/http alone | 0.45, 0.51 | 200 MB |
| with the lane | 0.31, 0.33 | 150 MB |

`HEAD` does not use the lane, and [HTTP/2 has its own](edge-http2.md).
