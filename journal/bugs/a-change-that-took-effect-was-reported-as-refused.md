# A change that took effect was reported as refused

**Found by** an independent test of the client packages.

**How it showed.** With two stores paused, a kick was `unavailable` and took effect. The token expired between the client's own tries, and `Change` returned `Unauthorized`, which says that nothing changed.

**Cause.** Both clients returned the last try's refusal. `unauthorized` and `rate_limited` can come before the key is looked up, so they say nothing of an earlier try.

**Fix.** Each client notes whether any try of a change may have taken effect. If so, those two become `unavailable`, with the refusal's reason in the text.
Counting a try that is still under way as unknown would have made a bad token `unavailable` whenever a node took over 400 ms, so the client first waits for such tries. Trying on until the deadline would have cost 30 s for each call.
The first version treated `forbidden` so too. That was wrong: the room decides it under the key, and `small-failover` lost the answers to unmutes that had met a dead node.
Reading found one exception later. An image's upload has no record under a key, so a hand-over, a kick or the end between two tries gave a refusal though the image was saved. For uploads those codes now count too.

**Cost.** A change with a bad token that first meets a silent node takes 3 s longer, and is `unavailable`. The next call starts at the node that answered. A browser cannot tell a refused connection from a broken one, so there a dead node does the same.

**Test.** `TestNoRefusalSaysThatNothingChangedWhileAnEarlierTryMayHave`, `TestAnUploadThatMayHaveTakenEffectIsNotCalledForbidden`, and web/test/service.js.

**Role.** Control.
