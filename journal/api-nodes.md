# API nodes

**The rule.** While a cell has a control node that is up and is not a member of the ledger, clients are sent there. The members remain a fallback, and send their clients back at a bounded rate. Only members plan and track presence.

## The problem

A member's process held a third of the cell's signaling streams. When the leader died, its 8,000 streams came to the two survivors during the election, and [a second election followed](bugs/a-second-election-followed-a-death.md).
Control nodes that are not members existed, but clients were given every URL, browsers all began with the first, and each such node ran a planner and asked every relay for its presence report.

## How nodes know which are API nodes

| option | cost |
|---|---|
| A new role, or a flag | The flag can contradict the member list, which changes while nodes run. |
| Every reader joins the member list with the nodes' records | Edges, admission, placement and the pages each need a second watch, and the two can disagree. |
| **Each control node keeps a field of its own record true to the list** | One write after a change of members. An older node drops the field, so it is set only once the ledger has format 9. |

We first put the field into the directory of cells too. An older cell would strip it, its copy would then supersede ours, and our cell would write a new version at every exchange. So another cell lists all of a cell's control nodes, and that cell's first answer steers the client.

## How a client finds the members

A room's `control` has only the API nodes, so a client needs the members' URLs from elsewhere.

| option | verdict |
|---|---|
| List the members last | Clients of 0.7.0 in Go begin at a random URL, so the members would keep most of the streams. |
| Ask an edge's `cell.json` | Only browsers know an edge. |
| A field `fallback` alone | A program that passes on only `control` would have none. |
| **That field, and the same in the headers of every answer** | A new package learns it from any answer. The field covers a client that starts while every API node is dead. |

A client takes a URL that it was not given only from a node that it has reached at that node's own public URL. So one behind a proxy stays there, and no token goes from HTTPS to HTTP.
Each client shuffles its own order, with one member after the first three API nodes. Thirteen silent nodes would otherwise take over 5 s to pass.

**A client of 0.7.0 has no fallback.** Our first list had only the API nodes that were up. An independent check showed that this is one URL throughout a rolling restart of two. The list now also has the API nodes that are down, and has the members if there is only one API node, or if all are in one of several zones.
The single node matters because a member that is being replaced is an API node for a while. Such a client still has no signaling while two or more API nodes in different zones are all down.

## How clients go back

| option | verdict |
|---|---|
| The member redirects, or closes the stream | A client that has only the members' URLs, or a proxy's, would be interrupted for ever. |
| The client tries the API nodes every so often | It pays for each dead node, for as long as they are down, and needs a new timer. |
| **The member sends a comment in place of a ping** | Older clients ignore it. It is sent at a stream's 4th, 8th and 16th ping and so on, and a client whose last moves failed ignores as many. |

A client that cannot reach the API nodes makes under 30 requests in ten minutes. The first version made two requests for each displaced stream, where one is enough: a stream's own answer gave the client a new order, and the failure was noted in the old one.

## The rate of return

A speaker must hear of a kick within 5 s of their node's death, and takes up to 2.5 s to notice it. That leaves 2 s for 10,000 streams, so an API node opens 5,000 a second. A member opens half as many, which is enough for its share of a cell of 4,000 rooms without API nodes.
We did not spread the returns with a wait in the client, as the `retry` field of server-sent events would. A drain excuses nothing, and a kick must be heard within 1 s during one. So a drain closes its streams gradually, and serves the rest meanwhile.

## Presence

An API node still has to tell its streams who is disconnected. It waits for each outcome of one member's tracker, so the relays are asked no more often. The member needs to know whether any client is in touch, or it could not tell an empty room from a cell that is cut off. So each request carries that.

## Measurements

`go test ./e2e/rehearsal -bench Control -benchtime 1x -rooms 4000 -streams 6 -open-rate 150 -duration 10s`, with `-api 4` and without, on 8 cores that nothing else used. Other work shared the disk.
There are 24,000 streams and three members. The leader is frozen, which is as silent as a dead machine.

| two runs each, in turn | without API nodes | with four |
|---|---|---|
| elections after the leader's death | 1 and 1 | 1 and 1 |
| streams that it displaced, and when all were back | 7,946 in 3.2 s, and 8,031 in 3.1 s | none |
| the latest part meanwhile | 0.8 and 1.0 s | 1.7 and 1.2 s |
| a seat change meanwhile, at p99 | 1.4 and 1.3 s | 1.6 and 1.1 s |
| the leader's memory | 2,860 MB in both | 1,160 and 1,190 MB |
| cores of the leader | 1.38 and 1.74 | 1.23 and 1.33 |
| of a follower | 0.91 and 1.01 | 0.69 and 0.66 |
| of an API node | | 0.36 and 0.38 |
| a seat change in the steady state, at p99 | 527 and 231 ms | 453 and 255 ms |
| a frozen API node's streams, and when all were back | | 4,977 in 3.3 s, and 6,044 in 4.7 s; none at a member |

**The rehearsal does not show that API nodes prevent the second election,** since it has none without them either. It shows that a leader's death now moves no stream, and that a member needs 40% of the memory.
All control nodes together took 4.1 cores where they had taken 3.2 to 3.8, because each API node mirrors every room and hears every heartbeat. Half of an API node's CPU goes into its streams, mostly the system calls of the pings.
Two figures were not traced: parts were later after the election with API nodes, and one return took 4.7 s of the 5 allowed. A node that is short of CPU tells its clients to wait 2 s longer for a ping, which would explain the second.

## Admission

Streams count against nine tenths of the connections that the nodes with the clients can hold, after the worst loss. That limit also applies without zones, since a stream that has no file is no stream: with 20,000 files and three members it is 8,100 rooms of four, above the ledger's 5,000.
The limit on the rate of return applies only to named zones, so that a cell without them admits as many rooms as before. `--node-rooms` still reserves one node and not a zone, since the operator has fixed that count.
