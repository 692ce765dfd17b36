package relay

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// This file plays random shows whose ledger is apart from the relays: its writes are slow, its news is late, and relays lose the room.

// A newsShow is such a show. Its mixer hears of each change at once.
type newsShow struct {
	*savedShow
	writtenAt clock.Time
	// unacknowledged are the times between a change's date and its earliest acknowledgement. A frame from then may go either way.
	unacknowledged [][2]clock.Time
	away           [2]bool // the relay has no connection for the guest
}

// write is [savedShow.write] for a change that control has dated a while before the ledger takes it.
func (s *newsShow) write(action func()) {
	before, dated := s.seats, s.now
	deaf := [2]clock.Time{s.relays[0].deafUntil, s.relays[1].deafUntil}
	s.relays[0].deafUntil, s.relays[1].deafUntil = never, never
	action()
	if s.relays[0].deafUntil, s.relays[1].deafUntil = deaf[0], deaf[1]; s.seats.Version == before.Version {
		return
	}
	if s.random.IntN(4) == 0 && !s.seats.Silences(&before) {
		dated = max(s.writtenAt, s.now.Add(-s.between(0, 4*time.Second)))
		s.note("dated", dated.Sub(epoch))
	}
	s.seats.Date(&before, dated.Add(roomLead))
	s.seats.PlaceRevocations(before.Version, room.Position{Relayed: s.now.Add(roomLead - 100*ms)})
	s.seats.SetCutoff(before.Version, room.Cutoff{At: s.now.Add(roomLead + room.NoticeTime), Sources: [2]uint64{1, 2}})
	s.keeper.Seat(s.now.Add(roomLead), new(s.seats))
	s.announce()
	acknowledged := min(max(s.now, deaf[0], deaf[1]), s.now.Add(room.NoticeTime))
	s.writtenAt, s.unacknowledged = s.now, append(s.unacknowledged, [2]clock.Time{dated, acknowledged})
}

// deafen keeps the news from a relay for a time, and then calls back. It does nothing if that relay already lacks the news.
func (s *newsShow) deafen(what string, relay int, d time.Duration, back func()) bool {
	r := s.relays[relay]
	if s.now <= r.deafUntil.Add(ms) {
		return false
	}
	s.note(what, relayNames[relay], d)
	r.deafUntil = s.now.Add(d)
	s.after(d, func() { back(); s.announce() })
	return true
}

// delayNews has a relay's watch lag, while its reads of the ledger succeed.
func (s *newsShow) delayNews() {
	s.deafen("late news", s.random.IntN(2), s.between(100*ms, 8*time.Second), func() {})
}

// cutOff leaves a relay with a minority of the ledger, or with none of it.
func (s *newsShow) cutOff() {
	relay := s.random.IntN(2)
	if core := s.relays[relay].core; s.deafen("cut off", relay, s.between(time.Second, 40*time.Second), func() { core.outOfTouch = false }) {
		core.outOfTouch = true
	}
}

// pinned reports whether the guest is a WHIP encoder, each of whose connections counts as another client.
func (s *newsShow) pinned() bool { return s.kind.encoder && s.guest.client == "" }

// loseRoom has the room leave a relay's mirror and come back. The guest moves, and later connects there anew, unless they are an encoder.
func (s *newsShow) loseRoom() {
	relay := s.random.IntN(2)
	pinned := s.pinned()
	if s.away != [2]bool{} || s.delay != 0 || s.kind.encoder && !pinned {
		return
	}
	if s.deafen("room lost", relay, s.between(500*ms, 20*time.Second), func() {}) {
		s.relays[relay].forget(roomSpec{unknown: true})
		if s.away[relay] = !pinned; s.away[relay] && s.at == relay {
			s.play(400 * ms)
			s.move()
		}
	}
}

// pause stops a relay's loop, which then salvages what has waited in its socket, and only then hears the news.
func (s *newsShow) pause(relay int, d time.Duration) {
	r, paused := s.relays[relay], s.now
	spy := r.spy
	var socket []func()
	resume := func() {
		r.dead, r.spy, r.core.outOfTouch = false, spy, true
		for _, salvage := range socket {
			salvage()
		}
		r.core.outOfTouch = false
		r.core.skipForListeners(s.now, paused)
	}
	if s.deafen("pause", relay, d, resume) {
		r.dead, r.spy = true, func(e *end, data []byte) {
			arrived, d := s.now, rtc.Datagram{Addr: e.addr, Data: slices.Clone(data)}
			spy(e, data)
			socket = append(socket, func() { r.core.salvage(arrived, d) })
		}
	}
}

// offer has the guest replace their connection to a relay, if that relay can answer. It reports whether they have.
func (s *newsShow) offer(relay int) bool {
	g, old := s.guest, s.guest.ends[relay]
	if s.now <= s.relays[relay].deafUntil.Add(ms) || s.delay != 0 || s.now < g.up.stalledTo || s.kind.encoder && relay != s.at {
		return false
	}
	s.note("offer to the", relayNames[relay])
	offer := s.cell.offer
	if s.kind.encoder {
		s.cell.offer = func() *rtc.Offer { return &rtc.Offer{Formats: rtc.SpeakerFormats} }
	}
	g.port += 100
	g.connect(relay)
	s.tap(g.ends[relay])
	if s.cell.offer, s.away[relay], s.calmAt = offer, false, s.now; g.active == old {
		g.move(relay)
	}
	return true
}

func (s *newsShow) act() {
	for relay, away := range s.away {
		if away && !s.offer(relay) {
			s.movedAt = s.now // The guest cannot move there.
		}
	}
	switch s.random.IntN(16) {
	case 0:
		s.delayNews()
	case 1:
		s.cutOff()
	case 2:
		s.loseRoom()
	case 3:
		s.pause(s.random.IntN(2), s.between(longPause, 4*time.Second))
	case 4:
		s.offer(s.at)
	default:
		s.write(s.savedShow.act)
	}
}

func playNews(t *testing.T, seed uint64) {
	s := &newsShow{savedShow: newShow(t, seed, func(c *cell) { c.clockError = clockMargin }).saved()}
	s.writtenAt = s.now
	s.guest.nameClient([]string{"", "named"}[seed/5%2])
	for range 60 {
		s.act()
		s.play(s.between(20*ms, time.Second))
	}
	if seed%3 == 0 {
		if old := s.guest.active; !s.pinned() && s.offer(s.at) {
			s.guest.active = old // The kick comes before the new connection's first packet.
		}
		s.play(s.between(20*ms, 300*ms))
		s.note(room.Kick)
		s.write(func() { s.change(room.Kick, s.guest.id) })
		s.made[room.Mute] = true
		s.noteAudience()
	}
	s.drainAt, s.drain = 0, max(s.drain, 3*ms)
	s.play(8 * time.Second)
	for _, r := range s.relays {
		r.deafUntil = never // A relay that is cut off stops without the news.
	}
	s.expectNothingLost()
	s.cut(false)
	s.cut(true)
	maps.DeleteFunc(s.delivered, func(id packetID, _ bool) bool {
		at := s.guest.captured[id.frameID]
		return slices.ContainsFunc(s.unacknowledged, func(span [2]clock.Time) bool { return span[0] <= at && at <= span[1] })
	})
	s.judge()
}

func TestNoLateNewsOrLostRoomLosesOrLeaksAFrame(t *testing.T) {
	t.Parallel()
	seeds := []uint64{300_053, 300_434, 301_341} // These have lost or leaked.
	for n := range *showSeeds / 2 {
		seeds = append(seeds, 300_000+n)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(senderKinds[seed%uint64(len(senderKinds))].name, seed), func(t *testing.T) {
			t.Parallel()
			playNews(t, seed)
		})
	}
}

// A browser's audio timestamps stand still while it sends to the other relay. Its first packets after a return therefore look like
// a stalled link's, from before it left. The relay that they return to has missed both the mute and the browser's absence.
func TestARelayThatHasStoodStillDatesNoMutedSpeechBeforeTheMute(t *testing.T) {
	t.Parallel()
	for _, stoodStill := range []time.Duration{1200 * ms, 1500 * ms, 4 * time.Second} {
		s := &newsShow{savedShow: newShow(t, 1).saved()}
		s.move()
		s.play(500 * ms)
		s.pause(primary, 2*time.Second+stoodStill)
		s.play(time.Second)
		s.write(func() { s.toggle(room.Mute, room.Unmute, s.guest) })
		muted := s.now
		s.play(time.Second)
		s.move()
		s.play(stoodStill + 8*time.Second)
		s.expectNothingLost()
		s.cut(false)
		s.cut(true)
		if in, _ := s.tracked(muted.Add(room.NoticeTime), s.now); in > 0 {
			t.Errorf("after a pause of %v more, the track has %d frames from under the mute", stoodStill, in)
		}
	}
}

// No prompt packet follows the backlog at that relay, so only the copies that it dates later can prove the backlog's age.
func TestABacklogThatARelayForwardsWhileItIsCutOffReachesItsTrack(t *testing.T) {
	t.Parallel()
	s := &newsShow{savedShow: newShow(t, 2).saved()}
	s.guest.up.loss = 0
	s.play(3 * time.Second)
	s.relays[primary].core.outOfTouch, s.relays[primary].deafUntil = true, never
	stalled := s.now
	s.guest.stall(8 * time.Second)
	s.play(4 * time.Second)
	s.write(func() { s.toggle(room.Mute, room.Unmute, s.guest) })
	muted := s.now
	s.play(time.Second)
	s.guest.answersRequests(s.guest.active)
	s.move()
	s.play(room.LongestStall + 5*time.Second)
	s.cut(false)
	s.cut(true)
	if in, out := s.tracked(stalled, muted.Add(-1500*ms)); out > 0 {
		t.Errorf("the track lacks %d of %d frames from before the mute", out, in+out)
	}
	if in, _ := s.tracked(muted.Add(room.NoticeTime), s.now); in > 0 {
		t.Errorf("the track has %d frames from under the mute", in)
	}
}
