# A relay that came back on an empty folder spoke for its lost log

**Found by** an independent test of the core.

**How it showed.** After 40 s without stores, the mixers and relays restarted: the standby on an empty folder, and the primary 12 s after the rest. The feeds waited 4 s, and then skipped the whole outage. The tracks got it.

**Cause.** A feed that is far behind waits only 4 s for a silent relay if the room's other relay has delivered all that it has, since both keep everything. The mixer took that word from the standby's next process, whatever had become of its disk.

**Fix.** A relay's record names its first run on its present folder. A source from before that is no witness, so the feed waits up to a minute.
To distrust every restarted relay needs no field. But after a power cut, a relay that stayed down would then hold its rooms for that minute, for the 2 s that it may have.

**Cost.** If one relay is emptied and the other never returns, a feed that is far behind now waits a minute, unless the operator removes that relay.

**Test.** `TestAStandbyThatIsBackOnAnEmptyFolderDoesNotEndTheWaitForThePrimary` and `TestARelaysRecordNamesItsFirstRunOnItsFolder`.

## An old copy of the folder

An independent test of the fix restarted the standby on a copy of its folder from before the outage, and the feed skipped 40 s in both of two runs. Nothing recorded when a run was last alive, so that copy looked like the folder of a relay that died then.

We built the distrust of every restarted relay, and the test passed with it. We left it out. After any power cut of over 30 s, a relay that stayed down would hold its rooms' feeds for a minute. That is an ordinary fault, while a relay on a snapshot is an operator's slip, and the tracks keep that speech.

**Fix.** A relay renews its high-water mark in the ledger each second, and saves the mark in its folder. That write now also records the revision that the folder had saved by then, under `folders/NAME`.
A process whose folder has an earlier revision registers as on an empty folder. A crash between the write and the save leaves the folder at the recorded revision, so no margin of time is needed.

Comparing the folder with the mark itself was the first plan, and does not work: all relays share one mark. A field in the node's record would wake every mirror each second.

**Cost.** One key for each relay, which goes when the node is removed, and one small put in a write that was made anyway. A relay whose disk had stopped taking writes also counts as emptied, which is right.
A copy from within an outage of the ledger stays [a limit](../../docs/limits.md#a-relays-folder-from-within-an-outage-of-the-ledger-can-have-a-feed-skip-the-rest-of-it).

**Tests.** `TestAnOldCopyOfARelaysFolderCountsAsANewFolder`, and `TestARelayKnowsAnOldCopyOfItsFolder` on real processes. The mixer's test that is expected to fail gives the mixer the record of a sound folder, so it now stands for that limit alone.

**Role.** Ledger.
