# An encoder that was replaced through another edge came back

**Found by** an independent test of the clients.

**How it showed.** The primary was drained 3 s after a takeover. In three runs of five, the track had 0.8 s that the replaced encoder sent 5 s after its replacement.
And if the later encoder ended its stream, the replaced one was hung up on, so one that reconnects by itself would be on air unbidden.

**Cause.** The replaced encoder learns of it only from a refused offer, up to 12 s later. Only the relays of that time knew who had the seat, so a new standby took whoever offered first. The edge took the later client's `leave` for its own.

**Fix.** Before a new standby admits a muxed sender, it asks the primary who has the seat. A `leave` by another client of the same speaker counts as a replacement. The first case then held in three runs of three, and the second in its one.

**Not chosen.** Control knows who joined last, but that client may never connect, and the earlier one must then outlive a failover.

**Cost.** One request between relays for each such offer, which waits 500 ms for a silent primary and is then admitted.

**Test.** `TestANewStandbyRefusesAClientThatThePrimaryHasSeenReplaced` in internal/relay, and `TestAnEncoderCountsAsReplacedWhenAnotherClientGivesItsSeatUp` in internal/rtmp/ingest.

## When no relay survives

The earlier client was then on air until the later one had reconnected.

**The first fix,** which [a record of the connection](../whose-seat.md) has since replaced. For 5 s after all of a room's relays are new, control passes on only the offers of the client that joined last. The others are told to try again, and the relay then refuses them. If the latest never connects, an earlier one gets in after those 5 s.

**Cost.** One read of the ledger, of at most 300 ms, for each offer of a named client in a failover with no standby. That was not measured at scale. If the read fails, or the latest client takes over 5 s, the first offer wins until it has connected.

**Test.** `TestTheLatestClientOfASpeakerIsFirstAtARelayThatKnowsNeither` in e2e. It replaces an expected failure of the relay alone, which cannot know.

**Role.** Relay.
