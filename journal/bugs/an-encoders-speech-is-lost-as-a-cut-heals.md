# An encoder's speech was lost as its relay's cut healed

**Found by** an independent test of the on-air gate, which checked what speakers sent against the feeds, the tracks and the quarantine.

**How it showed.** Six rooms had a WHIP encoder each, and three relays were cut off from the other nodes in turn, six times for 6.4 s. The encoders went on sending. Nobody was muted, and nothing died. After some cuts, 60 to 180 ms of speech that had reached the relay within 0.7 s of the heal were in no feed, track or quarantine. In a room with `whole_tracks`, such speech could be in the feed and missing from the track. The rest of each cut was saved. Two runs had 8 such gaps, and a run with no cut had none. The build 8443550d has the bug too.

**Cause.** Two rules disagreed on whether a source can have packets from before it was appointed. This is how it went:

1. The relay loses the room in the cut. An encoder cannot move, so control assigns the room back after the heal, and the relay becomes a new source.
2. The encoder's stream goes on. `History.SetSource` moves its unsaved records to the new source, but their checkpoints keep their arrival times, which are from before the appointment.
3. The other relay takes a new source to have nothing from before its appointment. So `roomState.reassign` counts all time up to `peerFrom` as copied, and the mixer takes that for the new source's watermark.
4. The mixer's trunk to the returning relay needs some hundreds of milliseconds more to reconnect. Meanwhile the mixer commits a part, in which the new source's offset is the time of the appointment.
5. The relay hears of that offset, and `History.pass` marks every moved record as saved. A replay sends such records only as context, which the mixer may mix but does not save. The relay's store does not owe them either.

Nearly all of the cut's speech survives this. It was overdue, so the relay's store already has it under the old source, whose offset has not moved, and the relay hands it in. But an overdue log goes to the store only every 200 ms. The records since the last such spill never get there under the old source, and they are the loss. The bound of 250 ms is that period and one tick of the log.

## The evidence

A build that only added log lines ran the same case. This is one room, in seconds after the appointment:

| Time | Node | Event |
|---|---|---|
| 0.008 | the returning relay | Source 16 becomes 97. Of 110 unsaved checkpoints, 2 are not in the store. They cover 6 packets. |
| 0.010 | the other relay | It counts source 97 as copied up to 0.000. |
| 0.310 | the other relay | The mixer subscribes to its copies. |
| 0.508 | the returning relay | The mixer subscribes, with the offset 0.000 for source 97. That offset passes all 110 checkpoints. |

The checker found exactly 6 packets missing in that room, from those times. The run had six gaps, of 3, 9, 9, 6, 9 and 3 packets. Each matches the unstored checkpoints of one change of source in its length, and within 20 ms in its time.

Four more changes of source had unstored checkpoints and lost nothing. In two of them, the other relay subscribed to the returning one, from before the unstored packets, no later than the offset came. It probably passed its copies on to the mixer. We did not look into the other two.

## Wrong guesses

- We first suspected the mixer's verdicts, whose evidence names the source. But nobody was muted, and a doubt would have led to the quarantine. The gaps' lengths, all under 200 ms, pointed to the spill.
- We expected one flush to be the whole fix. It left one packet: see below.
- The trial's flush looked complete, and left the restart and the other relay's copy with the same mistake.
- We feared that a restart would pass over the old source's packets in the tail, because the new source's blocks have them as context. But a room's blocks reach the disk in order, so the old source's are there first.

## The fix

**A record belongs to one source for good.** `Log.Move` replaces `History.SetSource`. It gives the store the unsaved records under the old source, and the history keeps them only as context. So the relay hands them in, and no mixer is asked to save them too.

**No record of a new source counts as having arrived before its appointment.** `Origin.Appointed` is the floor for a checkpoint, for the tail and for the other relay's copy. It comes from the source's `From` in the ledger, since the relay's clock may be behind control's. It is 5 ms later than that, because both relays convert the time between two clocks while one is being slewed.

The same mistake was in three more places. We found them by reading, and none has been seen on real processes.

| where | what it could lose | now |
|---|---|---|
| A restart within 10 s of the change. It rebuilt one history from the tail, and moved that to the new source. | The old source's packets that only the tail had. That was one frame in the test. | It goes through `Log.Move`. |
| The other relay's copy moved in the same way. | The second copy of the old source's last packets. | It goes through `Log.Move`. |
| A stream that had ended within 50 ms of the change never got its last checkpoint, since `Log.Tick` makes those only for the present source. | Its last packets, such as a batch of late or quarantined ones. | `Log.MarkOwn` makes them first. This has no test of its own. |

## The options

A first trial had two parts. Part 1 called `Log.Flush` before the streams moved. Part 2 let no later record count as having arrived before the relay heard of the change.

| build | packets lost in each run of the real programs | worst loss in virtual time |
|---|---|---|
| unchanged, or with log lines only | 34, 39 | 180 ms |
| part 1 | 0, 1, 0, 0 | 0 |
| parts 1 and 2 | 0, 0 | 0 |

The one packet reached the relay within a few milliseconds of the appointment. A loop reads its mailbox before its socket, and dates a datagram by the kernel's time of arrival. So that packet probably joined the new source with an arrival that its first offset passed. The final fix has not been through those runs of the real programs.

| weighed | why not |
|---|---|
| The trial as it was | A flush writes every source's unsaved packets at once. The moved records also stayed unsaved under the new source, so a mixer that was back before its first commit saved the whole cut, which the relay then handed in as well. That was 317 frames in the test, with the old code. |
| End the streams, and open new ones under the new source | An encoder gives no keyframe on request, so the new stream's first seconds would lack their context. |
| New arrival times for all moved checkpoints | The mixer would be replayed the whole cut, which the relay also hands in. |
| The other relay does not vouch for the time before an appointment | Feeds could wait for every new standby. |

**Cost.** A failover changes no relay's source, so it pays nothing. A relay that gets a room back shares the pages of at most 1.6 s with its store, which [leaves their write to the tail](../late-commits.md). If the new source is overdue too, the store writes the room's blocks, as it did before. A history has 8 bytes more.

Two cases can still store a packet twice, and a track then has it once. A mixer that reads the relay throughout may mix the last 50 ms, which the relay hands in too. And if the new source's offset never passes the change, its context is handed in as well.

**Tests.** `internal/relay/reassigned_test.go` runs two relays and their stores in virtual time, and plays the mixer's part. It demands that each frame of speech is saved exactly once: after cuts of five lengths, with a clock that is behind, with a mixer that is back at once, after a restart, and from the other relay's copy.

**Role.** Relay.
