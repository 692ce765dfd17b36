# Checks that demand more

A reading of the tests had found some that were made easier, and runs that CI lacked.

| check | now | what we met on the way |
|---|---|---|
| The recovery of what relays attested | Control dies after 2 s again, and the host's video must reach to within 500 ms of the attested time. The 2 s later became 3.5 s, so that their audio can be demanded too. | Our first bound was 100 ms, which failed once: a store rightly leaves 300 ms for the relays' clocks. |
| A standby that cannot hear of a kick | The guest turns to that standby after the kick, and nothing more may be forwarded or saved. | If the guest was already talking there, the kick is answered `unavailable`, and the primary still stops forwarding them. |
| Three browsers | No segment after the mute may have the muted guest, also when the test fails for another reason. | One run on three overloaded cores passed. |
| Backstage, rehearsals and private rooms | `small-backstage.yaml` is in `make test`. | |
| Regions | `small-regions.yaml` is in `make test`. | Seat changes in the region that is cut off took 5.3 and 7.5 s, since [they wait for its relays](../docs/regions.md). So only the other rooms have any, as in `region-cut.yaml`. Two runs at once were invalid because the lab carried packets late, which now counts like its other lag. |
| A full cell on a slow host | It fails if over 75% of the audio is late. | We first chose 40% from one run with 11%. Three more had 33, 28 and 8%. |
| Chromium at 5% loss | It fails on a median of over 2 s. | |
| Bunched keyframe requests | It fails if over 5 of its 30 seeds show them. | None did in 33 runs. |

Still as they were: the watch page's excuse on a late machine, the audit's cores, the tmpfs, and the minute that a test waits for admission.
