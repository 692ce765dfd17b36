# What does a node spend on waking up?

**The rule.** Nodes ask the kernel for a timer slack of 1 ms, so that Go's monitor thread wakes less often. [A later entry](cost-of-control.md#the-wake-ups) covers the roles with disks.

## The problem

A profile of a mixer had 3% in the runtime's monitor thread, and 5% in switching between threads. Whenever a Go process has been idle, its monitor starts again with sleeps
of 20 µs, and our nodes are idle hundreds of times a second. The monitor of an edge woke 2,000 times a second.

## What we tried

The kernel lets a thread's timers be late by its *slack*, which is 50 µs unless it asks. That can be changed in a running process. So we ran `main.yaml` at 700 rooms with no
faults, and changed it every 4 s, six times round. The two sides are one process, so this was not also timed as two builds. These are the cores of each role, with the range of the six.

| slack | relays | mixers | control | edges | stores |
|---|---|---|---|---|---|
| 50 µs | 3.93 (3.86-4.07) | 2.63 (2.58-2.69) | 1.46 | 0.97 | 0.72 |
| 250 µs | 3.90 (3.75-4.10) | | 1.45 | 0.96 | 0.69 |
| **1 ms** | 3.76 (3.67-3.92) | 2.53 (2.49-2.60) | 1.33 | 0.88 | 0.64 |
| 4 ms | | 2.50 (2.44-2.56) | | | |

Relays, mixers and edges now ask for 1 ms. That is 4% of the two roles that limit the rooms. At first every role did. But it is the monitor that takes a core from a goroutine that
waits for a disk, and it would now need up to 2 ms for that, at every sync. We did not measure a store of one core, and left the two roles with disks as they were [until later](cost-of-control.md#the-wake-ups).

A relay's monitor was under 1%, so most of its gain must be that its steps came a little further apart. We tried more of that, in the same way:

| a relay steps every | 5 ms | 10 ms | 15 ms |
|---|---|---|---|
| cores | 3.92 (3.51-4.20) | 3.79 (3.57-4.29) | 3.70 (3.41-4.07) |

The ranges overlap, and the run's p99 rose by 9 ms. It is the trade that [the tick](sending.md) already makes, so we left it.
