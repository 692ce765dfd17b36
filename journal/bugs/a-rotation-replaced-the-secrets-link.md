# A rotation replaced the secret's link

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** A rotation through a symbolic link left the file itself on the old secret, and the new file was the caller's alone, so a node under another user could not read it.

**Cause.** A new file was renamed over the path as it was given.

**Fix.** The link is followed, and the new file gets the old one's owner and mode.

**Cost.** A caller who may not give the file that owner gets an error.

**Test.** `TestARotationKeepsTheSecretsLinkAndMode`.

**Role.** Operation.
