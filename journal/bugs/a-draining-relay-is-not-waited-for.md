# A feed that is far behind does not wait for a relay that drains

**Found by** a third tester of the feed, in [the fix for a dropped archive](an-archive-was-dropped-or-skipped.md).

**How it showed.** The only relay was drained while the cell had no mixer. A mixer came back after 9 s, and could not reach the relay for 16 s more. The recording lacked all 25 s. Without the drain it was whole.

**Cause.** The mixer waits without limit only for a relay that is `up` or `degraded`. Control also hears one that is `draining`.

**Fix.** None yet: it is a [known issue](../../docs/known-issues.md#a-feed-that-is-far-behind-waits-only-10-s-for-a-relay-that-drains). `followRelays` should count every relay that is not `down`.

**Test.** `TestAFeedThatIsFarBehindWaitsForARelayThatDrains` in e2e, which is expected to fail.
