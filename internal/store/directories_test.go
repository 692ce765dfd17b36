package store

import (
	"context"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

func TestADirectoryOutlastsItsRoomsForAsLongAsALogMayListIt(t *testing.T) {
	h, ctx, id := newHistory(t, 1), t.Context(), roomNumber(0)
	log, err := ledger.OpenLog(ctx, h.kv, ledger.LogID{Writer: 7, Term: 1}, ledger.Holder{})
	h.check(err)
	var directories []feed.Ref
	for seq := range uint64(3) {
		b := pack.NewBuilder(feed.PackID{Writer: 7, Seq: seq})
		row := commitlog.Row{Slot: 1, Proposal: b.Add(pack.Label{Room: id, Kind: pack.Proposal}, []byte(id))}
		directories = append(directories, commitlog.Directory{row}.AddTo(b, log.ID))
		h.check(h.Write(ctx, b.Finish()))
	}
	settle := func(upTo uint64) {
		writers, err := ledger.Writers(ctx, h.kv)
		h.check(err)
		h.check(ledger.Settle(ctx, h.kv, recoveredWriter(writers, 7), upTo, upTo))
	}
	want := func(when string, kept ...bool) {
		t.Helper()
		for i, ref := range directories {
			if entries, _ := pack.Contents(ref.Pack, h.packs[7][i]); (len(entries) > 0) != kept[i] || h.holders(id) > 0 {
				t.Fatalf("%s, pack %d has %d entries, and %d packs have the room", when, i, len(entries), h.holders(id))
			} else if kept[i] && !ref.Proves(pack.Slice(h.packs[7][i], ref)) {
				t.Fatalf("%s, the directory of pack %d has changed", when, i)
			}
		}
	}
	listing := ledger.LogState{Commits: 1, Directories: directories[1:2]}
	_, err = ledger.AppendToLog(ctx, h.kv, &ledger.Append{Log: log, Next: listing, Packs: []uint64{0, 1}})
	h.check(err)
	settle(2)
	h.delete(id)

	h.unwitnessed = true
	h.start()
	want("with no witness", true, true, true)
	h.unwitnessed = false
	h.erase()
	want("with one pack listed and one unsettled", false, true, true)
	h.start()
	settle(3)
	h.erase()
	want("after a restart, with all settled", false, true, false)
	for range 2 { // The first sweep closes the log, whose mixer is gone.
		h.check(ledger.SweepLogs(ctx, h.kv))
	}
	h.erase()
	want("once the log is forgotten", false, false, false)
}

func (h *history) witness(context.Context) bool { return !h.unwitnessed }
