# After a hand-over, a guest could not mute themselves

**Found by** a lead of an independent test of the changes to powers.

**How it showed.** A guest who had joined with a token that the host renewed got 401 for `mute` and `leave` after a hand-over, while their media went on.

**Cause.** [Such a token ends with its maker's role](a-former-host-kept-their-powers.md), on every route.

**Fix.** The room notes the maker of the token that took each seat. For that seat the token can still `mute`, `leave`, and turn devices off. A client that joins with another token ends this.
Allowing it for any seat of that speaker would have let a former host silence their successor for a day. The check moved into the batcher, so a repeat also gets its first answer.

**Cost.** One optional field. Such a change takes one read fewer.

**Test.** `TestAFormerHostsTokenOnlyTakesTheSeatThatItTookOffTheAir`.

**Role.** Control.
