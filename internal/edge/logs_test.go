package edge

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

// hanging takes the place of saved bytes whose reads never end.
type hanging struct{}

// A testLog is a mixer's log at an origin. Each of its packs has one room.
type testLog struct {
	o *origin

	mu sync.Mutex
	ledger.Log
	packs       uint64
	slots       map[room.ID]uint64
	directories map[room.ID]feed.Ref
}

// openLog opens a log, which claims some rooms at the origin's head.
func (o *origin) openLog(writer uint64, ids ...room.ID) *testLog {
	ctx := o.t.Context()
	opened, _ := ledger.OpenLog(ctx, o.ledger, ledger.LogID{Writer: writer, Term: 1}, ledger.Holder{})
	l := &testLog{o: o, Log: opened, slots: map[room.ID]uint64{}, directories: map[room.ID]feed.Ref{}}
	for _, id := range ids {
		l.takeOver(id)
	}
	return l
}

func (l *testLog) takeOver(id room.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	o, ctx := l.o, l.o.t.Context()
	o.growing.Lock()
	defer o.growing.Unlock()
	keys, _ := ledger.Heads(ctx, o.ledger, []room.ID{id})
	l.slots[id] = uint64(len(l.slots) + 1)
	claim := ledger.LogClaim{Room: id, From: keys[0].Rev, Head: o.head, Slot: l.slots[id]}
	if won, err := ledger.ClaimInLog(ctx, o.ledger, &l.Log, []ledger.LogClaim{claim}); err != nil || won[0].Tenure.Log != l.ID {
		o.t.Errorf("room %s was not claimed: %v", id, err)
	}
}

// commit returns the directory that it has listed. A head that has ended is released.
func (l *testLog) commit(id room.ID, head *feed.Head) feed.Ref {
	l.mu.Lock()
	defer l.mu.Unlock()
	b, encoded := pack.NewBuilder(feed.PackID{Writer: l.ID.Writer, Seq: l.packs}), head.Encode()
	proposal := b.Add(pack.Label{Room: id, Kind: pack.Proposal}, encoded)
	directory := commitlog.Directory{{Slot: l.slots[id], Proposal: proposal}}.AddTo(b, l.ID)
	l.o.saved.Store(proposal, encoded)
	l.o.saved.Store(directory, pack.Slice(slices.Concat(b.Finish().Chunks...), directory))
	l.directories[id] = directory

	a := &ledger.Append{Log: l.Log, Next: l.LogState, Packs: []uint64{l.packs}}
	a.Next.Commits, a.Next.Directories = a.Next.Commits+1, slices.Collect(maps.Values(l.directories))
	if head.Ended {
		a.Heads = []ledger.HeadCopy{{Room: id, Slot: l.slots[id], Head: *head, Release: true}}
		a.Next.NoteRelease(l.slots[id])
	}
	verdict, err := ledger.AppendToLog(l.o.t.Context(), l.o.ledger, a)
	if err != nil {
		l.o.t.Errorf("commit room %s: %v", id, err)
	}
	l.packs, l.LogState, l.StateRev = l.packs+1, a.Next, verdict.StateRev
	return directory
}

// keepBusy commits another room of the log fifty times a second, until the test ends.
func (l *testLog) keepBusy(id room.ID) {
	head, ctx := l.o.head, l.o.t.Context()
	go func() {
		for time.Sleep(20 * time.Millisecond); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			l.commit(id, &head)
		}
	}()
}

func reloadFor(id room.ID, part feed.Part) string {
	return fmt.Sprintf("%s/index.m3u8?_HLS_msn=%d&_HLS_part=%d", id, part.Segment(), part.Index())
}

func TestAFeedIsFollowedIntoALogThroughATakeoverAndToItsEnd(t *testing.T) {
	for _, count := range []int{1, 8} {
		withOrigin(t, func(o *origin) {
			o.mix(2)
			edges := o.siblings(count)
			follow := func(when string) {
				if late := o.followAt(edges, 6); late > 2*pollTick {
					t.Errorf("%d edges, %s: a part came %v after its commit", count, when, late)
				}
			}
			follow("with no log")
			o.log = o.openLog(7, "r")
			follow("in a log")
			_ = ledger.CloseLog(t.Context(), o.ledger, o.log.ID)
			o.log = o.openLog(8, "r")
			follow("in the next log")
			o.head.Ended = true
			time.AfterFunc(time.Second, o.commit)
			for _, s := range edges {
				o.expect(get(s.hls, reloadFor("r", o.head.Next)), http.StatusOK, endTag)
			}
		})
	}
}

func TestALateRoomInALogTakesNoMoreReadsAndIsAnnouncedAtOnce(t *testing.T) {
	for _, takenOver := range []bool{false, true} {
		for _, by := range []time.Duration{2500 * time.Millisecond, 5 * time.Second, 20 * time.Second} {
			withOrigin(t, func(o *origin) {
				o.log = o.openLog(7, "r")
				o.mix(2)
				edges := o.siblings(1)
				o.followAt(edges, 40)
				before := o.reads.Load()
				o.followAt(edges, int(by/feed.SegmentDuration*feed.PartsPerSegment)+2)
				usual := o.reads.Load() - before
				if takenOver {
					dead := o.log
					o.log = o.openLog(8)
					time.AfterFunc(time.Second, func() {
						_ = ledger.CloseLog(t.Context(), o.ledger, dead.ID)
						o.log.takeOver("r")
					})
				}
				delay := o.pause(edges, by)
				reads := o.reads.Load() - before - usual
				t.Logf("%v late, taken over %t: %d reads against %d; announced after %v", by, takenOver, reads, usual, delay)
				if reads > usual || delay > pollTick+lagStep {
					t.Fail()
				}
				if late := o.followAt(edges, 4); late > 2*pollTick || o.hints.Load() != 0 {
					t.Errorf("afterwards a part came %v late, and %d keys are still watched", late, o.hints.Load())
				}
			})
		}
	}
}

func TestALateRoomInABusyLogTakesNoMoreReadsAfterItsFirstSecond(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.log = o.openLog(7, "r", "busy")
		o.log.keepBusy("busy")
		o.mix(2)
		edges := o.siblings(1)
		o.followAt(edges, 40)
		before := o.reads.Load()
		o.followAt(edges, 42)
		usual := o.reads.Load() - before
		delay := o.pause(edges, 20*time.Second)
		if reads := o.reads.Load() - before - usual; reads > usual+int64(time.Second/pollTick) || delay > feed.PartLength+pollTick {
			t.Errorf("%d reads against %d; announced after %v", reads, usual, delay)
		}
	})
}

func TestTwoThousandLateRoomsInALogAddNoReadsAndTwoWatches(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.log = o.openLog(7, "r")
		o.mix(2)
		late := make([]room.ID, 2000)
		for i := range late {
			late[i] = room.ID(fmt.Sprint("late", i))
		}
		o.openLog(8, late...)
		edges, ctx := o.siblings(1), o.t.Context()
		for _, id := range late {
			go func() {
				for ctx.Err() == nil {
					_, _ = edges[0].heads.await(ctx, id, 2)
				}
			}()
		}
		o.followAt(edges, 6)
		before := o.reads.Load()
		delay := o.followAt(edges, 10)
		if reads := o.reads.Load() - before; reads > 3*10 || delay > 2*pollTick || o.hints.Load() > 4 {
			t.Errorf("ten parts took %d reads and came up to %v late, and %d keys are watched", reads, delay, o.hints.Load())
		}
	})
}

func TestAnUnreadableDirectoryRefusesNoViewerOfARoomThatGoesOn(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		withOrigin(t, func(o *origin) {
			o.log = o.openLog(7, "r", "unlucky")
			o.mix(4)
			o.openLog(8, "elsewhere")
			lost := o.log.commit("unlucky", &o.head)
			if o.saved.Delete(lost); hangs {
				o.saved.Store(lost, hanging{})
			}
			edge := o.edge()
			var viewers sync.WaitGroup
			for id, limit := range map[room.ID]time.Duration{"r": feed.PartLength + 3*pollTick, "elsewhere": pollTick} {
				viewers.Go(func() {
					if r := edge(string(id) + "/" + replayName); r.Code != http.StatusOK || r.took > limit {
						t.Errorf("a new viewer of room %s gets %d after %v: %s", id, r.Code, r.took, r.Body)
					}
				})
			}
			viewers.Go(func() { o.expect(edge("unlucky/"+replayName), http.StatusServiceUnavailable, "stores") })
			o.mix(4)
			viewers.Wait()
		})
	}
}

func TestAHeadThatTheStoresDoNotGiveRenewsNoLease(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.log = o.openLog(7, "r")
		o.mix(4)
		s := o.start(nil)
		o.expect(get(s, "r/0.m4s"), http.StatusOK, "<0><1>")
		o.add()
		directory := o.log.commit("r", &o.head)
		saved, _ := o.saved.LoadAndDelete(directory)
		for began := time.Now(); time.Since(began) < ledger.HeadLease; time.Sleep(pollTick) {
			o.expect(get(s, "r/"+replayName), http.StatusServiceUnavailable, "stores")
			o.expect(get(s, reloadFor("r", 4)), http.StatusServiceUnavailable, "stores")
		}
		if s.heads.known("r") != nil {
			t.Error("the older head is still served")
		}
		o.saved.Store(directory, saved)
		o.expect(get(s, reloadFor("r", 4)), http.StatusOK, "2.0.m4s")
	})
}

func TestAFeedKeepsUpWithStoresThatTakeLongerThanAPoll(t *testing.T) {
	withOrigin(t, func(o *origin) {
		const slow = 3 * pollTick
		o.log = o.openLog(7, "r", "busy")
		o.log.keepBusy("busy")
		o.mix(2)
		o.storeDelay.Store(int64(slow))
		edges := o.siblings(1)
		o.followAt(edges, 4)
		// One read each is for the directory, the head and the part.
		if late := o.followAt(edges, 20); late > 3*slow+2*pollTick {
			t.Errorf("a part came %v after its commit", late)
		}
	})
}

func TestADeletionEndsAFeedThatIsInALog(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.log = o.openLog(7, "r")
		o.mix(4)
		edge := o.edge()
		o.expect(edge("r/"+replayName), http.StatusOK, "1.m4s")
		_ = ledger.DeleteRecordings(t.Context(), o.ledger, feed.PackID{Writer: 9}, "r")
		o.expect(edge("r/"+replayName), http.StatusNotFound, "no such room")
	})
}

func TestAProposalIsReadOnceUnlessThatFails(t *testing.T) {
	withOrigin(t, func(o *origin) {
		p, ref := newProposals(o.beginFetch), o.save([]byte("head"))
		saved, _ := o.saved.LoadAndDelete(ref)
		if _, err := p.begin(ref)(); err == nil {
			t.Fatal("a proposal that no store has was read")
		}
		o.saved.Store(ref, saved)
		for range feed.SegmentDuration / pollTick {
			if data, err := p.begin(ref)(); string(data) != "head" || o.fetches.Load() != 2 {
				t.Fatalf("after %d fetches the proposal is %q, and %v", o.fetches.Load(), data, err)
			}
			time.Sleep(pollTick / 2)
		}
		for range 3 {
			time.Sleep(feed.SegmentDuration)
			p.begin(feed.Ref{})
		}
		if p.recent[ref] != nil || p.older[ref] != nil {
			t.Error("the proposal is still kept")
		}
	})
}
