# A backlog was lost when both mixers that held it were away

**Found by** a tester of the feed.

**How it showed.** Two stores were paused for 18 s. After 10 s the room's mixer and the holder of its copies were killed. A third mixer took the room, and the recording skipped most of those 10 s.

**Cause.** The backlog had two copies, both on nodes of one role, which a bad build, a hostile room or one careless restart takes together.

**Fix.** Every batch of the spool also goes to one edge, in another zone if there is one, and a successor asks the edges too. An edge has little to do in either kind of outage, and every cell has one.
The stores may be what is down, the control nodes' disks belong to the ledger, and a relay's link to its speakers. A cell with one mixer now has a second copy, too.

**With all three holders away** when the room was claimed, the backlog was still lost. The relays had dropped its packets, as a part counted as safe once it was in two spools.
Now only a commit makes it safe, so the successor mixes it again from the relays' archive. That [goes to disk](an-archive-died-with-its-relay.md) before it outgrows their memory. A jump that awaited its commit used to move the safe time too, and no longer does.

Two other designs fail:

- *Save the backlog when it returns.* Numbers are contiguous, and a part's number gives its time. Once the successor has announced the next number, the backlog has no place in the feed.
- *Wait until the holders return or are removed.* The successor does not know where the backlog ends, so it cannot number what it would mix meanwhile, and it keeps only 40 s of packets. Past that, each second of waiting loses
  a second of new speech for certain, for an old one that may never come back. It could instead mix ahead under the numbers that the clock implies, and fill the gap later from the copies or with silence.
  That is possible, and we have not built it: nothing durable says that a backlog exists, so any late takeover with two mixers down would hold its feed until an operator came.

A successor that has adopted a backlog's descriptions knows both things. It [does wait](only-40-s-of-an-outage-were-recorded.md) for the bytes, without limit, and records on.

**Cost.** In an outage a mixer sends its feeds twice where it sent them once, and the edges write them to their folders. A takeover of a feed that is over 2 s behind waits up to 250 ms for an edge that does not answer. Every relay archives all of its rooms in an outage of the stores, as it did in one of control. Speed was not measured.

**Test.** `TestABacklogOutlivesBothMixersThatHoldIt` in `e2e`, and `TestAnEdgeHasTheCopiesOfTwoMixersThatAreAway` in the spool. `TestABacklogOutlivesAllThreeNodesThatHoldIt` in `e2e`, and `TestOnlyACommitMakesPacketsSafe` in the mixer.

**Role.** Mixer.
