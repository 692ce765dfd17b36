# Polls between cells

**The rule.** Twice a second, a control node polls one node in each of five cells, in turn. It also polls any node there that has failed, and any node that a request is waiting for.

## The problem

Each control node polled every control node of the service twice a second. That is 450 polls a second with five cells, and 11,250 with 25.

| option | polls a second with 25 cells | why, or why not |
|---|---|---|
| One node of every cell | 3,750 | It still grows with the square. |
| Nodes pass on each other's news. | 150 or more | Each answer grows with the service, and a node would be judged by way of another. |
| Only while a request waits | none at rest | The choice of a cell needs their capacities beforehand. |
| **Five cells a round, and whatever is waited for** | 750 | News is up to 2.5 s old with 25 cells. A request still gives up on a silent node within 1.5 s. |

Only the last was built. If a cell's first node is silent for 250 ms, the others are polled under the same deadline, so a cell that falls silent whole is given up as soon as before.

## Figures

One run each, of `d710ae1c` and of the change, with every node a process on one machine. The counts are the kernel's, from `ss -ti` over 10 s.

| five cells: `scenarios/extra/cells-five.yaml`, on 12 cores | before | after |
|---|---|---|
| verdict | passes | passes |
| control to other cells' control: connections, kB/s, TCP segments a second | 180, 493, 1,197 | 108, 169, 434 |
| control to other cells' edges, for the count of viewers, which is new | none | 120, 26, 116 |
| edge to other cells' edges, with the feeds | 80, 5,499, 5,639 | 80, 5,340, 5,500 |
| trunks, all inside their cells | 64 | 63 |
| cores of all control nodes | 2.67 | 2.33 |

That has 150 rooms. With 400 the 12 cores were full, and the run was invalid.

| 25 cells of three control nodes, with no rooms, on 8 cores, 20 s after the last had started | before | after |
|---|---|---|
| connections between cells | 5,400 | 3,544 |
| kB/s | 34,506 | 783 |
| TCP segments a second | 42,676 | 3,153 |
| cores of all control nodes | 7.35 | 4.77 |

The first column is no steady state. Its cores were full, and it has too many bytes for polls alone, so directories were probably still being exchanged. Those cells had no stores, and their edges made no connections to each other.

## What still grows with the square

All of it follows from any node serving any room.

- A control node keeps a connection to each cell. One to a spare node closes after a minute without use.
- Each edge hears ten heartbeats a second from two edges of every other cell. Starting those at the first viewer would save nothing under load, and could refuse that viewer on a long path.
- Each control node asks every edge of the service for its viewers every 2 s. With 25 cells of three edges, that is 2,800 requests a second.
