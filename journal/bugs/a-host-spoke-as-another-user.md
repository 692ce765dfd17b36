# A host went on air as another user, and a guest took the host's name

**Found by** independent tests of the API and of the specifications.

**How it showed.** A host who was refused a user's token got their stream key, and was seated and recorded as them. A guest renamed themselves to the name under which the host had joined.

**Cause.** Only the route for tokens asked whose the speaker was. Names were compared with those in tokens, and not with those in seats.

**Fix.** Both routes call `checkSpeaksFor`. A chosen name is compared with the seats of the host and of users, after case folding and NFKD.
That check is in `Decide`, and no longer in `Apply`: clients replay events with `Apply`, and must accept what an older control node has allowed.

**Cost.** A host needs the operator for another user's stream key. A guest cannot share the name of a host who has no user. No format changes, so a key that was made before the fix works until it expires.
Distinct letters that look alike, as in Latin and Cyrillic, were [caught later](a-former-host-kept-their-powers.md).

**Test.** `TestAHostCannotMakeTheStreamKeyOfAnotherUsersSpeaker` and `TestNobodyTakesTheNameUnderWhichTheHostOrAUserIsSeated` in control.

**Role.** Control.
