# Rebalancing and drains took encoders off the air

**Found by** the testers of control and of the speakers' path.

**How it showed.** After relays were added, 2 of 10 encoders were gone, with no fault. A drain always lost its relay's encoders.

**Cause.** Placement replaced a standby without knowing who depended on it. The heartbeat had one flag for a whole relay, set only if most of a room had come to it, and drains and the rule of zones ignored even that.

**Fix.** A heartbeat names, in a Bloom filter, the rooms in which a speaker may have no other relay: an encoder, or anyone who still sends to a standby. That includes speakers who have not heard of a handover. No move that can wait replaces such a standby, and such a room is not handed over for balance. One such room no longer holds the relay's others in place. Two tests of placement set the filter where they set the flag.

**Cost.** A drain waits for an encoder, however long; the relay logs why. Rooms with encoders are not rebalanced. A heartbeat grows by 700 bytes while the filter is not empty.

**Test.** `TestAnEncoderOutlivesRebalancing` and `TestAnEncoderOutlivesADrain` in e2e; `TestNoMoveThatCanWaitTakesARoomFromARelayThatASpeakerDependsOn` in placement; `TestARelaySaysWhichSpeakersHaveNoOtherRelay` in internal/relay.

**Role.** Relay.
