# A starved relay shed video and kept its rooms

**Found by** a run of `stock-starved.yaml`.

**How it showed.** In one run of four, a relay that had lost 90% of its core kept its rooms for all 8 s, and some listeners got under 95% of their video in time.

**Cause.** A late loop gives up its newest rooms' video first, and reported the average over all rooms. So up to a tenth of them could have none while it counted as well.

**Fix.** It reports at least a third of the worst room's wait, so it is late once any room's video has been withheld for 300 ms. `stock-starved.yaml` has not been run since.

**Cost.** A relay is degraded sooner, and admission stops sooner when most relays are that late. Not measured.

**Test.** `TestARelayThatShedsVideoSaysThatItIsLate` in internal/relay.

**Role.** Relay.
