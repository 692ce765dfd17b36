# The studio came back with a token that had been replaced

**Found by** a tester of the clients.

**How it showed.** A guest stayed on air through a rotation of the secret, left after `drop`, and pressed "Take a seat again". The link was refused.
A reload did the same, and so did either once the link's token had expired.

**Cause.** The token that signaling gave stayed inside `Control`. The studio makes a new one for each seat, from its link.

**Fix.** `Control.onrenew` tells the page of each new token, and the studio puts it in its link, as it does a host's first token.

**Cost.** None. A copy of the link that was made before the renewal still ends with its token.

**Test.** `TestTheStudioComesBackWithItsRenewedToken` in e2e.

**Role.** Clients.
