# A cold start gave a source's number out again

**The rule.** A room's first new placement after a cold start skips 64 versions. The ledger refuses a plan that has not allowed for its last cold start.

**Found by** the simulation of commit logs, whose checker then stopped judging those packets.

## Cause

Placements are not witnessed, so a ledger that starts from old disks may lack the last second's. A source's ID comes from its placement's version, and the ledger then gave that version out again, to another relay.
The head's offset for that ID followed the new relay. The first relay would take it to say that its own packets were saved, and drop them. On real nodes that takes a new standby to which speakers have sent, and a rollback to just before its appointment. We did not bring that about.

## Options

| option | why not |
|---|---|
| Witness each placement before it is used. | Speakers would wait for the stores in a failover. |
| The cold start raises every room's version itself. | That is a write of every placement while all feeds hold, at every cold start, and nearly all of those lose nothing. |
| Take the version, or the ID, from the time. | It rests on clocks, and a burst of changes gets ahead of the time. |
| Put a hash of the relay's run in the ID. | An ID has 31 bits, and relays compare IDs to tell which source is newer. |
| **Skip versions at a room's next change.** | It costs one key, and one number in each placement. A planner of format 8 drops that number, and the room then skips once more. |

The planner retries its plans throughout an outage, so a plan from before the cold start is likely to be the first write after it. That is why the write compares the cold start's key.

## What is left

A ledger that goes back to before its last cold start skips the same versions again. The stores refuse such a copy within a second of that start. The simulation's stores save no marks of their own, so it has that case often, and still stops judging those packets then. It judges them after every other cold start.

**Test.** `TestNoSourcesIDIsGivenOutAgainAfterAColdStartHasLostIt` in internal/control/placement.

**Role.** Control.
