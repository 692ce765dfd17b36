# A sender that lagged just after a move lost speech then, and at each unmute

**Found by** an independent test with a pion sender.

**How it showed.** The sender lost 0.4 s on the standby, and its first word after an unmute. In virtual time, one whose timestamps stand still for 0.4 s between a move and its next report does both. All its later speech was dated 393 ms early.

**Causes.**

1. `pair` took late frames for a slip only if two reports differed. A track's first report has no other, so a slip just before it passed for a queue for good.
2. After a return to a relay, audio is held until a report shows the silence to be no queue. If the timestamps slipped again first, no later packet could date it.

**Fix.** A report that is as late as the frames shows a slip. And a held packet remembers its date by the frames alone (`presume`).
Once the report has come, a packet that lies before a further slip goes on air if both that date and the later packet's allow it. So a queue that the report shows still keeps it out.

**Cost.** A map entry for each held packet of audio, and one comparison for each round trip. Packets that go on air at once meet no new work, so nothing was timed.

**Test.** `TestASenderThatStumblesAfterAMoveLosesNothingThenOrAtAnUnmute`, and the client's case of `TestTheFirstWordsAfterAPauseThatSpansAnUnmuteAreSaved`.

**Role.** Relay.
