# A full cell left its relays too little slack

**Found by** a run of `squeeze.yaml`, seed 3108, on a quiet host.

**How it showed.** After a relay's death, with a quarter of the others' CPU taken, 98.65% of the newer rooms' video was in time, where 99% is due.

**Cause.** The relays were booked to 61%, and used up to 0.68 of a core each, of the 0.75 that was left. A price may be a tenth too low, and the limit allowed for the starve alone.

**Fix.** Rooms are admitted to 54%, and guests to 61%. The surcharge for stock clients falls from two fifths to a quarter, which leaves their limit where it was: `extra/squeeze-stock.yaml` had passed with it, at 0.55 to 0.6 cores.

A host that slows by much more than a quarter [still sheds video](../../docs/limits.md#a-full-cell-on-a-slow-host-sheds-video-after-a-relays-death). Its rooms were admitted before it slowed, and no limit can foresee that.

**Cost.** Capacity: 11% fewer rooms where the relays are the limit, or 1% with stock clients.

**Test.** `TestWhatLimitsAdmission` in `internal/control/admission`, and the scenario.

**Afterwards.** `squeeze.yaml` passed on the seed that had failed. `stock.yaml` had fitted the old limit with almost nothing to spare, and failed because one of its 400 rooms was refused. [The runs](../runs/README.md#format-4).

**Role.** Control.
