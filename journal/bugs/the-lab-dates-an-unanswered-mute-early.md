# The lab dates an unanswered mute too early

**Found by** reading the checker, after [an invalid storm](../runs/storms.md#0dc617b3-against-1e0847dc) had saved one picture after a mute.

**How it shows.** We took a recorded run, and gave a track the first picture since a speaker was told of a mute. With that mute answered a second later, `absent` holds. With the same times and no answer, it breaks in the storm's words: "has video frames 295 to 295, and frame 295 was the first after their mute".

**Cause.** `history.settle` takes such a request as answered at the first telling. Signaling follows the ledger, while an answer also waits for the relays or the cutoff. So a relay may rightly take a frame between the two.

**What it explains.** It can explain a track's first frames after an unanswered mute or kick, up to the cutoff, which is 400 ms after the decision. That storm broke `seat_order` 5,646 times, so unanswered mutes are likely there.

**What it does not.** The storm's record is gone, so we do not know whether that mute was answered. If it was, the picture leaked. Nor does this explain any breach of `kept`, or the other storms' 14 of `absent`, which we did not examine.

**Fix.** Such a mute has a clause of its own. A frame in the track still fails the run, unless it can have reached a relay by the mute's cutoff.

| option | verdict |
|---|---|
| Date the mute at the request's end. | It would excuse up to 30 s of a real leak. |
| Repeat the request under its key. | The API's client already does, for 30 s or until the run ends. A later answer would date the mute even later. |
| Read the cutoff from the ledger. | The API does not show it, and a load machine has only the operator's token. The lab would also judge a server by that server's own record. |
| Bound the cutoff from outside. | Kept. The cutoff is 400 ms after the decision, and the decision came at least one link's delay before the first telling. |

The bound is later than the true cutoff by the time that the change took to commit and to be told. So on 40 ms links, a leak of the first 320 ms after the telling would pass, in a mute that was never acknowledged. Every answered mute is judged as before.

**Test.** `TestAbsentAfterAMuteWhoseAnswerIsLateOrLost` in internal/lab/check.

**Role.** Tests.
