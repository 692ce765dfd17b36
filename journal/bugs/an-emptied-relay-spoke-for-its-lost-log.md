# A relay that came back on an empty folder spoke for its lost log

**Found by** an independent test of the core.

**How it showed.** After 40 s without stores, the mixers and relays restarted: the standby on an empty folder, and the primary 12 s after the rest. The feeds waited 4 s, and then skipped the whole outage. The tracks got it.

**Cause.** A feed that is far behind waits only 4 s for a silent relay if the room's other relay has delivered all that it has, since both keep everything. The mixer took that word from the standby's next process, whatever had become of its disk.

**Fix.** A relay's record names its first run on its present folder. A source from before that is no witness, so the feed waits up to a minute.
To distrust every restarted relay needs no field. But after a power cut, a relay that stayed down would then hold its rooms for that minute, for the 2 s that it may have.

**Cost.** If one relay is emptied and the other never returns, a feed that is far behind now waits a minute, unless the operator removes that relay.

**Test.** `TestAStandbyThatIsBackOnAnEmptyFolderDoesNotEndTheWaitForThePrimary` and `TestARelaysRecordNamesItsFirstRunOnItsFolder`.

## Still open

An independent test of the fix restarted the standby on a copy of its folder from before the outage, and the feed skipped 40 s in both of two runs. Nothing records when a run was last alive, so that copy looks like the folder of a relay that died then.
Only the distrust of every restarted relay would cover it, at the cost above. `TestAStandbyThatIsBackOnAnOldFolderDoesNotEndTheWaitForThePrimary` is expected to fail.

We built that distrust, and the test passed with it. We left it out. After any power cut of over 30 s, a relay that stayed down would hold its rooms' feeds for a minute. That is an ordinary fault, while a relay on a snapshot is an operator's slip, and the tracks keep that speech.
