# The Go client took a proxy's refusal for the service's

**Found by** a tester of the clients and the runbooks, by reading.

**How it showed.** A proxy's 404, 408 or 429 ended a change as `bad_request`, which says that nothing was changed. That try, or one at another node, may have been applied.

**Cause.** Only a foreign 5xx counted as `unavailable`.

**Fix.** Every answer that is not one of our refusals does, as in the browser's client. The next node is asked under the same key.

**Cost.** A URL that is no control node's is reported when the request's time is up, and not at once.

**Test.** `TestAProxysRefusalLeavesTheOutcomeUnknown` in `internal/wire/api`.

**Role.** Clients.
