# A restarted edge served a banned user

**Found by** an independent test of the changes to powers.

**How it showed.** With the first control node down, an edge gave a banned user the live room's recording for 0.1 s after each start.

**Cause.** It served before it had a list of bans.

**Fix.** It asks for its own cell's list first. It cannot insist on an answer, since control nodes of 0.6.0 have none, and are upgraded last. That left other cells' rooms open for a moment, so [a lookup for each room](a-ban-did-not-guard-the-recording.md) has replaced it, and its cost.

**Cost.** A start takes 200 ms longer for each source that is down, and about 3 s if none answers.

**Test.** `TestARestartedEdgeNeverServesABannedUser`.

**Role.** Edge.
