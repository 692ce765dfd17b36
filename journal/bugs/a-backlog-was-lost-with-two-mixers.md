# A backlog was lost when both mixers that held it were away

**Found by** a tester of the feed.

**How it showed.** Two stores were paused for 18 s. After 10 s the room's mixer and the holder of its copies were killed. A third mixer took the room, and the recording skipped most of those 10 s.

**Cause.** The backlog had two copies, both on nodes of one role, which a bad build, a hostile room or one careless restart takes together.

**Fix.** Every batch of the spool also goes to one edge, in another zone if there is one, and a successor asks the edges too. An edge has little to do in either kind of outage, and every cell has one.
The stores may be what is down, the control nodes' disks belong to the ledger, and a relay's link to its speakers. A cell with one mixer now has a second copy, too.

**What is left.** All three holders may be away when the room is claimed. No number of copies removes that case, and nor do three other designs:

- *Save the backlog when it returns.* Numbers are contiguous, and a part's number gives its time. Once the successor has announced the next number, the backlog has no place in the feed.
- *Wait until the holders return or are removed.* The successor does not know where the backlog ends, so it cannot number what it would mix meanwhile, and it keeps only 40 s of packets. Past that, each second of waiting loses
  a second of new speech for certain, for an old one that may never come back. It could instead mix ahead under the numbers that the clock implies, and fill the gap later from the copies or with silence.
  That is possible, and we have not built it: nothing durable says that a backlog exists, so any late takeover with two mixers down would hold its feed until an operator came.
- *Have the relays keep it too.* They archive what is not yet safe, and a part counts as safe once it is in two spools. If only a commit made it so, their memory would be a fourth copy of the last 20 s to minutes.
  That is the next thing to try. It would fill every relay's archive in every outage, at the expense of the rooms whose mixer has died, so the archive must first learn which to drop.

A successor that has adopted a backlog's descriptions knows both things. It [does wait](only-40-s-of-an-outage-were-recorded.md) for the bytes, without limit, and records on.

**Cost.** In an outage a mixer sends its feeds twice where it sent them once, and the edges write them to their folders. A takeover of a feed that is over 2 s behind waits up to 250 ms for an edge that does not answer. Speed was not measured.

**Test.** `TestABacklogOutlivesBothMixersThatHoldIt` in `e2e`, and `TestAnEdgeHasTheCopiesOfTwoMixersThatAreAway` in the spool. `TestABacklogOutlivesAllThreeNodesThatHoldIt` shows what is left.
