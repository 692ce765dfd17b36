# The lab dates an unanswered mute too early

**Found by** reading the checker, after [an invalid storm](../runs/storms.md#0dc617b3-against-1e0847dc) had saved one picture after a mute.

**How it shows.** We took a recorded run, and gave a track the first picture since a speaker was told of a mute. With that mute answered a second later, `absent` holds. With the same times and no answer, it breaks in the storm's words: "has video frames 295 to 295, and frame 295 was the first after their mute".

**Cause.** `history.settle` takes such a request as answered at the first telling. Signaling follows the ledger, while an answer also waits for the relays or the cutoff. So a relay may rightly take a frame between the two.

**What it explains.** It can explain a track's first frames after an unanswered mute or kick, up to the cutoff, which is 400 ms after the decision. That storm broke `seat_order` 5,646 times, so unanswered mutes are likely there.

**What it does not.** The storm's record is gone, so we do not know whether that mute was answered. If it was, the picture leaked. Nor does this explain any breach of `kept`, or the other storms' 14 of `absent`, which we did not examine.

**Fix.** None. Dating such a mute at the request's end would excuse seconds of a real leak, and even 400 ms would excuse some. We prefer a false alarm.

**Test.** `TestAPictureFromBeforeAMutesAcknowledgementIsNoBreach` in internal/lab/check is expected to fail.
