# A refused opening's key answered for other terms

**Found by** a tester of control, by reading.

**How it showed.** An opening was refused. The same key with another body got the old refusal, where `key_reused` is promised.

**Cause.** The refusal was kept without what had been asked.

**Fix.** It is kept with a hash of the terms.

**Cost.** None.

**Test.** `TestARefusedOpeningsKeyDoesNotAnswerForOtherTerms`.

**Role.** Control.
