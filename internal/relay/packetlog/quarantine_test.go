package packetlog

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

// logAroundAMute returns a log with speech from the seconds 1 and 30, and quarantined packets from 2 and 29.
// The last three arrive together.
func logAroundAMute(s *Store, tail *Tail) *Log {
	log := New(second(0), "red", new(Pool), tail, s)
	for _, n := range []int{1, 2, 29, 30} {
		run, h, arrived := said("red", n), new(History), second(30)
		if n == 1 {
			arrived = second(1)
		} else if n < 30 {
			run.Stream = trunk.QuarantineStream(1)
		}
		log.Open(h, Origin{Source: 1, Stream: run.Stream, Local: true})
		for p := range run.Packets() {
			h.Append(arrived, &p)
		}
		if h.Close(); n == 1 {
			log.Flush(Moment{Now: second(1), Own: 1})
		}
	}
	return log
}

func TestAFeedMaySkipQuarantinedPacketsAndItsMixerStillGetsThem(t *testing.T) {
	s := open(t.TempDir())
	log, afterTheMute := logAroundAMute(s, nil), second(1).Add(time.Second/2)
	if first := log.FirstSince(second(31), afterTheMute); first != second(30) {
		t.Errorf("the histories go on %v after the mute", first.Sub(afterTheMute))
	}
	log.Flush(Moment{Now: second(30), Own: 1})
	s.Work()

	fetcher := open(t.TempDir())
	fetched := New(second(30), "red", new(Pool), nil, fetcher)
	for r := replay(s, "red"); !r.Step(Span{Until: never}, func(run trunk.Run) {
		if FirstCapture(run.Records) > second(1) {
			fetched.Restore(1, run)
		}
	}); {
		s.Work()
	}
	fetched.storeFetched()
	add(fetcher, "red", 1)

	for name, s := range map[string]*Store{"the store": s, "the next process": open(s.dir), "the other relay": fetcher} {
		r := replay(s, "red")
		if first, _ := r.FirstSince(afterTheMute); first != second(30) {
			t.Errorf("%s goes on %v after the mute", name, first.Sub(afterTheMute))
		}
		expectRead(t, r, Span{Since: second(30), Until: never}, 1, 2, 29, 30)
	}
}

func TestQuarantinedPacketsOutliveTheProcessAndAreHandedInAsSuch(t *testing.T) {
	s, tail := open(filepath.Join(t.TempDir(), Folder)), new(Tail)
	logAroundAMute(s, tail)
	tail.Step(second(30), 0, second(30), s)
	s.Work()

	s = open(s.dir)
	s.Commit("red", second(100), savedTo(1))
	var quarantined []int64
	u := s.Late(1)
	for _, run := range u.Logs[0].Runs {
		for p := range run.Packets() {
			if run.Stream.Quarantined() {
				quarantined = append(quarantined, p.Seq)
			}
		}
	}
	if s.HandedIn(u); !slices.Equal(quarantined, []int64{2, 29}) || !s.Empty() {
		t.Errorf("the upload has the quarantined seconds %v; the store is then empty: %v", quarantined, s.Empty())
	}
}
