# An encoder's speech is lost as its relay's cut heals

This bug is open. Its cause is known, and a fix has been tried but is not merged.

**Found by** an independent test of the on-air gate, which checked what speakers sent against the feeds, the tracks and the quarantine.

**How it showed.** Six rooms had a WHIP encoder each, and three relays were cut off from the other nodes in turn, six times for 6.4 s. The encoders went on sending. Nobody was muted, and nothing died. After some cuts, 60 to 180 ms of speech that had reached the relay within 0.7 s of the heal were in no feed, track or quarantine. In a room with `whole_tracks`, such speech could be in the feed and missing from the track. The rest of each cut was saved. Two runs had 8 such gaps, and a run with no cut had none. The build 8443550d has the bug too.

**Cause.** Two rules disagree on whether a source can have packets from before it was appointed.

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

## The fix that we would make

It has two parts, both in `roomState.update`, for when the relay's source changes.

1. Call `s.log.Flush` before the streams move, so that the store has every unsaved record under the old source.
2. Let no later record count as having arrived before the new source's appointment. The trial noted the time of the change, and `roomState.moment` took the later of that and the loop's watermark for `Ticked`. The real fix should use the source's `From` in the ledger, since the relay's clock may be behind control's.

| Build | Packets lost in each run of the real programs | Worst loss in virtual time |
|---|---|---|
| unchanged, or with log lines only | 34, 39 | 180 ms |
| part 1 | 0, 1, 0, 0 | 0 |
| parts 1 and 2 | 0, 0 | 0 |

The one packet reached the relay within a few milliseconds of the appointment, of which the relay heard 4 ms later. A loop reads its mailbox before its socket, and dates a datagram by the kernel's time of arrival. So that packet probably missed the flush, and joined the new source with an arrival that its offset passes. Part 2 is meant for that. This is an inference: one attempt to show it in virtual time lost nothing with part 1 alone, and the runs are too few to show that part 2 helps.

We weighed two other fixes, and tried neither. New arrival times for all moved checkpoints would have the mixer replayed the whole cut, which the relay also hands in. And if the other relay did not vouch for the time before an appointment, feeds could wait for every new standby.

**Cost.** Part 1 writes a room's unsaved packets to disk once at each change of source. That was not measured. Of the project's own tests, only the one below has run with either part, and the runs did not check for speech that is saved twice.

**Test.** None is in the suite yet. The one below is ready for `internal/relay/reassigned_test.go`, with a heading of its title in the known issues, and is expected to fail up to 250 ms. It runs two relays and their stores in virtual time, and plays the mixer's part, with the offset that the other relay reports. Five lengths of the cut, 40 ms apart, lose 0, 60, 60, 120 and 180 ms.

```go
package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// runApart runs on while neither relay gets anything from the other.
func (c *cell) runApart(d time.Duration) {
	stall := func(stalled bool) {
		for _, r := range c.relays {
			s := r.core.roomsByID[testRoom]
			for _, l := range []link{s.link, s.backupLink, s.fetch} {
				if l != nil {
					l.(*testSubscriber).stalled = stalled
				}
			}
		}
	}
	for range d / ms {
		stall(true)
		c.run(ms)
	}
	stall(false)
}

// The overdue log goes to the store every 200 ms, so the loss depends on where in that period the room comes back.
func TestARelayThatGetsItsRoomBackSavesAllOfAnEncodersSpeech(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "Up to 250 ms of an encoder's speech are lost as its relay gets the room back")
	var worst time.Duration
	for phase := time.Duration(0); phase < 200*ms; phase += 40 * ms {
		lost := lostAsARoomComesBack(t, 6400*ms+phase)
		t.Logf("a cut that is %v longer loses %v", phase, lost)
		worst = max(worst, lost)
	}
	bug.Measure("milliseconds of speech that are saved nowhere", float64(worst/ms), 0, 250)
}

// lostAsARoomComesBack cuts the primary off, and then assigns it the room again as a new source. The mixer commits a part before it has
// a trunk to that relay again. The result is how much of an encoder's speech is neither given to the mixer to save, nor handed in.
func lostAsARoomComesBack(t *testing.T, cut time.Duration) time.Duration {
	const oldSource, otherSource, newSource = 1, 2, 3
	c, guests := withStores(t, 1<<30)
	encoder, returning, other, since := guests[1], c.relays[primary], c.relays[standby], c.now
	returning.core.roomsByID[testRoom].seats[1].conn.listener.slots = [rtc.Kinds]int{}
	saved := map[uint32]bool{}
	save := func(run trunk.Run) {
		for p := range run.Packets() {
			if tag := readFrameTag(p.Payload); !run.Saved && !tag.Video && tag.Speaker == encoder.id {
				saved[tag.Frame] = true
			}
		}
	}
	guests[0].move(standby)
	guests[2].move(standby)
	c.runApart(cut)

	spec := returning.core.roomsByID[testRoom].spec
	spec.primary, spec.epoch, spec.source = false, firstEpoch+2, newSource
	returning.core.carry(c.now, spec)
	spec = other.core.roomsByID[testRoom].spec
	spec.primary, spec.epoch, spec.peerSource, spec.peerFrom = true, firstEpoch+1, newSource, c.now.Add(roomLead)
	other.core.carry(c.now, spec)

	// The mixer takes the new source's offset from the other relay's word on its copies.
	onRoomClock := func(t clock.Time) clock.Time { return t.Add(roomLead) }
	offsets := feed.Offsets{{Source: oldSource, Before: onRoomClock(since)}, {Source: otherSource, Before: onRoomClock(c.now)}}
	copies := other.subscribe(trunk.Request{Epoch: 1, Scope: trunk.Copies, Offsets: offsets}, c.now)
	copies.deliver = save
	c.runApart(400 * ms)
	copies.Close()
	offsets = append(offsets, feed.Offset{Source: newSource, Before: onRoomClock(copies.copied)})

	mixer := returning.subscribe(trunk.Request{Epoch: 1, Offsets: offsets}, c.now)
	mixer.deliver = save
	for range 10 {
		mixer.ask(trunk.Request{Verb: trunk.Progress, Since: onRoomClock(c.now), Safe: onRoomClock(c.now.Add(-time.Second)), Offsets: offsets})
		c.run(500 * ms)
		offsets = feed.Offsets{offsets[0], offsets[1], {Source: newSource, Before: onRoomClock(mixer.upTo)}}
		for upload := returning.core.store.Late(1); upload != nil; upload = returning.core.store.Late(1) {
			for _, log := range upload.Logs {
				for _, run := range log.Runs {
					save(run.Run)
				}
			}
			returning.core.store.HandedIn(upload)
		}
	}

	var lost time.Duration
	for id, captured := range encoder.captured {
		if !id.video && captured >= since && captured < c.now.Add(-time.Second) && !saved[id.number] {
			lost += 20 * ms
		}
	}
	return lost
}
```

**Role.** Relay.
