# After a relay's death, the survivor's first loops were overloaded while most were unused

**Found by** a trace of `storm.yaml`.

**How it showed.** From the relay's death on, only 92 and 94% of the bystanders' video was in time, with gaps of up to 8 s. We had blamed the mixers' priority.

**Cause.** A relay takes loops into use as rooms come, and it counted each primary's rooms apart. Each count began at the first loop. So the 200 bystanders were on four of the ten loops that also had 1,000 standbys, and 22 loops had nothing.

**Fix.** The loops in use go by the rooms of all primaries.

**Runs.** In [one valid storm](../runs/storms.md#the-whole-storm-again), `speaker_delay` broke once, against 1,821 and 4,167 times before. A second run collapsed at the mixer's death, with the relays on 12 to 14 cores. Runs without this change have done so too, but on busier hosts, so it is not ruled out as a cause.

**Cost.** A relay of over four cores wakes more loops. Before the deaths, the storm's relays took 8 cores, against 7 to 8.

**Test.** `TestAFailoverOverloadsNoLoopWhileOthersAreUnused` in internal/relay.

**Role.** Relay.
