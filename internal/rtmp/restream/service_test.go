package restream

import (
	"errors"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/wire/api"
)

const frameTime = 67 * time.Millisecond

func TestARestreamWaitsForItsFeedIsPacedAndEndsWithIt(t *testing.T) {
	inWorld(t, func(w *world) {
		w.held.Store(true)
		w.add(1)
		if time.Sleep(time.Minute); w.dials.Load() != 0 || w.record(1).State != api.RestreamWaiting {
			w.Errorf("before the feed there were %d dials, and the record is %+v", w.dials.Load(), w.record(1))
		}
		w.held.Store(false)
		time.Sleep(20 * time.Second)
		w.expectLive(1)
		w.ended.Store(true)
		time.Sleep(time.Minute)
		got := w.receptions()[0]
		if _, step := w.frames(); got.frames[0] != 0 || step > frameTime || w.saved()-slices.Max(got.frames) > frameTime+time.Millisecond {
			w.Errorf("of %v the destination got %v", w.saved(), got.frames)
		}
		for i := 1; i < len(got.at); i++ {
			if gap := got.at[i].Sub(got.at[i-1]); gap < 33*time.Millisecond || gap > 2*frameTime {
				w.Errorf("the frame at %v came %v after the last", got.frames[i], gap)
			}
		}
		if !errors.Is(got.end, rtmp.ErrUnpublished) || w.dials.Load() != 1 || w.record(1).State != api.RestreamEnded {
			w.Errorf("it ended with %v after %d dials, and the record is %+v", got.end, w.dials.Load(), w.record(1))
		}
	})
}

func TestADrainHandsOverWithoutLosingAFrame(t *testing.T) {
	for phase := range time.Duration(10) {
		inWorld(t, func(w *world) {
			sender := w.goLive()
			time.Sleep(phase * 100 * time.Millisecond)
			sender.mark(ledger.Draining)
			sender.stop()
			time.Sleep(5 * time.Second)
			if _, step := w.frames(); step > frameTime {
				w.Errorf("the stream jumps by %v", step)
			}
			w.expectLive(2)
		})
	}
}

func TestASenderThatIsWronglyThoughtDeadStopsBeforeItsSuccessorStarts(t *testing.T) {
	for phase := range time.Duration(20) {
		inWorld(t, func(w *world) {
			sender := w.goLive()
			time.Sleep(phase * 50 * time.Millisecond)
			sender.deaf.Store(true)
			sender.cut.Store(phase%2 == 0)
			sender.mark(ledger.Down)
			time.Sleep(patience + 2*time.Second)
			if w.expectLive(2); w.receptions()[0].end == nil {
				w.Error("the first sender has not hung up")
			}
		})
	}
}

func TestNothingCommittedAfterARemovalIsSent(t *testing.T) {
	inWorld(t, func(w *world) {
		w.goLive().deaf.Store(true)
		r, saved := w.record(1), w.saved()
		must(w.kv.Do(w.Context(), ledger.Txn{Then: []ledger.Op{ledger.Delete(r.Key())}}))
		time.Sleep(time.Minute)
		all, _ := w.frames()
		if left := must(ledger.Restreams(w.Context(), w.kv, "room")); slices.Max(all) >= saved || w.dials.Load() != 1 || len(left) > 0 {
			w.Errorf("%v were saved, and %v sent in %d dials; the ledger has %v", saved, slices.Max(all), w.dials.Load(), left)
		}
	})
}

func TestAnEdgeThatCannotReadTheStoresGivesWay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.goLive().storeless.Store(true)
		time.Sleep(15 * time.Second)
		// A connection opens with a keyframe, so the rest of a segment that was begun is left out.
		if _, step := w.frames(); step > 8*frameTime || w.record(1).Failure.Code != "unavailable" {
			w.Errorf("the stream jumps by %v, and the record is %+v", step, w.record(1))
		}
		w.expectLive(2)
	})
}

func TestAStreamCatchesUpAfterAHoldAndSkipsAnOutage(t *testing.T) {
	inWorld(t, func(w *world) {
		w.goLive()
		w.held.Store(true)
		time.Sleep(3 * time.Second)
		w.held.Store(false)
		time.Sleep(5 * time.Second)
		if _, step := w.frames(); step > frameTime {
			w.Errorf("after a hold the stream jumps by %v", step)
		}
		w.expectLive(1)
		for _, out := range []bool{true, false} {
			w.held.Store(out)
			for _, e := range w.edges {
				e.cut.Store(out)
			}
			time.Sleep(20 * time.Second)
		}
		w.expectLive(2)
	})
}

func TestASlowOrStalledDestinationIsCalledSlow(t *testing.T) {
	for _, readTime := range []time.Duration{2 * frameTime, time.Hour} {
		inWorld(t, func(w *world) {
			w.goLive()
			w.readTime.Store(int64(readTime))
			if time.Sleep(25 * time.Second); w.record(1).Failure.Code != "slow" {
				w.Errorf("at %v a frame, the record is %+v", readTime, w.record(1))
			}
			w.readTime.Store(0)
			time.Sleep(20 * time.Second)
			w.expectLive(2)
		})
	}
}

func TestARefusingDestinationIsTriedSeldomAndCostsNoWrites(t *testing.T) {
	inWorld(t, func(w *world) {
		w.refusing.Store(true)
		w.add(1)
		time.Sleep(5 * time.Second)
		before := must(w.kv.Do(w.Context(), ledger.Txn{})).Rev
		time.Sleep(10 * time.Minute)
		r, writes := w.record(1), must(w.kv.Do(w.Context(), ledger.Txn{})).Rev-before
		if r.State != api.RestreamRetrying || r.Failure.Code != "refused" || writes > 0 || w.dials.Load() > 90 {
			w.Errorf("after %d dials and %d writes the record is %+v", w.dials.Load(), writes, r)
		}
		w.refusing.Store(false)
		time.Sleep(maxBackoff + 3*time.Second)
		w.expectLive(1)
	})
}

func TestAFullEdgeLeavesARestreamToTheNext(t *testing.T) {
	inWorld(t, func(w *world) {
		w.held.Store(true)
		for id := range uint64(5) {
			w.add(id + 1)
		}
		time.Sleep(5 * time.Second)
		taken := map[string]int{}
		for id := range uint64(5) {
			taken[w.record(id+1).Edge]++
		}
		if taken["edge-0"] != 2 || taken["edge-1"] != 2 {
			w.Errorf("edges that may take two each have %v", taken)
		}
	})
}

func TestASenderThatWasHeldUpSendsNothingStale(t *testing.T) {
	for phase := range time.Duration(5) {
		inWorld(t, func(w *world) {
			sender := w.goLive()
			time.Sleep(phase * 100 * time.Millisecond)
			w.readTime.Store(int64(6 * time.Second))
			time.Sleep(2 * frameTime)
			w.readTime.Store(0)
			sent := len(w.receptions()[0].frames) + 1 // One is being written.
			sender.mark(ledger.Down)
			time.Sleep(10 * time.Second)
			if w.expectLive(2); len(w.receptions()[0].frames) > sent {
				w.Errorf("after its successor had begun, it sent %v", w.receptions()[0].frames[sent:])
			}
		})
	}
}

func TestAllThatIsSentIsCounted(t *testing.T) {
	inWorld(t, func(w *world) {
		w.goLive()
		before := w.sent.Load()
		if time.Sleep(5 * time.Second); before == 0 || w.sent.Load() <= before {
			w.Errorf("the count went from %d to %d", before, w.sent.Load())
		}
	})
}

func TestAnEdgeThatRegistersAgainKeepsItsConnections(t *testing.T) {
	inWorld(t, func(w *world) {
		sender := w.goLive()
		for _, other := range w.edges {
			if other != sender {
				other.mark(ledger.Down)
			}
		}
		sender.run.Store(must(ledger.Register(w.Context(), w.kv, sender.node)).Run)
		if time.Sleep(5 * time.Second); w.record(1).Run != sender.run.Load() {
			w.Errorf("the record is %+v", w.record(1))
		}
		w.expectLive(1)
	})
}
