# One command on each machine

**The rule.** A run across machines is a plan and a start time. Each machine starts its own nodes and load, applies the faults that fall to its nodes, and
records what it really did. No machine commands another. The verdict is given for each machine and each cell as well as for the whole.
[docs/operations/lab.md](../docs/operations/lab.md#across-machines) says how to use it.

## The problem

The [earlier runs](many-machines.md) were started by hand, and their faults were applied and written down from outside. One rehearsal killed all three control nodes by mistake.
The reports had no CPU or steal for the servers, five examples of each breach, and one p99 of the lab's lag for all machines together, in which one late machine among 65 can vanish.

## Choices

**Steps that take no fixed time.** Faults go by the clock. The restart and the read-back cannot: rooms take up to 19 s to end, and a read-back up to minutes. Fixed pauses long enough for the worst case
would idle 110 machines for minutes in every run. So each machine serves one number, its stage, and waits until the others' have caught up. The same answer carries the time, which bounds the clocks' error.

**A silent kill on a machine that lives on.** On one machine every node has a network namespace. Here a node shares its machine's address with other nodes and with speakers. A freeze is not a death, since the
kernel still acknowledges and accepts. So routing rules drop what would leave the node's ports, what would leave each connection that it dialed, and ICMP. They must come before the rule for local delivery, or
the speakers on the same machine would hear a reset. We chose rules over a packet filter because the lab already has the library, and our machines had no `nft` or `iptables`. A dead mixer took about 14 rules.

**Who leads** is asked 300 ms before the fault, by each machine of its own node. Had they asked at the fault's time, a slow machine could find the next leader and kill that too. If none or two say yes, the run is invalid.

**A tenth of the rooms.** To kill a tenth of the relay machines would send all their speakers' packets across the network, from machines that hold four times as many rooms as their network carries.
So each machine has a second relay with one core, and those are killed. Mixers are laid out the same way.

## Rehearsals

Eight virtual machines of 8 cores, with control, mixers and stores sharing three or four of them. Each was run once, and all but the last were shortened. The machines' names and addresses are replaced in the reports.

| rehearsal | verdict | what it showed |
|---|---|---|
| `peak.yaml`, two cells, 240 rooms | [passed](runs/peak-rehearsal-240.json) | The mixer fault took 22% of the rooms and the relay fault 35%, where we had expected 11%. |
| `crowd.yaml`, 5,000 viewers apart from two edges | [failed](runs/peak-rehearsal-edges-failed.json): 3 late first pictures and 13 stalls | All came after one edge was killed, when the other sent up to 1,185 Mbit/s in 50,000 packets a second. A thin viewer takes about 240 kbit/s, so a plan gives an edge 2,500. |
| `peak.yaml`, two cells, 1,240 rooms: a full 310 on each relay's machine | [passed](runs/peak-rehearsal-1240-short.json) | Those machines were 32 to 59% busy, with 23,000 to 28,000 packets a second each way and 39,000 in the worst second. The mixer fault took 13% of the rooms, and the relay fault 23%. |
| The same at full length after a 30 s ramp, with viewers at their own machine's edge whatever the room's cell | [passed](runs/peak-rehearsal-1240.json) | 8,000 to 10,000 packets a second each way, and 33,000 in the worst second. etcd applied entries for up to 9% of the time, at 620 rooms a cell. |

**A wrong guess.** We took control to deal rooms by cores. But admission split a machine evenly among its nodes of one role, and only then capped each at its own cores. A node of eight cores beside one of one
counted as four, and three cores were booked by nobody. It now splits in proportion to cores. The small relays still hold a fifth of the rooms, probably because a room goes where
it leaves the least fill, so that small nodes get the small rooms. That is harder than the tenth that we wanted, and we left it.

Our machines refused to raise the limit on open files above 20,000. That leaves two control nodes room for the speakers of about 5,000 rooms.
