# A guest locked the host out by taking their name

**Found by** an independent test of the core.

**How it showed.** A host who had chosen the name Ada left their seat. A guest with a user took that name, and the host's return was refused. `Ada` with an empty Braille pattern after it was accepted even while the host was seated.

**Cause.** A chosen name was known only while it was in a seat. Unicode counts a few blank characters as symbols, and not as ignorable.

**Fix.** The room's record keeps the host's last chosen name until a hand-over. Nobody else may choose it, and the host may always come back under it. Exempting the host from the check would be shorter, but would let a guest pass for an absent host, and the host for any user. Four blanks are ignored like spaces.

**Cost.** One more name in a room's record.

**Test.** `TestTheHostsChosenNameStaysTheirsWhileTheyAreAway` in control.

**Role.** Control.
