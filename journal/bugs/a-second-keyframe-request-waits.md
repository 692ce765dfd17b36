# A second keyframe request waits 1.55 s (open)

**Found by** a review of [tests that were made easier](tests-that-were-made-easier.md).

**How it shows.** After a swap of relays, the new primary's second request takes 1.7 s. It once took under 1 s. A sender that offers no FIR, and loses the first, is seen that much later.

**Cause.** Two relays must keep to three requests in 3 s between them.

**Why no relay can mend it alone.** A primary sometimes has to ask twice in under 2 s, or unmutes would show late. Let the relays swap just after such a pair. The new primary sees exactly what it would have seen
with no pair, so if it ever asks twice within 1 s, it does so then, and that makes four in 3 s. [The journal](../keyframe-requests.md#why-a-second-request-after-a-swap-takes-17-s-and-cannot-take-1) has the whole argument.

**Attempts.** A primary that may always repeat broke the limit in 172 seeds of 500. Relays that tell each other of their requests (7097231) kept it, but a relay that is dead or cut off tells nothing, and most swaps are for that.
A FIR's three copies took its place, and make good a lost request within 1 s.

**Test.** `TestAfterASwapASecondRequestTakesUnderASecond` in internal/relay, expected to fail.

**Role.** Relay.
