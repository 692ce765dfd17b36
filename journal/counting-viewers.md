# Counting viewers

**The rule:** a room's viewers are the requests for one of its recent segments. Each edge keeps six counters for each watched room. Every 2 s each control
node asks every edge of the service for its counts of that cell's rooms, and adds them up. The code is [`internal/wire/audience`](../internal/wire/audience).

## The problem

An application shows how many are watching. HLS has no sessions, a room's viewers are at any edge of any cell, and a CDN hides them.
The count may cost no write to the ledger, and no traffic that grows with the audience.

## Options

Only the last was built. The others fell to reasoning.

| | why not |
|---|---|
| Distinct tokens, addresses or connections | A public room has no tokens, a NAT is one address, and a browser has several connections. |
| A beacon from each player | Stock players send none, and it grows with the audience. |
| A beacon from a sample of players, weighted by the last total | Stock players send none. Whoever sends extra beacons raises the weight of their next ones, so the total runs away. |
| Segments served in a second | A download or a replay that fills its buffer counts as hundreds. Live viewers all fetch at the same moment, so a window holds one fetch too many or too few of each. |
| Counts in heartbeats | A heartbeat is one datagram, and stays in its cell. |
| **Requests for one segment** | It is exact for live viewers, with any player. It leaves out those who have rewound. |

The count is the median of the segments 3, 4 and 5 behind the newest, so one that a change of rendition fetches twice does not show.

## Behind a cache

Varnish knows each object's hits, but can tell an edge only with a request of its own. Passing every nth hit to an edge would grow with the audience. So on a miss
for segment N it restarts, looks up N−3, and restarts again with those hits in a header: no further request. Anybody can send that header, so an edge believes it only from `--caches`.

`TestViewersWithTokensOfTheirOwnShareVarnishsCopy` has 40 viewers behind Varnish, and allows a count of up to 44: requests that miss in the same instant each look up N−3, which adds to its hits.
`TestAPrivateRoomIsGuardedInEveryCellAndAfterARecovery` wants exactly 5, for viewers in two cells.

## Cost

A round carries about 25 bytes for each pair of an edge and a room that it serves, to each control node. That is calculated. It was not measured with many edges.
