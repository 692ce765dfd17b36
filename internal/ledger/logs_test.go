package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// A testLog is a log as its mixer knows it.
type testLog struct {
	ledger.Log
	t  *testing.T
	kv ledger.KV
}

func openLog(t *testing.T, kv ledger.KV, writer, term uint64) *testLog {
	t.Helper()
	l, err := ledger.OpenLog(t.Context(), kv, ledger.LogID{Writer: writer, Term: term}, ledger.Holder{Node: "mixer", Run: 1})
	must(t, err)
	return &testLog{l, t, kv}
}

func keyOf(t *testing.T, kv ledger.KV, id room.ID) ledger.Head {
	t.Helper()
	heads, err := ledger.Heads(t.Context(), kv, []room.ID{id})
	must(t, err)
	return heads[0]
}

// claim opens a room, and claims it for a slot.
func (l *testLog) claim(id room.ID, slot uint64) ledger.Claimed {
	l.t.Helper()
	head := feed.Head{Profile: feed.Standard, Epoch: 1}
	from := write(l.t, l.kv, ledger.NewFeed(id, &head))
	claimed, err := ledger.ClaimInLog(l.t.Context(), l.kv, &l.Log, []ledger.LogClaim{{Room: id, From: from, Head: head, Slot: slot}})
	must(l.t, err)
	return claimed[0]
}

// next returns an append that lists one directory for each pack.
func (l *testLog) next(heads []ledger.HeadCopy, packs ...uint64) *ledger.Append {
	a := &ledger.Append{Log: l.Log, Next: ledger.LogState{Commits: l.Commits + 1}, Packs: packs, Heads: heads}
	for _, seq := range packs {
		id := feed.PackID{Writer: l.ID.Writer, Seq: seq}
		a.Next.Directories = append(a.Next.Directories, feed.Ref{Pack: id, Offset: 7, Size: 9, CRC: 1 << 31})
	}
	return a
}

func (l *testLog) append(a *ledger.Append) ledger.AppendVerdict {
	l.t.Helper()
	v, err := ledger.AppendToLog(l.t.Context(), l.kv, a)
	if must(l.t, err); v.Committed {
		l.LogState, l.StateRev = a.Next, v.StateRev
	}
	return v
}

func (l *testLog) stored() *ledger.Log {
	l.t.Helper()
	view, err := ledger.ReadLogs(l.t.Context(), l.kv)
	must(l.t, err)
	return view.Logs.Of(l.ID)
}

func TestAnAppendAppliesOnceAndNeverAfterItsLogIsClosed(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		l := openLog(t, kv, 0xa, 1)
		first := l.next(nil, 2, 0)
		if once, again := l.append(first), l.append(first); !once.Committed || again != once {
			t.Fatalf("an append gives %+v, and its repeat %+v", once, again)
		}
		if got := l.stored(); got.Holder != l.Holder || got.OpenRev != l.OpenRev || !slices.Equal(got.Directories, first.Next.Directories) {
			t.Fatalf("the ledger has %+v", got)
		}
		writers, err := ledger.Writers(t.Context(), kv)
		if must(t, err); !slices.Equal(writers[0].Marked, []uint64{0, 2}) {
			t.Errorf("the marked packs are %v", writers[0].Marked)
		}
		if empty := l.append(&ledger.Append{Log: l.Log, Next: l.LogState}); !empty.Committed || l.stored().StateRev != l.StateRev {
			t.Errorf("an empty append gives %+v", empty)
		}

		must(t, ledger.CloseLog(t.Context(), kv, l.ID))
		_, appendErr := ledger.AppendToLog(t.Context(), kv, l.next(nil, 1))
		_, emptyErr := ledger.AppendToLog(t.Context(), kv, &ledger.Append{Log: l.Log})
		_, claimErr := ledger.ClaimInLog(t.Context(), kv, &l.Log, []ledger.LogClaim{{Room: "r", Slot: 1}})
		for _, err := range []error{appendErr, emptyErr, claimErr} {
			if !errors.Is(err, ledger.ErrLogClosed) {
				t.Errorf("a closed log gives %v", err)
			}
		}
		if again := openLog(t, kv, 0xa, 1); again.IsOpen() || again.StateRev != l.StateRev {
			t.Errorf("a late copy of its opening leaves %+v", again.Log)
		}
	})
}

func TestAnAppendOfAVoidPackIsRefusedWhole(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		l := openLog(t, kv, 0xa, 1)
		writers, err := ledger.Writers(t.Context(), kv)
		must(t, err)
		must(t, ledger.Settle(t.Context(), kv, writers[0], 2, 2))
		if v := l.append(l.next(nil, 2, 1)); v.Committed || v.Settled != 2 || l.stored().Commits != 0 {
			t.Errorf("packs 1 and 2 get %+v", v)
		}
		if v := l.append(l.next(nil, 2)); !v.Committed {
			t.Errorf("pack 2 alone gets %+v", v)
		}
	})
}

func TestAHeadIsCopiedOnlyWhileItsTenureLasts(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		l := openLog(t, kv, 0xa, 1)
		revoked := write(t, kv, ledger.Put(ledger.RevocationKey("kept"), nil))
		if c := l.claim("kept", 255); c.Tenure != (ledger.Tenure{Log: l.ID, Slot: 255}) || c.RevocationRev != revoked {
			t.Fatalf("the claim gives %+v", c)
		}
		l.claim("released", 2)
		l.claim("deleted", 3)
		l.claim("claimed-anew", 5)
		write(t, kv, ledger.Put(ledger.HeadKey("deleted"), nil))
		head := feed.Head{Profile: feed.Standard, Epoch: 1, Messaged: 9}
		l.append(l.next([]ledger.HeadCopy{
			{Room: "kept", Slot: 255, Head: head}, {Room: "released", Slot: 2, Head: head, Release: true},
			{Room: "deleted", Slot: 3, Head: head, Release: true}, {Room: "claimed-anew", Slot: 4, Head: head, Release: true},
		}))
		wants := map[room.ID]string{"kept": "9 255 false", "released": "9 0 false", "deleted": "0 0 true", "claimed-anew": "0 5 false"}
		for id, want := range wants {
			if h := keyOf(t, kv, id); fmt.Sprint(h.Messaged, h.Tenure.Slot, h.Deleted) != want {
				t.Errorf("the key of %s has %+v, want %s", id, h, want)
			}
		}
	})
}

func TestTheLargestAppendFitsBehindAFence(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		l := openLog(t, kv, 0xa, 1)
		var heads []ledger.HeadCopy
		for i := range ledger.WritesPerAppend - 1 {
			heads = append(heads, ledger.HeadCopy{Room: room.ID(fmt.Sprint("room-", i)), Slot: 1})
		}
		l.kv = fencedKV{kv}
		if v := l.append(l.next(heads, 0)); !v.Committed {
			t.Errorf("it gets %+v", v)
		}
	})
}

// fencedKV nests each transaction under as many compares as a node's fence has at most.
type fencedKV struct{ ledger.KV }

func (f fencedKV) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	res, err := f.KV.Do(ctx, ledger.Txn{If: slices.Repeat([]ledger.Compare{ledger.Absent("none")}, 4), Then: []ledger.Op{ledger.Nest(t)}})
	if err != nil {
		return res, err
	}
	return res.Ops[0], nil
}

func TestAMixerThatCommitsHeadsCannotClaimFromACheckpoint(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		before := openLog(t, kv, 0xa, 1).claim("r", 1)
		if _, err := ledger.Claim(t.Context(), kv, 0xb, []ledger.Bid{{Room: "r", Epoch: 2}}); err == nil || keyOf(t, kv, "r").Rev != before.Rev {
			t.Errorf("the claim gives %v, and leaves %+v", err, keyOf(t, kv, "r"))
		}
		res, err := kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Get(ledger.HeadKey("r"))}})
		must(t, err)
		if _, err := feed.DecodeHead(res.Ops[0].Entry().Value); err == nil {
			t.Error("a build that knows no logs takes the checkpoint for the head")
		}
	})
}

func TestASweepForgetsOnlyClosedLogsThatNoHeadNames(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		node, err := ledger.Register(t.Context(), kv, ledger.Node{Name: "well", Role: ledger.Mixer})
		must(t, err)
		well, err := ledger.OpenLog(t.Context(), kv, ledger.LogID{Writer: 0xc, Term: 1}, ledger.Holder{Node: node.Name, Run: node.Run})
		must(t, err)
		named, empty := openLog(t, kv, 0xa, 1), openLog(t, kv, 0xb, 1) // Their mixer is not listed.
		named.claim("r", 1)
		named.append(named.next(nil, 4))
		for range 2 {
			must(t, ledger.SweepLogs(t.Context(), kv))
		}
		view, err := ledger.ReadLogs(t.Context(), kv)
		must(t, err)
		if !view.Logs.Of(well.ID).IsOpen() || named.stored().IsOpen() || named.stored().Commits != 1 || empty.stored().StateRev != 0 {
			t.Errorf("the logs are %+v", view.Logs)
		}
		listed, err := ledger.ListedPacks(t.Context(), kv)
		if must(t, err); len(listed) != 1 || !listed[feed.PackID{Writer: 0xa, Seq: 4}] {
			t.Errorf("the listed packs are %v", listed)
		}
	})
}

func TestARaiseKeepsItsPacksAndClosesTheLog(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		l := openLog(t, kv, 0xa, 1)
		l.append(l.next(nil, 0))
		saved := l.next(nil, 1, 3).Next.Directories
		must(t, ledger.RaiseLog(t.Context(), kv, &l.Log, saved))
		if got := l.stored(); got.IsOpen() || !slices.Equal(got.Directories, slices.Concat(l.Directories, saved)) {
			t.Errorf("the log is %+v", got)
		}
		writers, err := ledger.Writers(t.Context(), kv)
		if must(t, err); !slices.Equal(writers[0].Marked, []uint64{0, 1, 3}) || writers[0].Committed(1) {
			t.Errorf("the writer is %+v", writers[0])
		}
		if err := ledger.RaiseLog(t.Context(), kv, &l.Log, nil); !errors.Is(err, ledger.ErrChanged) {
			t.Errorf("a second control node gets %v", err)
		}
	})
}

func TestALogSaysWhichSlotsItMayHaveReleased(t *testing.T) {
	var s ledger.LogState
	for slot := range uint64(100) {
		s.NoteRelease(slot)
	}
	onlyTheLast := s.MayHaveReleased(99, 99) && !s.MayHaveReleased(98, 99)
	if !onlyTheLast || s.MayHaveReleased(500, 40) || !s.MayHaveReleased(500, 10) || len(s.Released) > 64 {
		t.Errorf("the state is %+v", s)
	}
}

// A cold start could not tell that such a claim had been lost, if it found the room's earlier tenure.
func TestNoHeadIsClaimedWithoutALogOnceALogHasBeenOpened(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		openLog(t, kv, 0xa, 1)
		rev := write(t, kv, ledger.NewFeed("released", &feed.Head{Profile: feed.Standard}))
		_, err := ledger.Claim(t.Context(), kv, 0xb, []ledger.Bid{{Room: "released", Epoch: 2}})
		if err == nil || keyOf(t, kv, "released").Rev != rev {
			t.Errorf("the claim gives %v, and leaves %+v", err, keyOf(t, kv, "released"))
		}
	})
}

func TestAClaimFromAnOldReadOrOfARoomThatIsWonOnlyReads(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		l := openLog(t, kv, 0xa, 1)
		won, changed := l.claim("won", 1), l.claim("changed", 2)
		revoked := write(t, kv, ledger.Put(ledger.RevocationKey("won"), nil))
		claimed, err := ledger.ClaimInLog(t.Context(), kv, &l.Log, []ledger.LogClaim{
			{Room: "won", Slot: 1, OnlyRead: true}, {Room: "changed", From: changed.Rev - 1, Slot: 3}, {Room: "none", Slot: 4, OnlyRead: true},
		})
		must(t, err)
		if claimed[0].Rev != won.Rev || claimed[0].RevocationRev != revoked || claimed[1].Tenure != changed.Tenure || claimed[2].Rev != 0 {
			t.Errorf("the claims give %+v", claimed)
		}
	})
}
