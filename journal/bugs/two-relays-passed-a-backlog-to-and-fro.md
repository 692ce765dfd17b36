# Two relays passed a backlog to and fro without end

**Found by** a trace of [runs whose only mixer was dead and then starved](the-lab-gave-up-on-growing-feeds.md).

**How it showed.** With the mixer's death at 0.5 s, turns of 2 or 4 ms and 55 s of starving, two runs to a core broke `kept` in 6 of 8. In two, no feed grew for 50 s. In the other four, one room lacked its last 3 to 13 s.
That room alone stayed behind for 15 to 40 s after the starving had ended. Its replay of 8 s took 2 to 4 s to arrive, and was over 256 MB, for a log of about 4 MB. The mixer dropped it and subscribed anew every 8 parts.

**Cause.** A relay fetches what the room's other relay has stored, when it is new to the room or their link has had a break. After a restart of both, or a cut between them, each fetches from the other.
The replay took in blocks that were stored after it began, so it sent back what had just been fetched. With more than two steps of 1 MB to send, neither ever ended, and both stores grew by 5 MB/s for each such room.
The copies filled the trunk that all of a mixer's rooms share, and the uploads by which a relay hands media in. The small runs may only have been late. With many rooms the copies would fill a relay's memory and disk, which then drops unsaved media.

We had suspected trunks that time out on a starved mixer, and a relay's word that the feed may skip. No trunk was lost, and no feed skipped early.

**Fix.** A block remembers the source from which it was fetched, and is not sent back there.
To send only the blocks that were stored when the replay began would also end the exchange, but the relay that asks second would still get its own log back.
A restarted relay also takes no copy of what its earlier process logged, unless its disk has lost something. Each restart of both would otherwise double the backlog.
The mixer also counted duplicates against its 256 MB until the next part, and now drops them first. By calculation, nine speakers at 5 Mbit/s would otherwise still overflow it after a restart of both relays.

**Result.** 8 runs of 8 held `kept`, one to a core beside other tests. Each was read to its end within 9 s of the starving's end, and no mixer subscribed anew.
Eight more ran two to a core, as at first. All held `kept`, and the lab gave up on no feed. Each still failed on limits of time, on such cores. The storm was not run again.

**Cost.** Eight bytes for each block in memory.

**Test.** `TestCopiesOfAReplayDoNotOverflowAKeeper`, `TestARestartedRelayKeepsNoSecondCopyOfItsOwnLog` and `TestTwoRelaysThatFetchEachOthersBacklogGetItOnce`. Without the fix, logs of 16 MB together grew to 58 MB each in 10 s.

## A copy for each restart

An independent test restarted a room's two relays in turn, 6 s apart, with no mixer. Before a relay knew its own log, it had 21 MB for 6 MB of speech after three restarts. Now the two have 13 and 21 MB for about 9 MB after six.

**Fix** (`internal/relay/packetlog/refetched.go`). The store's writer drops a fetched block if it reads every packet of it back from what an earlier process left. A mark of how far the copy is whole would have needed a new format, and would not notice damage.

**Cost.** The backlog still crosses the network, and the writer reads as much from the disk. A block of up to 1 MB that has one new packet is kept whole, once.

**Test.** `TestARestartedRelayKeepsNoSecondCopyOfTheOthersLog` and `TestARestartedRelayFetchesWhatItsCopyOfTheOthersLogLacks`. `TestTwoRelaysThatFetchEachOthersBacklogGetItOnce` demanded two copies, and now demands one.

**Role.** Relay.
