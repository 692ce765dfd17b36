package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/feed"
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
		_, err := kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.NewFeed("r", &feed.Head{Profile: feed.Standard})}})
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
		var forgotten []uint64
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
			"forget": func(*rapid.T) {
				voids, err := ledger.ReadVoids(ctx, kv)
				must(errors.Join(err, ledger.ForgetVoids(ctx, kv, voids.UpTo(voids.Rev))))
				for _, v := range voids.Packs {
					forgotten = append(forgotten, v.ID.Seq)
				}
			},
			"settle": func(t *rapid.T) {
				must(ledger.Settle(ctx, kv, rapid.SampledFrom(readings).Draw(t, "reading"), bound.Draw(t, "keep"), bound.Draw(t, "void")))
			},
		})

		must(ledger.Settle(ctx, kv, read(), packs, packs))
		voids, err := ledger.Voids(ctx, kv, writer, 0, packs)
		must(err)
		voids = append(voids, forgotten...)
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

func TestACommitThatIsRepeatedAfterItsPackWasSettledGetsTheRightAnswer(t *testing.T) {
	ctx, kv := t.Context(), memory.New()
	res, err := kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.NewFeed("r", &feed.Head{Profile: feed.Standard})}})
	kept, void := feed.PackID{Writer: 1}, feed.PackID{Writer: 1, Seq: 1}
	first := []ledger.Advance{{Room: "r", From: res.Rev, Head: feed.Head{Profile: feed.Standard, Epoch: 1}}}
	verdicts, failure := ledger.Commit(ctx, kv, kept, first)
	writers, _ := ledger.Writers(ctx, kv)
	err = errors.Join(err, failure, ledger.Settle(ctx, kv, writers[0], 10, 10), ledger.ForgetVoids(ctx, kv, []feed.PackID{void}))
	if err != nil {
		t.Fatal(err)
	}
	second := []ledger.Advance{{Room: "r", From: verdicts[0].Head.Rev, Head: feed.Head{Profile: feed.Standard, Epoch: 2}}}
	if _, err := ledger.Commit(ctx, kv, void, second); !errors.Is(err, ledger.ErrVoid) {
		t.Errorf("the commit of a void pack that was forgotten gives %v", err)
	}
	if again, err := ledger.Commit(ctx, kv, kept, first); err != nil || !again[0].Committed || again[0].Head.Rev != verdicts[0].Head.Rev {
		t.Errorf("a repeat gives %+v (%v)", again, err)
	}
}
