# The pictures before a stall were dated by a backlog that was still draining

**The rule in force.** The frames that a backlog needs to decode are dated by the backlog's first packet, or by the arrival of their own last packet, whichever is earlier.

**Found by** a traced run of [`stalls.yaml`, seed 3103](../runs/stalls-on-fresh-seeds.md). It kept every promise, but 2.4 s of video lay up to 1.0 s late in a track. The relay's final departures had the right dates, and a store had saved other copies.
In a run with more stalls, 21 such pictures lay 16.9 s late, and the 16 s of video that followed them were squeezed into a quarter of a second.

**Cause.** As soon as a waiting picture proves to be from on air, the frames back to its keyframe get [interim records](waiting-packets-died-with-their-relay.md) too. Their upper bound came from that picture alone, whose own was still seconds too late, since the link was draining.
The picture's record is corrected at each settlement and then withdrawn. Those of the context never are. The other relay adopted them when the placement changed, and handed them in. They then lay late in the track, and pushed the pictures behind them along.

The context's own bounds will not do, since its timestamps may have stood still. But all of it had arrived before the stall, and no packet is captured after its arrival. So no record needs correcting.

**Test.** `TestTheKeyframeOfABacklogKeepsItsOwnDateThoughItsRelayDies`, in which those pictures were 1.9 s off, and now are within 0.15 s.

**Role.** Relay.
