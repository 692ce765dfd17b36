# A WHIP session's Location refused its own parameter

**Found by** an independent test of the core.

**How it showed.** Every PATCH and GET at a session's `Location` got 400, where the manual and RFC 9725 say 204, or 422 for an ICE restart.

**Cause.** Routes refuse parameters that they do not declare, and only DELETE declared `session`. The tests had used the bare endpoint.

**Fix.** The three routes share one type for that URL. No other answer has a `Location`.

**Cost.** None.

**Test.** `TestASessionsLocationTakesCandidatesAndChecks`.

**Role.** Control.
