# Catching up after an overload got a healthy mixer degraded

**Found by** the simulation's overloads.

**How it showed.** A slow ledger refused a room's last seconds, and its mixer cut them again. A second later that mixer was degraded for cutting late, and lost its rooms.

**Cause.** A room that catches up gives way to the others, until it has cut a part on time. But the part that was under way at the refusal was on time. So the room
lost its mark at once, and its backlog went before all other rooms' parts, and made them late.

**Fix.** The first part after a refusal does not end the catching up.

**Cost.** After a takeover, one more part of a room is left out of its mixer's lateness.

**Test.** `TestAPartThatWasUnderWayAtARefusalDoesNotEndTheCatchingUp` in `internal/mixer`. Before the fix, 3 of 11,000 seeds degraded a healthy node, each just after such a refusal. After it, those three did not, nor did any of about 5,000 new ones.
A relay that replays to several successors was once blamed too. It showed in none of these seeds.

**Role.** Mixer.
