# A user within the limits got no viewer's token

**Found by** an independent test of the API.

**How it showed.** `viewer-tokens` answered 413 for 1,000 bytes of metadata that JSON had escaped.

**Cause.** The route takes a user, but had the 4 KB limit of the bodies that do not.

**Fix.** It has the limit of the other routes that take a user.

**Cost.** The route reads up to 44 KB from a host or the operator.

**Test.** `TestAViewersTokenIsGivenToTheLargestUser` in control.

**Role.** Control.
