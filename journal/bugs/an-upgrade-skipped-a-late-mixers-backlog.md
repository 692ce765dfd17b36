# An upgrade from format 5 skipped a backlog whose mixer started last

**How it showed.** A cell of format 5 was stopped in an outage, with the only copy of some speech in a mixer's spool. On the new build another mixer started first, was given the rooms, and went on without that speech.

**Cause.** Control took the late mixer for a dead one.

**Fix.** The control node that raises the ledger's format from 4 or 5 first marks each mixer's record as `spooled`. The planner moves no room off such a record. The mark goes when the mixer registers again, which it does after it has committed its spool, or when the operator removes the mixer.

| option | why not |
|---|---|
| Tell such a feed by its head's format. | The planner does not read heads, and the spool's own commits rewrite the head. |
| Tell such a mixer by its record's empty `version`. | The first builds of format 6 wrote none either, and nor do the simulation's nodes. |

**Cost.** After such an upgrade, a mixer that never starts holds its rooms' feeds until it is removed. The relays keep the packets meanwhile.

**Test.** `TestABacklogOfFormat5IsRecordedThoughItsMixerStartsLast` in e2e now demands the whole backlog in the recording.

**Role.** Mixer.
