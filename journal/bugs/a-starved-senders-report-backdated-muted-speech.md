# A starved sender's report backdated muted speech

**Found by** the audit's drill `freeze`, on a machine that starved every process for up to 0.8 s.

**How it showed.** A track had nine frames from just after a mute, dated 0.79 s too early. The run's record does not show the cause. The one below was found by reading, and leaks in the same way in virtual time.

**Cause.** pion ties its clock to its timestamps by the last packet that it has sent. After a report that it wrote while 0.8 s behind, its prompt packets seem 0.8 s later on its clock than they are.
A relay that dated a backlog by the other relay's packets believed the newest of those, and so took all of the backlog for 0.8 s older.

**A first fix** takes the quickest packet under each report, and the latest of those ties, once it has had packets for 1.25 s. A straggler has no time on the sender's clock if its own bounds contradict its report.

The random shows then found one more leak, in one of 1,500, from a browser that changed relay three times in one stall. Its audio's timestamps, which had stood still, ended by chance where the other relay's packets began. That rule no longer holds if any track goes on past that point.

**Cost.** A backlog whose sender has hung up on its relay is dated up to 1.25 s later. A sender that writes such reports less often than that could still mislead.

**Test.** `TestAStarvedSendersReportToTheOtherRelayBackdatesNoMutedSpeech`, and show 621 of `TestNoRandomShowLetsOutWhatWasCapturedOffAir`.

## When no true report follows

That fix relies on a second report within 1.25 s. With none, as when it is lost or a sender reports less often, 0.4 s of a mute still leaked in virtual time.
So the other relay's packets are now the last resort (`bestTie`):

- They never date a report earlier than the bounds that its own connection has proved.
- Once a fresh report has come on that connection, its arrival is the tie. That needs no timestamps. The relay waits 1.75 s for one.

Ignoring every packet from before the report was tried, and lost two thirds of a backlog that an existing test demands. Seven tries with the lagging report before the visit, as a kick would need, leaked nothing even without either fix.

**Cost.** Such a backlog is saved up to 0.75 s later. A straggler takes 8 more bytes. Other packets meet no new code, so nothing was timed.

**Test.** `TestALaggingSendersReportToTheOtherRelayBackdatesNoMutedSpeech`.

## The cause is removed

A connection without bounds that fell silent for good had neither kind of evidence, and still leaked. But only a report's RTP timestamp is wrong in a lag. Its wall clock is not.
So each relay now tells the other when its last report arrived, and what time that gave. Packets give no upper bound any more, and the rules of the first fix are gone.
Such a tie dates only reports that were written before it, since a clock may stand still afterwards.

**Cost.** The backlog waits for one report at the other relay. The test's third case is no longer expected to fail.

**Role.** Relay.
