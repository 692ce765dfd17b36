# TURN credentials outlast a kick

**Found by** ourselves. The manual had it as a caveat.

**How it showed.** A TURN server takes a kicked guest's credential for the rest of its day. It gives no way into the room.

**Cause.** The server checks it from the shared secret and its clock, and asks us nothing.

**Not fixed.** We tried short credentials. pion's client allocated with one of 10 s, and sent a packet through the allocation every 30 s for 12 minutes, once for each server.

| server | outcome |
|---|---|
| coturn 4.6.1, `use-auth-secret` | Every packet passed. So a kicked guest keeps the allocations that they have. |
| pion/turn 5, with its handler for these credentials | It refused the first refresh, and nothing passed after 5 minutes. So a seated speaker is cut off. |

Renewing them by signaling would serve only new connections, since a browser applies new credentials only when it gathers again. A WHIP encoder has no signaling, and a program that reads them once, as the manual says, would fail at a change of relay. Those three were reasoned, and not run.
A short life would still stop a kicked guest's new allocations. We judged that less than those losses of speech. The real cure is a TURN server that asks the room, which is a feature.

**Test.** `TestATURNCredentialEndsWithAKick` is expected to fail.

**Role.** Control.
