package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The relay that is cut off is first the source oldSource, and then newSource.
const oldSource, otherSource, newSource = 1, 2, 3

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

// A comeback is a room whose primary is cut off with an encoder, and is then assigned the room again as a new source.
type comeback struct {
	*cell
	encoder          *guest
	returning, other *testRelay
	since            clock.Time // when the cut began
	offsets          feed.Offsets
	saves            map[uint32]int // how often each frame of the encoder's audio was given to the mixer to save, or handed in
}

func cutOffWithAnEncoder(t *testing.T, cut time.Duration) *comeback {
	c, guests := withStores(t, 1<<30)
	b := &comeback{cell: c, encoder: guests[1], returning: c.relays[primary], other: c.relays[standby], since: c.now, saves: map[uint32]int{}}
	b.returning.core.roomsByID[testRoom].seats[1].conn.listener.slots = [rtc.Kinds]int{}
	guests[0].move(standby)
	guests[2].move(standby)
	c.runApart(cut)
	b.offsets = feed.Offsets{{Source: oldSource, Before: b.since.Add(roomLead)}, {Source: otherSource, Before: c.now.Add(roomLead)}}
	return b
}

func (b *comeback) save(run trunk.Run) {
	for p := range run.Packets() {
		if tag := readFrameTag(p.Payload); !run.Saved && !tag.Video && tag.Speaker == b.encoder.id {
			b.saves[tag.Frame]++
		}
	}
}

// appoint gives the relay the room back. Control's clock is ahead of that relay's by lag.
func (b *comeback) appoint(lag time.Duration) {
	appointed := b.now.Add(roomLead + lag)
	spec := b.returning.core.roomsByID[testRoom].spec
	spec.primary, spec.epoch, spec.source, spec.sourceFrom = false, firstEpoch+2, newSource, appointed
	b.returning.core.carry(b.now, spec)
	b.runApart(lag)
	spec = b.other.core.roomsByID[testRoom].spec
	spec.primary, spec.epoch, spec.peerSource, spec.peerFrom = true, firstEpoch+1, newSource, appointed
	b.other.core.carry(b.now, spec)
}

// commitFromCopies has the mixer commit a part before it has a trunk to the returning relay again. It takes the new source's offset from
// the other relay's word on its copies.
func (b *comeback) commitFromCopies() {
	copies := b.other.subscribe(trunk.Request{Epoch: 1, Scope: trunk.Copies, Offsets: b.offsets}, b.now)
	copies.deliver = b.save
	b.runApart(400 * ms)
	copies.Close()
	b.offsets = append(b.offsets, feed.Offset{Source: newSource, Before: copies.copied.Add(roomLead)})
}

// mixFromTheRelay has the mixer read the returning relay and commit, for long enough that the feed passes the cut.
func (b *comeback) mixFromTheRelay() {
	mixer := b.returning.subscribe(trunk.Request{Epoch: 1, Offsets: b.offsets}, b.now)
	mixer.deliver = b.save
	for end := b.now.Add(packetlog.Reach + 3*time.Second); b.now < end; {
		now := b.now.Add(roomLead)
		mixer.ask(trunk.Request{Verb: trunk.Progress, Since: now, Safe: now.Add(-time.Second), Offsets: b.offsets})
		b.run(500 * ms)
		b.offsets = feed.Offsets{b.offsets[0], b.offsets[1], {Source: newSource, Before: mixer.upTo.Add(roomLead)}}
		b.handIn(b.returning)
	}
}

func (b *comeback) handIn(r *testRelay) {
	for upload := r.core.store.Late(1); upload != nil; upload = r.core.store.Late(1) {
		for _, log := range upload.Logs {
			for _, run := range log.Runs {
				b.save(run.Run)
			}
		}
		r.core.store.HandedIn(upload)
	}
}

// expectSavedOnce checks the encoder's speech from the start of the cut up to a time.
func (b *comeback) expectSavedOnce(until clock.Time) {
	b.Helper()
	var all, lost, repeated int
	for id, captured := range b.encoder.captured {
		if id.video || captured < b.since || captured >= until {
			continue
		}
		if all++; b.saves[id.number] == 0 {
			lost++
		} else if b.saves[id.number] > 1 {
			repeated++
		}
	}
	if all == 0 || lost+repeated > 0 {
		b.Errorf("of %d frames of speech, %d are saved nowhere, and %d more than once", all, lost, repeated)
	}
}

// The overdue log goes to the store every 200 ms, so what the store lacks depends on where in that period the room comes back.
func TestARelayThatGetsItsRoomBackSavesAllOfAnEncodersSpeech(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 200*ms; phase += 40 * ms {
		b := cutOffWithAnEncoder(t, 6400*ms+phase)
		b.appoint(0)
		b.commitFromCopies()
		b.mixFromTheRelay()
		b.expectSavedOnce(b.now.Add(-time.Second))
	}
}

func TestANewSourceWhoseClockIsBehindDatesNothingBeforeItsAppointment(t *testing.T) {
	t.Parallel()
	b := cutOffWithAnEncoder(t, 6400*ms)
	b.appoint(150 * ms)
	b.commitFromCopies()
	b.mixFromTheRelay()
	b.expectSavedOnce(b.now.Add(-time.Second))
}

func TestAMixerThatIsBackAtOnceDoesNotSaveWhatTheRelayHandsIn(t *testing.T) {
	t.Parallel()
	b := cutOffWithAnEncoder(t, 6400*ms)
	b.appoint(0)
	b.mixFromTheRelay()
	b.expectSavedOnce(b.now.Add(-time.Second))
}

// The tail has the cut's packets under the old source, and the rest of the same stream under the new one.
func TestARelayThatRestartsJustAfterItGotItsRoomBackSavesAllOfAnEncodersSpeech(t *testing.T) {
	t.Parallel()
	b := cutOffWithAnEncoder(t, 6400*ms)
	b.appoint(0)
	appointed := b.now
	b.runApart(400 * ms)
	b.returning.restart()
	b.returning.core.store.End(testRoom, append(b.offsets, feed.Offset{Source: newSource, Before: b.now.Add(roomLead)}))
	b.handIn(b.returning)
	b.expectSavedOnce(appointed.Add(-clean.delay - ms))
}

// The other relay has the only copy if the returning one loses its disk.
func TestACopyFromBeforeAChangeOfSourceIsOwedUnderTheOldSource(t *testing.T) {
	t.Parallel()
	for name, hasListeners := range map[string]bool{"a backup": false, "a forwarded stream": true} {
		t.Run(name, func(t *testing.T) {
			b := cutOffWithAnEncoder(t, 0)
			if !hasListeners {
				b.guests[0].move(primary)
				b.guests[2].move(primary)
			}
			b.run(600 * ms)
			spec := b.returning.core.roomsByID[testRoom].spec
			spec.source = newSource
			b.returning.core.carry(b.now, spec)
			copied := b.now.Add(-spareEvery - 2*clean.delay)
			b.run(400 * ms)

			b.offsets = append(b.offsets, feed.Offset{Source: newSource, Before: b.now.Add(roomLead)})
			b.other.core.drop(b.now, testRoom)
			b.other.core.store.End(testRoom, b.offsets)
			b.handIn(b.other)
			b.expectSavedOnce(copied)
		})
	}
}

// In a failover a standby becomes the primary, and stays the same source.
func TestOnlyAChangeOfSourceGivesTheStoreWhatIsNotOverdue(t *testing.T) {
	t.Parallel()
	c, _ := withStores(t, 1<<30)
	r := c.relays[primary]
	c.run(500 * ms)
	spec := r.core.roomsByID[testRoom].spec
	spec.primary, spec.epoch, spec.peerSource = false, firstEpoch+1, newSource
	if r.core.carry(c.now, spec); !r.core.store.Empty() {
		t.Error("a change of role has put packets in the store")
	}
	spec.source = newSource + 1
	r.core.carry(c.now, spec)
	if r.core.store.Work(); r.core.store.Empty() || r.core.store.Counts().Written > 0 {
		t.Errorf("after a change of source, the store should hold packets and leave them to the tail, but has %+v", r.core.store.Counts())
	}
}
