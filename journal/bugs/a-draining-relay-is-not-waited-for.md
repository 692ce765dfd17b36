# A feed that is far behind does not wait for a relay that drains

**Found by** a third tester of the feed, in [the fix for a dropped archive](an-archive-was-dropped-or-skipped.md).

**How it showed.** The only relay was drained while the cell had no mixer. A mixer came back after 9 s, and could not reach the relay for 16 s more. The recording lacked all 25 s. Without the drain it was whole.

**Cause.** The mixer waited without limit only for a relay that was `up` or `degraded`. Control also hears one that is `draining`.

**Fix.** It counts every relay that is not `down`.

**Cost.** Such a feed holds for as long as the cut lasts, as it does for any other relay.

The drain waits for the feed in turn. So under a lasting cut between the two, with no other relay, the operator must mend the cut or stop the relay.

**Test.** `TestAFeedThatIsFarBehindWaitsForARelayThatDrains` in e2e.

**Role.** Mixer.
