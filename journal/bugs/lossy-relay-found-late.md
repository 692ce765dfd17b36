# A relay whose link only lost packets was found late

**Found by** a review of the fault tests.

**How it showed.** At 25% loss towards the other nodes, the relay of `unwell.yaml` was degraded after about 7.6 s, and a feed stood still.

**Cause.** Loss delays no heartbeat. It showed only when most mixers found the relay's trunk stalled for 450 ms together.

**Fix.** A relay sends each heartbeat four times, numbered. It is degraded if over 12% of its last 32 are lost here, and over 6% at every other control node. A longer run than three is a cut, and does not count. In the lab three such relays were each found in about 1.5 s.

**Cost.** 15 more datagrams a second from each relay to each control node.

**Test.** `TestARelayWhoseLinkOnlyLosesPacketsIsFoundInTime` in internal/control/health.

**Role.** Control.
