package mixer

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The packets come in time for the mix, from a speaker who is on air, and through refused commits and changes of mixer.
func TestAQuarantinedStreamIsCommittedWithThePartsAndIsNeverMixed(t *testing.T) {
	for _, whole := range []bool{false, true} {
		s := newTaping(t, whole)
		s.run(time.Second)
		onAir := s.stream
		s.stream = trunk.QuarantineStream(1)
		for _, interrupt := range []func(){s.commit, s.refuse, s.takeOver} {
			s.camera.RequestKeyframe()
			for range 70 {
				s.step()
			}
			interrupt()
		}
		s.stream = onAir
		s.run(time.Second)
		s.wantAllKept(func(p logged) bool { return p.stream.Quarantined() && s.quarantined[packetName{p.Video, p.Seq}] })
		for _, p := range s.log {
			name := frameName{p.Video, p.Capture}
			if p.stream.Quarantined() && (s.isSaved(p) || s.heard[name] > 0 || s.mixed[name]) {
				t.Fatalf("the quarantined %v from %v is served", p.Codec(), p.Capture.Sub(opening))
			}
		}
	}
}

func TestARoomWithNoQuarantineCommitsNone(t *testing.T) {
	s := newTaping(t, false)
	s.room.FollowPolicy(feed.Policy{NoQuarantine: true})
	s.stream = trunk.QuarantineStream(1)
	s.run(3 * time.Second)
	if s.wantAllKept(func(logged) bool { return true }); len(s.quarantined)+len(s.saved) > 0 {
		t.Errorf("%d packets are in the quarantine, and %d in the track", len(s.quarantined), len(s.saved))
	}
}
