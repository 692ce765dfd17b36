# One room clock for the whole cell

**The rule.** A cell has one room clock. Every node follows the median of the control nodes, and runs on its own monotonic clock between.

## The problem

A capture time is stamped on one relay, may pass through its standby, and is judged
on whichever mixer has the room by then. The anchor in a feed's head must mean the
same to the mixer that wrote it and to one that reads it after both the mixer and the
relay have died. `PROGRAM-DATE-TIME` must be near UTC, since players measure their
distance from live with it. And a wall clock may step by 30 s at any moment
(zombies.yaml), while `content` is never excused.

## The options

These were compared on paper. Only the third was built.

1. **Wall clocks.** Nothing to build, and wrong after the first step.
2. **A clock for each room, kept by its relay**, as the design we started from had it.
   Each trunk measures an offset, and times are converted at each hop. An anchor has
   to name the relay's incarnation, and be rewritten whenever the room changes
   relay; if both relays are lost it means nothing. So every role holds conversions,
   and each is a place to be wrong by 30 s.
3. **One clock for the cell.** Every node follows the median of the control nodes, once
   a second, and runs on its own monotonic clock between. A time is a bare integer
   that compares anywhere. The cost is three small requests a second for each node,
   whatever the number of rooms.

We chose the third. `internal/sys/clock` is the only code that knows that nodes have
different clocks.

## What it had to get right

- **A slow answer is not a wrong clock.** A busy mixer may read a reply 50 ms late,
  which looks like an error of 25 ms. A keeper believes only the part of an offset
  that the extra round trip cannot explain.
- **All control nodes restart, with wrong wall clocks, under live rooms.** A control node
  that finds no peer with the time asks the mixers before it starts the clock afresh.
- **Following a median drifts**, because nothing ties it to UTC. The control nodes lean
  towards their median wall clock by at most 100 µs a second.

In virtual time (`internal/sys/clock/keeper_test.go`): with one control node an hour off and
a mixer 90 s off, all agree with UTC within 1 ms; a step of 30 s on all three control
nodes moves the room clock by under 7 ms in a minute; an error of 50 ms is slewed away
within 30 s, and time never runs backward.

## Where it ends

If most control nodes have a wrong wall clock when a cell first starts, the feeds'
dates are wrong by as much, and recover slowly. Alignment and numbering are not affected.
