# A new standby vouched for the last words before a mute, which it lacked

**Found by** [tracing overloaded runs](../runs/traced-overloads.md).

**How it showed.** Half a second of a speaker on a good link, whom both listeners had heard, was in neither the feed nor their track. It was from 3 s before a move to backstage.

**Cause.** The feed was 4 s behind, the room had just got a new standby, and its primary paused. So the mixer read the standby's copy.
A relay replayed only its open streams to the other relay. Those that a mute, a kick or a move to backstage had ended went only to mixers and far relays. The standby still called its copy whole.
The mixer cut an empty part, and committed an offset past those words. It then got them from the primary, but lost the room before its next commit. To its successor they were saved already.

**Fix.** The other relay is sent the ended streams too, as a spare copy that no listener gets.

**Wrong guesses.** The trace showed the words as saved, so we first suspected the summaries and the download. That part had never been committed.

**Cost.** Each new link between two relays carries what is unsaved of the ended streams, which is mostly nothing.

**Test.** `TestANewStandbysCopyHasTheLastWordsBeforeAMute` in internal/relay.

**Role.** Relay.
