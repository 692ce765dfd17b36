# A Go speaker that restarts before it has claimed a role cannot join again

**Found by** an independent test of the clients.

**How it showed.** A host invites a Go speaker, and hands the room to it. If its process ends before it has kept the token that it claims, the next one is refused as `unauthorized`, and the room has no host who can act.

**Cause.** A hand-over binds the role to the secret of the client that has the seat, since the former host has seen the invitation. `speaker.Join` draws that secret at random, and neither gives it out nor takes one. The JavaScript client does both.

**Not fixed.** To derive the secret from the token would give it to the former host. The fix is a field of `speaker.Config` for the secret, with a claim before the join, and was not tried.

**Test.** `TestAGoSpeakerThatRestartsBeforeItsClaimKeepsItsRole` in internal/control, which is expected to fail. It also shows that a token from the operator gives the role back.

**Role.** Clients.
