# A speaker who left while joining went on air

**Found by** an independent test of the clients and connectors.

**How it showed.** With one control node dead, an application called `leave()` 30 ms after `join()`. The leave was refused as `not_seated`, and 8 s later the person was on air.

**Cause.** The leave overtook the join's second try, and a `Speaker` that was still "new" did not remember it.

**Fix.** `leave()` ends the `Speaker` at once, so it never connects, and sends its request once the join has its answer. Two calls of `join()` share one request.

**Cost.** None.

**Test.** `TestASpeakerWhoLeavesWhileJoiningNeverGoesOnAir` in e2e.

**Role.** Clients.
