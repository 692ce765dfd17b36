package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// cutOffUnderAMute returns a show on a link that loses nothing, whose guest is muted, and whose relays hear no more.
func cutOffUnderAMute(t *testing.T) *newsShow {
	s := &newsShow{savedShow: newShow(t, 0, func(c *cell) { c.clockError = clockMargin }).saved()}
	s.guest.up.loss = 0
	s.write(func() { s.toggle(room.Mute, room.Unmute, s.guest) })
	s.play(2 * time.Second)
	s.loseTouch()
	s.relays[primary].deafUntil, s.relays[standby].deafUntil = never, never
	s.play(2 * time.Second)
	return s
}

// tracked returns how many of the guest's frames from a span are in their track, and how many are not.
func (s *savedShow) tracked(since, until clock.Time) (in, out int) {
	for id, at := range s.guest.captured {
		switch {
		case at < since || at >= until:
		case s.inTrack[id] != 0:
			in++
		default:
			out++
		}
	}
	return in, out
}

func TestWhatARelayQuarantinesForWantOfNewsIsPromotedToItsTrack(t *testing.T) {
	t.Parallel()
	s := cutOffUnderAMute(t)
	s.savedShow.write(func() { s.toggle(room.Mute, room.Unmute, s.guest) })
	unmuted := s.now
	s.play(40 * time.Second)
	s.savedShow.write(func() { s.toggle(room.Mute, room.Unmute, s.guest) })
	muted := s.now
	s.play(5 * time.Second)
	s.expectNothingLost()
	s.cut(false)
	s.cut(true)
	s.judge()
	const slack = time.Second // for the width of the packets' bounds
	if in, out := s.tracked(unmuted.Add(room.MaxClockError+slack), muted.Add(-room.NoticeTime-slack)); in == 0 || out > 0 {
		t.Errorf("%d of %d frames from well on air are not in the track", out, in+out)
	}
}

// The speaker is on air, but by another client. The air log does not say by which.
func TestNothingIsPromotedFromAConnectionThatHasLostItsSeat(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*newsShow){
		"another client takes over": func(s *newsShow) {
			g, old := s.guest, s.guest.ends[primary]
			g.port, g.client = 100, "another"
			g.connect(primary)
			g.ends[primary] = old
			s.savedShow.write(func() { s.change(room.Unmute, g.id) })
		},
		"the speaker leaves and joins again": func(s *newsShow) {
			s.savedShow.write(func() { s.change(room.Unmute, s.guest.id) })
			s.savedShow.write(func() { s.changeBy(s.guest.id, room.Leave, s.guest.id) })
			s.savedShow.write(func() { s.change(room.Join, s.guest.id) })
		},
	} {
		s := cutOffUnderAMute(t)
		lose(s)
		lost := s.now
		s.play(10 * time.Second)
		s.expectNothingLost()
		s.cut(false)
		s.cut(true)
		if in, _ := s.tracked(lost, s.now); in > 0 {
			t.Errorf("after %s, %d frames of the earlier connection are in the track", name, in)
		}
	}
}

// The write of the unmute takes 6 s, so the ledger's date is that early. Only the relay knows better.
func TestNothingIsPromotedFromBeforeAReadThatShowedTheMute(t *testing.T) {
	t.Parallel()
	s := newShow(t, 0, func(c *cell) { c.clockError = clockMargin }).saved()
	s.write(func() { s.change(room.Mute, s.guest.id) })
	s.play(ms)
	dated := s.now
	s.play(6 * time.Second)
	proved := s.relays[primary].core.roomsByID[testRoom].reading.asked
	s.seats = s.writeUnheard(room.Change{Op: room.Unmute, Speaker: s.guest.id, By: room.Host}, dated)
	s.keeper.Seat(s.now.Add(roomLead), new(s.seats))
	s.announce()
	s.play(8 * time.Second)
	s.cut(false)
	s.cut(true)
	if in, _ := s.tracked(dated, proved); in > 0 || len(s.inQuarantine) == 0 {
		t.Errorf("%d frames from before that read are in the track, and the quarantine has %d", in, len(s.inQuarantine))
	}
}
