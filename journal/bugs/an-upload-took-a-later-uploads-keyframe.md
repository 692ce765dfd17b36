# An upload let go of the keyframe that the next one needed

**The rule in force.** A saved block counts as handed in only if no block that is still owed may need it to decode. Otherwise the next upload reads it again.

**Found by** [`stalls.yaml`, seed 3103](../runs/stalls-on-fresh-seeds.md), which broke `kept`. Five pictures were in their track, and did not decode. A stall of 20 s had delivered them to a relay that had lost the room in a cut, 13 s before.

**Cause.** At the end of a stall, a relay gives its store the stalled frames, and the saved frames back to their keyframe. An upload takes all blocks that arrived before the head's end, as soon as any owed one is 8 s behind that.
If older packets fall due in the second or two after the backlog, that upload takes the saved frames, which arrived 20 s ago, and not the stalled ones. It sends none of the saved frames, since it has no video that needs them. Yet it marked their block as handed in, and the store let it go.

The run was not traced packet by packet, so this cause is inferred. Its times fit: the cut ended 9 s before the backlog came, and the ledger was slow just then. The test shows the same loss from the same sequence.

| weighed | result |
|---|---|
| Send each layer's last pictures in every upload, as one that is cut short does | That puts frames of the feed in the tracks for no need, and keeps a store from applying the offsets. |
| Leave saved blocks out of an upload | The upload's own video may need them. |
| **Leave them unmarked while an owed block may need them** | Chosen. The store already releases saved blocks by that rule. |

**Wrong guesses.** The relay had become the room's standby again just before the end, and the mixer's 30 s of context ran out at about that time. In virtual time, 24 combinations of that return, a cut, a restart and a loss of power all handed in the keyframe.

**Test.** `TestAnUploadJustAfterAStallLeavesTheKeyframeForTheStalledVideo`, which lacked 30 frames before.

**Role.** Relay.
