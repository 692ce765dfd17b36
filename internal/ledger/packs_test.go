package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

// Commits race with collectors that act on old readings and with any bounds.
func TestAPackIsNeverBothCommittedAndVoid(t *testing.T) {
	const writer, packs = 0xabc, 12
	ctx := t.Context()
	rapid.Check(t, func(t *rapid.T) {
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		kv := memory.New()
		_, err := kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.NewFeed("r", feed.Standard)}})
		must(err)
		_, err = ledger.Claim(ctx, kv, writer, []ledger.Bid{{Room: "r", Epoch: 1}})
		must(err)
		var readings []ledger.Writer
		read := func() ledger.Writer {
			writers, err := ledger.Writers(ctx, kv)
			must(err)
			readings = append(readings, writers[0])
			return writers[0]
		}
		read()
		committed := map[uint64]bool{}
		bound := rapid.Uint64Range(0, packs)
		t.Repeat(map[string]func(*rapid.T){
			"read": func(*rapid.T) { read() },
			"commit": func(t *rapid.T) {
				seq := rapid.Uint64Range(0, packs-1).Draw(t, "seq")
				if _, err := ledger.Commit(ctx, kv, feed.PackID{Writer: writer, Seq: seq}, nil); !errors.Is(err, ledger.ErrVoid) {
					must(err)
					committed[seq] = true
				}
			},
			"settle": func(t *rapid.T) {
				must(ledger.Settle(ctx, kv, rapid.SampledFrom(readings).Draw(t, "reading"), bound.Draw(t, "keep"), bound.Draw(t, "void")))
			},
		})

		must(ledger.Settle(ctx, kv, read(), packs, packs))
		voids, err := ledger.Voids(ctx, kv, writer, 0, packs)
		must(err)
		for seq := range uint64(packs) {
			if slices.Contains(voids, seq) == committed[seq] {
				t.Fatalf("pack %d: committed is %v, and the void are %v", seq, committed[seq], voids)
			}
		}
		if w := read(); w.Settled != packs || len(w.Marked) > 0 {
			t.Fatalf("in the end the writer is %+v", w)
		}
	})
}
