# A large failover with no standby misses its 3 s (fixed in part)

**Found by** a review of the fault tests.

**How it shows.** The turns in which displaced speakers connect last 1 ms for each speaker and core of the new relays. With 0.9 s to notice the death, and a handshake, they must end within about 1.7 s.

**Cause.** There are two.

1. *A relay counted for at most four cores.* That limit was meant for moves that can wait. 2,000 standard rooms need a relay of about 20 cores, and its survivor took 3 s for their 12,000 speakers with most of those idle.
2. *A core connects only so many.* Both ends of `BenchmarkHandshake` take 0.77 ms, and the relay's share of a connection is [about 0.75](../cold-failover.md#what-a-connection-costs). The marked test gives 5,400 speakers to one core, which is 4 s of work. No order of turns makes that 1.7.

**Fix.** For the first: speakers with no relay get all of a large relay's cores. Their offers cost control about half as much, so past four cores each the relays together count for no more cores than control has.
One survivor beside 12 cores of control now plans 1 s of turns for those 12,000. **That is the plan, as a unit test shows it. No failover of that size has been run with it.** Relays of up to four cores, or with no larger share of a machine, are paced as before, and so is `cold.yaml`.

**What is left.** The second. Admission lets one surviving core carry at most 1,140 speakers of standard rooms and 240 of real ones, so those fit. Thin rooms come to 1,700 to 2,800, and would not if all were on the relay that died (all calculated).
Nor do relays whose cores are shared with other roles, or small control nodes. A limit on speakers in admission would mend that, and would refuse over half of the rooms of `cold.yaml` and `storm.yaml`, which pass. We did not build it.
[Shorter turns and resumption](../cold-failover.md) have been tried.

**Cost.** Such a failover may take about half of control's cores for a second.

**Test.** `TestLargeRelaysConnectDisplacedSpeakersAsFastAsControlCanPassTheirOffers` in internal/control/placement. `TestAllSpeakersOfALargeFailoverWithNoStandbyAreBackInThreeSeconds` is expected to fail.

## A limit on speakers

Admission now has that limit. After the worst loss of relays, the displaced speakers' turns must fit 1.5 s on the surviving relays' cores, and on control's. Guests may take that to 1.7 s.

In virtual time, a fast relay of one core used to admit over 3,600 speakers of thin rooms, whose turns took 4.0 s. We had feared for `cold.yaml` and `storm.yaml`, but the limit counts cores and not shares of them, and takes the rooms to be spread evenly. So it refuses none of theirs.

**That is also what is left.** On shared cores the turns go by a relay's share, and take 7.4 s for a full core that eight nodes share. Counting shares in admission would refuse rooms whose speakers all have standbys. Rooms that ask for one relay can also put more speakers on it than the limit assumes.

**Cost.** Rooms, where a lone relay is fast and they are thin, or where control has less than a core for each 1,500 speakers of the largest relay, machine or zone. Neither was measured on real nodes.

**Test.** `TestAllSpeakersOfALargeFailoverWithNoStandbyAreBackInThreeSeconds` now has admission on, and passes. `TestSpeakersOfALargeFailoverOnSharedCoresAreBackInThreeSeconds` is expected to fail.

**Role.** Control.
