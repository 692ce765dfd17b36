# What was said while a room had no mixer was not recorded

**Found by** the audit, and a tester of the feed.

**How it showed.** A mixer was killed 6 s into an outage of control of 16 s, and the recording skipped the time from then until 4 s before control's return. The same came of a mixer that was paused or cut off in such an outage,
and of any time in which a cell had no mixer.

**Cause.** No other mixer can claim a room without the ledger, and a relay kept 4 s whether or not anyone had mixed them.

**Fix.** A mixer tells both relays how far its feed is safe, and they keep the rest in [an archive](../../docs/design/relay.md#the-packet-log). Before a room skips any time, its mixer asks for that time, and mixes what there is.

- The replay runs 8 s ahead of the mixer, so neither a relay's loop nor a mixer's memory takes it all at once.
- What a speaker said before a mute, a kick or the end is kept too, for mixers alone. The position of the exit keeps them out of every later part, as it does in any feed that is behind.
  A join or an unmute in that time counts from its stream's first packet, since a relay starts a new stream for each.
- Only the latest epoch's word releases anything, so a deposed mixer that goes on cutting cannot.
- A mixer that hears neither the ledger nor a relay waits. It used to cut silence, which nobody could watch, in the place of speech that the relay had. A tester found that a cut of the only mixer for 3 s lost 2.5 s so.
  If the ledger is back first, the trunks get 2 s to follow.

A tester broke the first version in two ways. A relay that was silent for 600 ms just as the mixer returned had the whole time skipped, so a room that is over 7 s behind now waits 10 s for its primary.
And a feed with no part yet began at the present; it now begins when its room was opened, if that is over 2 s ago.
The same tester went on to find [three more](an-archive-was-dropped-or-skipped.md), and [one in the video](video-off-erased-earlier-pictures.md).

The other design was a mixer that goes on without a claim: the holder of the copies, when they stop coming. Its feed would be live at once. But it needs a second mixer, and copies that had begun before the death,
and does nothing for a cell with no mixer. The archive has since been [put on disk](an-archive-died-with-its-relay.md).

**What is left.** [The archive is only on two relays](../packet-log.md), and is bounded.

**Cost.** A relay may take a quarter of its machine's memory while mixers are away. It copies each packet once more then, and a speaker's last seconds at each mute. A mixer sends each relay a request a second for each room.
The feed is live again only when the missed time has been mixed: at up to 20 times real time, or [as fast as spare CPU allows](../../docs/known-issues.md#a-feed-that-has-fallen-far-behind-takes-as-long-again-to-be-live). It used to jump to the present at once.

**Test.** `TestAMixersDeathInAnOutageOfControlLeavesNoGap`, its like for a pause and a cut, and `TestWhatIsSaidWithNoMixerIsRecordedUpToEachExit` in e2e; `archive_test.go` in the relay, and `progress_test.go` in the mixer.

**Role.** Mixer.
