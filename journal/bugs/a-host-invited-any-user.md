# A host could invite any user, and be seated as them

**Found by** an independent test of the changes to powers. The manual had it as a caveat.

**How it showed.** A host invited `{"id": "star", "name": "The Star"}`, kept the token and joined with it. The seats, the webhook and the track all named that user. A token from `tokens`, with an ask and an `accept`, did the same.

**Cause.** The table of powers guarded the speakers that a user already was, and not the making of a new one.

**Fix.** Naming a user is an act in the table, and takes the operator. A host may name their own id and name, for a second device. The name counts, since one that comes with a token is not compared with others' names.
The check goes by the caller's token and not by the room, so a key has one answer with no record.

| option | why not |
|---|---|
| Mark such a user as vouched for by the host | That was the state before: the event had `operator`. Whoever does not look at the mark is deceived, and bans and tracks go by the id. |
| Drop the user, and invite someone anonymous | Input would be ignored, and a ban of that user would miss the guest. |
| Refuse only users whom the room knows | The one worth posing as is absent. |
| Refuse a user in `viewer-tokens` too | Nothing shows that user or acts for them. Such a token can do less than one with no user, which a host can make. |

**Cost.** A backend that names users with the host's token must use the operator's, with which it opened the room. The lab and the audit did so, and were changed. No media path changes.

**Test.** `TestAHostGetsNoInvitationOrAudienceTokenInAnotherUsersName` in control.

**A regression,** found by reading and reproduced in a unit test. A node of 0.6.0 makes such an invitation, so during an upgrade one key could get 201 and 403, in either order. An invitation's refusal is now recorded under its key like any other,
which costs the host one answer of their budget: `TestAHostsInvitationOfAnotherUserHasOneAnswerAtOldAndNewNodes`.

**Role.** Control.
