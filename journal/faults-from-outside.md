# How can every fault come from outside, without taxing the healthy path?

**The rule.** The lab applies every fault from outside the nodes, which have no code for it.

## The problem

A killed node's peers must hear nothing, not even a reset. A cut may be one-way, or between two named nodes. A slow
disk must slow etcd too, and a power loss must take what a store had not synced. If the nodes did any of this to
themselves, we would be testing their imitation of a fault.

And the main number is measured while a relay and a mixer are dead. On one machine the sender pays for the whole trip
through the kernel, so whatever keeps those two silent is paid by the surviving relays, on every packet.

## The network

We timed a 1,000-byte UDP send, on one core, with the five arrangements taking turns in bursts of 50 (the median of
4,000 bursts):

| | ns a send |
|---|---|
| loopback | 2,261 |
| loopback, with two blackhole rules | 2,343 |
| a namespace for each node, veth | 2,674 |
| veth, with two blackhole rules at the receiver | 2,971 |
| a namespace for each node, macvlan, with a node cut off | 2,723 |

- **Loopback with rules** is the cheapest, and can't do the job. A connection that a node opens has no address that says
  whose it is, unless every dialer, etcd's included, binds one. That is a seam in every role.
- **A router behind veths** was the plan. One rule makes every packet in that namespace pay for the rule table (300 ns
  here), and traffic between nodes takes two hops.
- **One segment of macvlans** has one hop for everyone. A path is cut in the sender's neighbour table, by a hardware
  address that nobody has. No other packet looks at that entry, and the sender gets no error. We chose this.

We had hoped to match loopback, and are 460 ns a send above it. Most of that is the receiver's route lookup, which
loopback skips, and the second device. It is paid once for a train of segments, not for each, and it counts against us.
A scenario with no kill, cut or degrade runs on a private loopback, so `forward.yaml` compares fairly with a bare loop.

A first try at this measurement ran the arrangements one after another, and showed macvlan *faster* than loopback
(2.3 against 3.6 us). The machine had become quieter meanwhile.

`degrade` routes a path through a TUN device and the speakers' link emulator, since not every kernel has netem. It
lowers that path's MTU to 1,500: 5% of 64 KB packets would be a far gentler fault than 5% of real ones.

## The disks

The first design had a seam: a flag that made a node sleep before each of its own syncs. It could not reach etcd's log
without patching etcd, and for a power loss the store would have had to say itself what it had synced, which is the very
thing in question.

Instead the lab starts the node under a seccomp filter that hands `fsync` and `fdatasync` to a listener. Sleeping there
is the slow disk. Looking at the descriptor there tells what became durable: a file's length, or a directory's names.
A power loss cuts each file back to that length, and removes each name that was never synced. That is stricter than
ext4, which would forgive a missing sync of the directory. It does not take back a write in the middle of a file; no
store makes one. Only the nodes that such a fault could hit are filtered.

## Overlapping faults

Undoing a fault by reversing it goes wrong as soon as two overlap: the end of a cut would heal the silence of a node
that was killed meanwhile. So the cluster keeps the faults in force, and after each change works out what every node and
every path should be.

## What the tests caught

- When the lab was killed with SIGKILL, its data stayed. The conductor was to outlive its parent and clean up, and
  cleared its parent-death signal to do so. But that setting belongs to a thread, and Go had run the call on another.
  Now only nodes get the signal, and the lab's own processes notice that their pipe has closed.
- Our first test of `skew` expected tokens to expire on a node whose wall clock was ten days ahead. They did not: tokens
  are checked on the room clock. The test now asks the node for its wall clock.
