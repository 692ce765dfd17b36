# Evening out the load put both of a room's relays in one zone

**Found by** a run of `extra/dominoes.yaml`.

**How it showed.** A room had both its relays in the zone that died, although the other zone had relays that were up.

**Cause.** Two relays had just come back empty. Rebalancing hands a room to the emptiest relay, which first replaces the standby and then changes places with the primary. If it is in the primary's zone, the room has no relay outside that for about 16 s.
The test shows this. We no longer have the run's logs, so that it was the cause there is an inference.

**Fix.** A room whose standby is in another zone is handed, for balance, only to relays outside its primary's zone. A new relay fills from the other zones, and those then take rooms from its neighbours.
A move to or within a room's `site` is as before, since a site's relays are often all in one zone.

**Cost.** Evening out one zone takes up to twice the moves. Moves stop a quarter short of even, so two relays of one zone can stay as far apart as 56 to 100, where it was 75 (calculated).

**Test.** `TestEveningOutTheLoadLeavesNoRoomWithBothRelaysInOneZone`.

**Role.** Control.
