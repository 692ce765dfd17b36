# An ask that was repeated from another address happened twice

**Found by** ourselves. The manual had it as a caveat.

**How it showed.** The same key and secret, from two addresses, made two askers. A phone that leaves its Wi-Fi would do that.

**Cause.** A viewer with the shared token is known by their address, and both their budget and their answers were filed under it.

**Fix.** Only the budget is. The answer is filed under the key and the secret, which already told neighbours apart. That begins once the cell's upgrade is finished, since an older node would look in the other place.
An independent test then had an ask happen twice across that moment, so the old place is read too.

**Cost.** Eight more keys are read for an anonymous ask. That was not timed.

**Test.** `TestAnAskThatIsRepeatedFromAnotherAddressHappensOnce`.

**Role.** Control.
