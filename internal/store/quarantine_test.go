package store

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/addendum"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// unverified is dated, in the stream of what its relay could not verify.
func unverified(letter byte, at float64) addendum.Run {
	run := dated(letter, 0, at)
	for p := range run.Packets() {
		p.Straggler = true
		run.Records = p.Append(nil)
	}
	return run
}

func (s *show) wantQuarantined(want string) {
	s.t.Helper()
	if got := s.payloads(feed.Quarantine); got != want {
		s.t.Errorf("the quarantine holds %q, want %q", got, want)
	}
}

func TestTheQuarantineHasWhatIsNeitherOnAirNorOffAirHoweverLateItIsHandedIn(t *testing.T) {
	s, joined := offAirFrom10To20(t, room.Mute, room.Unmute)
	s.change(room.VideoOff, guest, 30)
	s.change(room.Kick, room.Host, 40)
	unknownAge := unverified('e', 16)
	unknownAge.Slack = 0
	runs := []addendum.Run{
		dated('a', joined, 5), dated('b', joined, 11), dated('x', joined, 15), dated('x', joined, 50), dated('X', joined, 35),
		unverified('c', 5), unverified('D', 19), unverified('x', 15), unknownAge, unverified('X', 35), unverified('x', 50),
	}
	saved, quarantined := "", ""
	for _, next := range []func(){
		func() {},
		func() { s.change(room.End, room.Host, 70); s.retire() },
		func() { s.must(s.archiver(s.kv).archive(t.Context())) },
	} {
		next()
		s.handInAt(storeClock(), runs...)
		saved, quarantined = saved+"a", quarantined+"bcDe"
		s.wantSaved(saved)
		s.wantQuarantined(quarantined)
	}
	s.delete(showID)
	s.handInAt(storeClock(), runs...)
	s.wantQuarantined("")
}

func TestAnAirLogThatARecoveryHasCutShortShowsNothingToBeOffAir(t *testing.T) {
	s := newShow(t)
	s.change(room.Join, guest, 1)
	s.change(room.Mute, room.Host, 10)
	saved := s.savedUntil(15)
	unmuted := s.change(room.Unmute, room.Host, 20)
	s.recoverWith(saved)
	s.handInAt(storeClock(), unverified('a', 20), dated('b', unmuted, 25))
	s.wantSaved("")
	s.wantQuarantined("ab")
}

func TestAStoreCountsWhatARoomWithNoQuarantineDrops(t *testing.T) {
	s, joined := offAirFrom10To20(t, room.Mute, room.Unmute)
	head := feed.Head{Profile: feed.Thin, Policy: feed.Policy{NoQuarantine: true}}
	_, err := s.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(showID), head.Encode())}})
	s.must(err)
	s.handInAt(storeClock(), unverified('x', 15))
	s.handInAt(storeClock(), dated('a', joined, 5), dated('x', joined, 11), dated('x', joined, 15), dated('x', joined, 21))
	s.wantSaved("a")
	s.wantQuarantined("")
	if dropped := testutil.ToFloat64(s.intake.unverified.WithLabelValues("false")); dropped != 2 {
		t.Errorf("it counts %v packets", dropped)
	}
}

// A link holds 12 s, and delivers them within half a second. Its relay has nothing better than their arrival by which to date them.
func TestABacklogThatIsHandedInLiesAtItsOwnTime(t *testing.T) {
	for _, video := range []bool{false, true} {
		for _, uploaded := range []int{120, 30} {
			s := newShow(t)
			joined := s.change(room.Join, guest, 1)
			var runs []addendum.Run
			for n := range int64(120) {
				p, arrived := trunk.Packet{Video: video, Marker: true, Seq: n, Payload: []byte{1}}, second(21.5+float64(n+1)/240)
				p.Time, p.Capture, p.Unbounded = p.Codec().Ticks(second(float64(n)/10)), arrived, true
				runs = append(runs, addendum.Run{Arrived: arrived})
				runs[n].Speaker, runs[n].Stream, runs[n].Records = guest, trunk.NewStream(joined, 7), p.Append(nil)
			}
			log := addendum.Log{Room: showID, Runs: runs[:uploaded], Later: slices.Clone(runs[max(uploaded, 119):])}
			s.must(addendum.Upload(t.Context(), s.server.Client(), s.server.Listener.Addr().String(), []addendum.Log{log}))
			saved := s.packets(feed.SpeakerMedia)
			for _, p := range saved {
				if off := p.Capture.Sub(second(10.1 + float64(p.Seq)/10)); off.Abs() > 20*time.Millisecond {
					t.Fatalf("packet %d of the %v lies %v from its time", p.Seq, p.Codec, off)
				}
			}
			if len(saved) != uploaded {
				t.Errorf("%d packets of %d are saved", len(saved), uploaded)
			}
		}
	}
}
