# A backlog that came between a slow mute's cutoff and the news of it was lost

**Found by** [tracing overloaded runs](../runs/traced-overloads.md).

**How it showed.** Four seconds of speech and video were in neither the feed nor the track, though a listener had got some of them.

**Cause.** Control took about a second over a mute. Just after its cutoff, a stalled link delivered its backlog, with no bounds, since the speaker had changed relay in the stall.
The relay had not heard of the mute, so it put the packets on air and kept no proof of their age. The mixer could go only by their arrival, and refused them.

**Fix.** A relay keeps what comes with no bounds within 3 s of a silence of over a second. If the link shows a backlog, and the airing ends within 3 s of a packet's arrival, it logs that packet again as [a straggler](speech-that-a-mute-overtook-was-lost.md), by the usual proof.

The next run lost 0.6 s of such a backlog all the same: the relay had logged it again, and the mixer ignored that. By reading, a replay had brought the refused packets back as saved, and a test then showed the same loss. A straggler now replaces those too.

**Cost.** A copy of each such backlog for 3 s, within the bound on stragglers, and of a connection's first 300 ms. A backlog that a mute follows is in the log twice.

**Not covered.** News that takes over 3 s longer than the cutoff.

**Test.** `go test ./internal/relay -run 'JustBeforeItHeard|IsLoggedOnce'`, `go test ./internal/mixer -run MissedTheCutoff`.

**Role.** Relay.
