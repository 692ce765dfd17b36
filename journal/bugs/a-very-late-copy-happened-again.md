# A request that outlasted 4,096 later changes happened again

**Found by** a developer, as what was left of [an earlier bug](a-resumed-node-repeated-an-unmute.md).

**How it showed.** A copy of an unmute that came after 8,192 more changes of the host's put the guest back on air.

**Cause.** A room kept two generations of 4,096 answers for each side, and took a key that it had forgotten for a new one.

**Fix.** Keys say nothing of their age, so bounded memory must refuse something. A room now refuses, and never forgets that a key was used.

- The answers of the host, the operator and the guests stay for the room's life. Each caller has a quota, and beyond it is told `full`. A change that takes someone off the air or out of the room is exempt: it undoes one that was counted.
  Such a change that would do nothing is `rate_limited`, which leaves its key open, since it might succeed later.
  At first a decline was too, for good, since no quota bounds the asks. Now its answer is kept with the viewers', and dropped with them. A later copy is `rate_limited`, and can do nothing: that asker is gone for good.
- A quota for viewers would let a flood, or just a large audience, close the queue for good. So their answers are dropped as before, but each leaves a trace in a Bloom filter. A key that the filter may hold, and that has no answer,
  is `key_reused`. The filter is not consulted until an answer has been dropped. Each who waits for a seat has a filter of their own, which goes when they do, so that nobody else can get a guest refused.
  At first they shared one. A second tester of control filled a shard of it with chosen keys in 9 minutes, after which a guest's new keys in that shard were refused, a mute's too.
  A viewer could do the same to other viewers, with 2,800 chosen keys. So a key's place in a filter is an HMAC under the ledger's salts, which no rotation changes.

A live room that is upgraded from format 3 has no trace of its viewers' earlier keys. An opening that was *refused* is still remembered only for a minute; its key has then opened no room, and may open one.

**Cost.** The host and the operator get 32,768 answers each in one room, which is 85 minutes at their budget's pace. A guest gets 8,192, and all guests 32,768. A room at all its quotas has about 110,000 keys, and its exempt changes can nearly double that, where
the most was 37,000 (calculated). The archivist deletes those 4,096 at a time. A host's change reads three more keys. A viewer's answer writes 512 bytes more, and the crowd's filter takes up to 256 KB, and that of an asker, or of a guest who was one, 512 bytes. A viewer's new key is refused in 1 of 1,000 cases after 100,000 asks,
and 1 of 15 after 370,000, which is a day's flood from anonymous viewers (calculated), and no choice of keys hastens it. Another key gets through. Speed was not measured. Format 4.

**Format 6 keeps hashes in place of the filter,** which ends those refusals: 8 bytes for each key. After 100,000 asks, 0 of 100,000 new keys are refused, and the largest
of 4,096 shards has 320 bytes. The filter's 512 shards would each hold 11 KB after a day's flood, and every ask rewrites one, so a round of 100 asks would near the limit of a
transaction (calculated). A shard stops at 4 KiB, and its keys are then told `full`: about two million asks, or 16 MB. The costs: up to 3,584 more keys in such a room, and one more
read for each change, of the old filter, which a room that was live at the upgrade still needs.

**Test.** `TestACopyOfARequestChangesNothingAfterAnyNumberOfOthers`, `TestAViewersRequestWhoseAnswerWasForgottenDoesNotHappenAgain`, `TestAskersCannotGetAGuestsNewKeyRefused`, `TestViewersCannotGetAnothersNewKeyRefused`, `TestAViewersShardOfTheFilterDependsOnTheSalts`, `TestAHostWhoHasFilledTheirQuotaCanDeclineAnAsker` and `TestACallerWhoHasFilledTheirQuotaIsRefusedAloneAndNeverARevocation`.

**Role.** Control.
