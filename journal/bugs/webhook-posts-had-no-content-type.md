# Webhook posts had no Content-Type

**Found by** an independent test with other servers' common complaints.

**How it showed.** A receiver that reads only JSON accepted none of 7 posts. With Express's `express.raw({type: "application/json"})` the body was empty, so every check of a signature failed.

**Cause.** Nothing set the header, and our own receivers never looked at it.

**Fix.** Posts are `application/json`. In the same reading of HTTP, the API took the scheme `Bearer` only in that spelling, and now takes it in any case, as RFC 9110 says.
Our first form of that took a header with the scheme alone for a token, and so ignored `access_token`. A whole run of CI found it.

**Cost.** None.

**Tests.** `TestTheWebhookHearsEveryEventInOrderThroughFailures` and `TestTheBearerSchemeIsReadInAnyCase`.

**Role.** Control.
