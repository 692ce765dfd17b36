# A room's last second was in no track

**Found by** a review of the documents, which admitted it.

**How it showed.** A feed ends with the last whole segment before its room's end. Up to 1.4 s that the relays had taken on air were then in neither the feed nor a track, not even a whole one.

**Cause.** The mixer gave those packets up on purpose, and moved the offsets past them. It had no part left to put them in, and every room would otherwise have ended with an upload.
The same step also passed the frames that the last part's encoder had left out.

**Fix.** The commit that ends a feed carries an addendum. The mixer settles all that it holds by the rules of any other part, and waits for the relays to deliver up to the end's cutoff first. So the tracks are whole when the feed has ended.
What exceeds a part's 6 MB holds its offset back, and the relays hand it in.

| weighed on paper | why not |
|---|---|
| Let the relays hand it all in | Two uploads and two commits for each room. Every track would still grow some seconds after its feed's end. |
| End the feed with one more segment | Every recording would end with a second of an empty stage. |

**Cost.** Each speaker who is on air at the end now has a track, with their last second and the video back to its keyframe. The end of a playlist can come up to 400 ms later. There is no further pack or commit, and no new format.

**Test.** `TestAFeedEndsWithAllThatCameBeforeTheCutoffMixedOrSaved`, also through a refusal and a takeover, and `TestTheTracksThatEndAFeedAreCommittedAsItsAddendum`.

**Role.** Mixer.
