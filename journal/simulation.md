# What does the simulation run, and what did it find?

Real clusters try a dozen faults in two minutes, and never the same way twice. `internal/sim` runs a cell of twelve nodes
for 25 s of virtual time in about a tenth of a second, and a seed replays exactly.

## What is real in it

The seats, control's desk, admission and planner, the mirror, the mixer's rooms, alignment and cutting, the publisher, the
index, and every transaction of the ledger. Code that blocks on the ledger or the stores runs unchanged, as a coroutine.
The ledger is its twin in memory, which a test holds to real etcd's answers on 500 random transactions.

The drivers, disks, relays and codecs are models. So it says nothing of the relay's own code, of how a mixer chooses
between two trunks, of repair between stores, or of etcd's members, which have [tests of their own](members-never-resume.md).

A run has up to 16 faults that overlap freely: crashes, pauses, cuts in one or both directions, elections, messages that
are lost or up to 2 s late, and steps of a node's room clock by up to 30 s. Six rooms compete for two or four places,
seat changes race and are hedged across control nodes, and the stores declare any uncommitted pack void at once. The
checkers see each write at the instant that it takes effect. Then all is healed, and 10 s later every request must be
answered, and every feed live and whole.

## Planted bugs

They are planted between the real code and the ledger or the stores, so the real code has no switch for them.

| bug | the promise that breaks | found by, of 200 seeds |
|---|---|---|
| no epoch compare | ownership: an old epoch writes after a new one | 11 |
| no seat compare | `absent` | 126 |
| announce before durable | `saved` | 200 |
| a timed-out commit taken as failed | `saved`: the pack is disowned and collected, though announced | 75 |
| no compare of the admissions | `capacity` | 76 |
| an opening that is acknowledged and lost | `capacity` | 115 |
| no compare of the stored answers | `seat_order`: one key gets two answers | 2 |

The last is found too rarely to be a steady test, so `go test` plants only the others.

## What it found

Of the first 200 seeds, 10 failed. Crashes, pauses, cuts and lost answers broke nothing. Every failure came from a step of
a mixer's room clock. That is harsher than a step of the wall clock, which the room clock ignores, but it can happen: the
room clock steps when two halves of a cell have started from different times.

1. **A muted speaker was mixed.** After an unmute, the mixer admitted what was captured from "now" on. With its clock 2 s
   behind, and a relay that had missed the mute, that took in the muted time. So `absent` rested on a clock. Now a stream
   carries the spell under which the relay accepted it, the mixer admits only the present spell's streams, and the relay
   drops what was captured before it learned of the unmute, judging by one clock alone. The model of the relay had
   forwarded everything; it changed with the real one, and now goes by its own mirror, however stale.
2. **Frames repeated.** On jumping back in time the mixer forgot its cursors, in case the whole cell's time had gone back.
   If only its own clock was wrong, it then mixed the same frames again. This took 1,500 seeds to show clearly (23 of them).
   The cursors now stay, and a frame counts as newer if it is older than any replay can be.
3. **Feeds stood still** for as long as the step: the publisher's next pack was due 30 s later. So was a speaker's entry
   after an unmute. Reading control with that in mind showed the same in its sweep and in its count of silence.

After those fixes, seeds 0 to 19,999 were run once, and none broke a promise. They took 5 minutes on five threads, and held
159,532 faults, 2.4 million parts, 1.4 million seat changes, 30,683 takeovers, 99,002 refused commits, 1.5 million
transactions whose answer never came, 10,230 jumps over an outage and 470,905 copies of packs collected.
The same seeds passed again an hour later, on commit `032ab41`.

    go test ./internal/sim -run Seeds -seeds 20000 -timeout 1h
