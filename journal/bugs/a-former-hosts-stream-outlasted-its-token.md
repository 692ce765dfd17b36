# A former host's stream outlasted its token

**Found by** an independent test of the changes to powers.

**How it showed.** A host renewed a guest's token, opened signaling with it, lost the role and was banned. The stream still told the private room's metadata and users 30 s later.

**Cause.** The token's maker was checked only as a request began.

**Fix.** A stream applies the same check before it tells any news.

**Cost.** One comparison for each change.

**Test.** `TestAStreamEndsWithTheRoleOfTheHostWhoMadeItsToken`.

**Role.** Control.
