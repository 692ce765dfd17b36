# Private rooms

**The rule:** privacy is a field of the feed's head. A viewer's token is a prefix of the path, and an HMAC that an edge or a CDN checks with no lookup.

## The problem

A room's id was all that guarded its feed. The manual advised a CDN's signed cookies, which left the edges themselves open.

## Where privacy is kept

| option | why not |
|---|---|
| In the room's placement | That is gone once the room has ended, and edges do not read it. |
| In the id | An id is given out before the opening's terms are known. |
| **In every head** | Parts are found only through a head, so the ledger, the catalog, an owner's copy and a recovery all have it. |

Earlier builds skip a field that they do not know, and would serve such a feed to all. So a head with a policy has a version that they refuse,
and another cell's edge asks under a path of its own for a viewer who has a token.

## How a cache shares files among tokens

Only the last was built.

| option | why not |
|---|---|
| A token in the query, or a cookie | Playlists pass no query on to their parts, and a cookie does not cross sites. |
| The cache asks an edge about each token | The edges' load grows with the audience. |
| One token for all who ask in the same second | That bounds the load, but no viewer has a token of their own. |
| Playlists that lead to parts under a shared secret path | Blocking reloads are half of all requests, and a leaked path outlives its token. |
| **The cache checks an HMAC** | It needs a key, and for Varnish one more Debian package. A token that it cannot check goes to an edge, so a stale key costs only load. |

Through Varnish, 40 viewers with a token each made 640 requests, of which the edges answered 17. One viewer alone needs 16.

## What it costs an edge

The target is a tenth more. `PRIVATE=1 ROUNDS=2 scripts/edge-bench`, three times for each build, on a 32-core AMD EPYC VM that ran nothing else. These are means of
six rounds of 3 s, in µs of CPU for a request, private / public. Empty rooms have the smallest parts that there are. The demo is one room, with a token and without.

| | at first (40d5bca8) | with a cheaper parse of the path (e0e1e3ce) |
|---|---|---|
| the demo, HTTP/1.1 | 35.7 / 31.7 = 1.12 | 34.6 / 34.1 = 1.02 |
| the demo, HTTP/2 | 73.4 / 71.4 = 1.03 | 74.9 / 69.4 = 1.08 |
| empty rooms, HTTP/1.1 | 25.4 / 22.6 = 1.12 | 24.6 / 22.3 = 1.10 |
| empty rooms, HTTP/2 | 60.2 / 55.6 = 1.08 | 56.3 / 52.7 = 1.07 |

The noise is as large as the cost: single runs of the second build printed 0.99 to 1.22. A run's first round is public, and may include warming up, which flatters the last row.
On a busy machine the first build gave 1.06 to 1.23.

The guess was 2%, from the HMAC alone, which takes 0.4 µs. But a token also makes the path three times as long, and the lane, the router and HPACK all pay for each character.
The lane now uses a table, and plain requests skip the router. That shows for HTTP/1.1, and is within the noise for HTTP/2. The two were not measured apart.
