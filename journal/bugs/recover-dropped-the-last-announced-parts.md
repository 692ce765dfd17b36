# `kiteline recover` dropped announced parts whose bytes were on the stores

**Found by** a tester of the stores, and the audit.

**How it showed.** The control disks were lost and the mixer died. Six segments were announced and on the stores, and five were recovered. After the commit of a backlog,
all of it could go. The test of that case printed its loss, and could not fail.

**Cause.** A pack carried only the head from before its own parts, and the recovery then cut back to a whole segment.

**Fix.** Each pack also carries the head that its commit will ask for. A recovery takes the last such proposal of the last epoch whose parts can be read, and keeps half a segment.

That commit may never have happened, so a proposal must not bring back a kicked speaker. The promise is that they are in no part that *starts* after the kick. A part that has been committed or
cleared ended before every exit that its seats lack, so the next one starts before them, and no clock is needed to know it. In a steady feed that is the only part in a pack. For any other part the write first reads the
room's last exit, and leaves the proposal out if that refutes it. A mixer takes back the proposal of a refused part in its next pack. If the ledger is lost before that, the recording may end with
one part, of half a second, that began before a kick and was never announced.

We first held such parts back until a seat check had cleared them. That broke the limit of `TestASlowLedgerGetsFewerCommitsAndKeepsUp`. Counting the read as time to save then had the simulation mark healthy mixers degraded, so it is not counted.

**Cost.** Format: a new kind of entry, as large as a checkpoint. A room's first pack under a mixer, and a pack with several new parts of one room, wait for a read of the ledger. So a ledger that is slower than a part
takes two calls for each commit where it took one. With 60 rooms and one control node starved of 92% of its core, announcements were at most 2.1 and 2.8 s apart in two runs, and 1.6 s in one run before. Starved of 95%, it was 7.5 s
where it had been 4.4. Letting each commit clear the parts for the next, in place of the read, was worse: 3.5 and 5.4 s at 92%.

**Test.** `TestEveryAnnouncedPartIsRecoveredWheneverTheLedgerIsLost`, which replaces the test that could not fail, `TestNoPartThatStartsAfterAKickIsRecovered` and `TestTheProposalOfTheLastMixerIsRecovered` in `internal/recording/recovery`.
`TestARecoveryKeepsTheLastSegmentAndTheNewestRoom` in `e2e`. Two older tests there allowed a loss of two segments, and no segment beyond those announced. They now allow no loss, and read the recording to
check that the guest is in no part that starts after the kick.

**Role.** Store.
