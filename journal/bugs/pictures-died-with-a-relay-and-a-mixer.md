# A relay and a mixer that died together took a second of pictures with them

**Found by** the audit.

**How it showed.** With both killed at one instant, the recording lacked the video of up to a second before. The audio was there.

**Cause.** What the feed had not committed was on those two alone. The standby kept only the audio, since the video [had been judged too dear](../relay-and-mixer-together.md).

**Fix.** The standby is sent all that the mixer is, every 200 ms: of simulcast, the layer that fills the mixer's tile and the lowest. It puts the video straight into the room's
[archive](../../docs/design/relay.md#the-packet-log), with no index and no chain, so no listener can get it. It keeps it from the keyframe before the time that the mixer has called safe, and adds it to a mixer's replay.

**Cost.** Two relays had 60 standard rooms of six at 5% loss, in two runs of each build, in turn, on four cores of a shared machine.

| the standby keeps | relays' cores | the lab's cores | relays' memory, MB |
|---|---|---|---|
| the audio | 0.54, 0.56 | 0.60, 0.62 | 282, 283 |
| everything | 0.62, 0.57 | 0.63, 0.59 | 366, 364 |

In proportion to the lab, whose work is the same, that is 8% more CPU, and 29% more memory. A relay sends each stream once more: a sixth more bytes in a room of six. A takeover's replay comes from both relays, so
its mixer takes in twice as much; we have not measured that in a large failover. Admission counts a relay's benchmark for 8% less, and prices the extra bytes. So `main.yaml` with 640 rooms is no longer admitted whole.

**Test.** `TestPicturesOutliveARelayAndAMixerThatDieTogether` in e2e, and `TestTheStandbyKeepsTheAudioAndVideoOfADeadPrimary` in internal/relay.

**Role.** Relay.
