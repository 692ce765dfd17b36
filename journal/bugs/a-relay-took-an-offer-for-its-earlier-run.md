# A restarted relay took an offer that was meant for its earlier run

**Found by** tracing one failure of `TestTheLatestClientOfASpeakerIsFirstAtARelayThatKnowsNeither` on overloaded cores.

**How it showed.** With five copies on each core and two added log lines, that test failed 7 times of 45: the replaced client got in before [its 5 s](a-replaced-encoder-came-back.md#when-no-relay-survives) were over.

**Cause.** Our guess was that a control node with an old placement had passed the offer on. It sees no new relay, so it gives no head start, and the new process has the old one's address.
That happened in five of the seven, but each time to the later client's offer, which the test sends first. In all seven the ledger had taken over 300 ms, which is [a known issue](../whose-seat.md).

**Fix.** An offer names the run that it is for, and another run refuses it as it does one for a room that it lacks. Control now logs a read that failed.

**Not chosen.** Refusing an offer when the read fails would hold every speaker of a large failover for up to 5 s, just when the ledger is slowest.

**Cost.** Such an offer is made again. The field is optional, and an older relay ignores it.

**Test.** `TestARestartedRelayRefusesAnOfferForItsEarlierRun` in internal/relay. The end-to-end test reports the known issue only if control has logged such a read, and otherwise fails as before.

**Role.** Relay.
