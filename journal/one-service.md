# How do several cells act as one service, with nothing that they all depend on?

**The rule.** A room's id names its cell, and any control node forwards a request to that cell over HTTP/2. Every ledger holds its own copy of
the directory of cells, and control nodes merge copies when a poll shows that they differ. A new room goes to the less full of two cells that are drawn
by size. The three oldest cells record each idempotency key first, which [replaced the rule](bugs/one-key-opened-rooms-in-two-cells.md) that is weighed below. [docs/operations/cells.md](../docs/operations/cells.md) has the details.

## The problem

A cell carries about 4,000 rooms, and the target is 20,000. Cells shared nothing, not even a secret, so the application had to pick a cell, remember it for each room,
and try the next when one was full. It could not retry an opening at another cell without risking a second room.

## Reaching a room's cell

Only the last was built.

| | why not |
|---|---|
| Redirect with 307 | curl does not follow by default, and browsers drop `Authorization` on a redirect to another origin. |
| Read and write the other cell's etcd | Every node would mirror every cell, and a slow ledger would hold up all batchers. |
| Forward on HTTP/1.1 | Each signaling stream would take a TLS connection between the cells. |
| **Forward on one HTTP/2 connection to each node** | The polls use the same connection, so they judge the path that requests take. |

## Choosing a cell

Each node knows the cells' space from a poll that is up to 500 ms old. In a simulation, 20,000 rooms open in 90 s through 15 nodes into five cells. The
table gives the gap between the fullest and the emptiest cell at the end, and the most rooms that one cell got in a second, of 222. `TestCellsFillEvenlyAndNoneGetsAHerd` has all three
rules at `b2d9bdb`; these are one seed's figures.

| | equal cells | sizes from 2,000 to 7,000 | four are a third full, one is new |
|---|---|---|---|
| at random, by size | 1.7%, 66 | 1.7%, 86 | 33%, 66 |
| the least full | 0.2%, 70 | 0.1%, 83 | 0.2%, 223 |
| **the less full of two, drawn by size** | 0.2%, 56 | 0.3%, 77 | 0.1%, 101 |

We expected stale news to make "the least full" swing between cells. At this rate it hardly does. Its fault is the new cell, which gets every room until it has caught up.

## One key, one room

Two tries of one key may reach nodes that choose different cells. These were weighed on paper, and the last was built first. It [failed at 25 cells](#looking-in-every-cell-collapsed-at-25-cells).

| | why not |
|---|---|
| Hash the key to its cell, and spill in the hash's order | It ignores how full cells are, as the first row above does, and a new cell changes the order of keys that are being retried. |
| The key's cell records for good where the room went | The ledger would grow with every room, which the [catalog](catalog.md) was made to stop. |
| Agree by a majority of cells | A service of two cells would stop with either, and each opening would write to most ledgers. |
| Refuse a key while any cell is unreachable, since its room may be there | That is exact, but every cell becomes a single point of failure for openings. |
| The key's cell records a plan for a minute, and each try looks the key up in all cells | It costs one more write, and a few reads in every cell. |

The lookups grow with openings times cells. At 60 openings a second, their handler took 0.35 ms each, 2% of a cell's control CPU, not counting etcd's side and the transport. A service of dozens of cells would need to batch them.

Real processes on one 8-core machine, with admission off, 60 openings a second and each room ended after a second. The client hedges after 400 ms, over all cells' nodes. Each row is one run, and no opening failed.

| | openings | median | p99 | worst | rooms that no client was told of |
|---|---|---|---|---|---|
| one cell | 900 | 10 ms | 43 ms | 58 ms | 0 |
| three cells (458, 474 and 468 rooms) | 1,400 | 26 ms | 78 ms | 99 ms | 0 |
| the same again (468, 476 and 456) | 1,400 | 37 ms | 124 ms | 148 ms | 0 |
| one is drained and undrained four times | 900 | 59 ms | 189 ms | 268 ms | 0 |
| each of the nine control nodes in turn is frozen for 1.5 s | 2,000 | 90 ms | 590 ms | 763 ms | 0 |
| a whole cell is killed | 900 | 67 ms | 693 ms | 1.3 s | 0 |
| a whole cell is frozen for 6 s | 900 | 105 ms | 1.6 s | 1.8 s | 1 |
| five cells, which saturate the machine | 900 | 822 ms | 1.7 s | 2.1 s | 0 |

The one extra room is the case that the rule allows.

## Looking in every cell collapsed at 25 cells

We ran `e2e/rehearsal` with 25 cells of 4,000 rooms on 25 machines of eight cores, at `cdc856b` or just before. Each cell opened 50 rooms a second, pinned with `?cell=.`. It collapsed
in its ramp. In the seven cells whose output we read, 1,417 to 2,567 of the 4,000 rooms opened, with medians of 1.5 to 7 s. The errors were "cell c13, which arbitrates that idempotency key,
has not answered" and "this node is overloaded". We took no profile. By the code, 1,250 openings a second made 31,000 lookups a second, and each opening waited for the slowest of 25 cells.
We had written above that the lookups grow with openings times cells, and had taken that for a cost to trim later. Batching them would have left the wait.

| | requests for one opening at 25 cells | |
|---|---|---|
| Look in every cell (`cdc856b`) | 26, also if it is pinned | It is exact after any number of additions. |
| Look in every cell that was ever among the key's first, by the order of joining | grows with the logarithm of the cells | On paper only. The directory has no agreed order of joining. |
| A lasting pointer for every room | 3 or so | On paper only. The ledger grows with every room, and a new cell still displaces the pointer's. |
| **Open in the key's first three cells, look in its first five, and point to any other** | 6, or 8 with a pointer; 1 without a key; none if pinned to the cell that is asked | An old key may be lost after three or more additions. |

`TestAnOpeningCostsTheSameInAServiceOfAnySize` counts the requests of openings that are not pinned, at 25 and at 100 cells. Drawing from three cells keeps the fill within the limits of
`TestCellsFillEvenlyAndNoneGetsAHerd`. The rehearsal pins its openings, so it no longer exercises the lookups at all.

The polls grow with the square of the control nodes, and not with rooms: at 25 cells of three, each node sends 150 a second and answers as many. We measured about a third of that, on one machine:
the rehearsal's cell of 4,000 rooms, and 24 empty cells of one control node each. All rooms opened, at a median of 55 ms and a p99 of 415 ms. Answering 54 polls a second took the leader 0.01 cores
in the handler. An empty cell's node used 6 s of CPU in 69 s for everything, its start and its etcd included. Three times that, a quarter of a core, is our upper estimate for the full 25 cells.

## What we got wrong

- We tried 20,000 openings in 90 s on five cells on that one machine. Its 60 processes fell behind, and the run was stopped after over four minutes with no result. It did show
  that lookups bypassed the [queue](control-under-pressure.md) that puts live rooms first, so a flood of openings anywhere could have taken every cell's CPU. They now wait there.
- At first the cell `main` always gave ids that named no cell, to stay as it was. Another cell from before names would then have claimed those ids as its own. So `main` names itself once it has met another.

## Where it ends

- A silent registrar delays all openings with a key by up to a second, until the polls give it up. One that answers just within a second goes on delaying them.
- A copy of a cell's disks has that cell's identity, so a cell that moves to new addresses at once [waits for the operator](bugs/a-copy-of-a-cell-fought-over-the-directory.md).
