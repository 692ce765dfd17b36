# Viewers used up seated guests' rate limit, and another cell gave a moderator a guest's

**Found by** an independent test of the API.

**How it showed.** While 150 named viewers a second asked for seats, seated guests could not mute themselves or leave. Through another cell, 15 of a moderator's 45 kicks were `rate_limited`.

**Cause.** Every token with a user counted among the identified viewers, whatever its role. And a node that forwards took the role from the token, which stays `guest` after a promotion.

**Fix.** Only the audience's tokens are in the viewers' crowds. A node that forwards allows any speaker a host's rate, and the room's cell applies that of their role, as it did before.

**Cost.** A guest can make another cell's node forward 4 requests a second, where it was 1. The room's cell refuses the excess from memory.

**Test.** `TestViewersAsksLeaveASeatedUserTheirLimit` and `TestAnotherCellForwardsAModeratorsWholeBurst` in control.

**Left as it is.** Eight addresses can use up a room's anonymous asks, and floods are not limited by address. Holders of one shared token differ in nothing else, and a CDN looks like a flood. Neither touches a speaker's limit.

**Role.** Control.
