package recovery

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

func TestARecoveryRefusesTheStoresOfAnotherCellThatIsServing(t *testing.T) {
	t.Parallel()
	other, emptied := newCell(t), memory.New()
	other.publish("theirs", "ab")
	other.replaceLedger(other.kv) // Its stores note their ledger, which lives on.
	other.serving.Store(true)
	for _, force := range []bool{false, true} {
		r := other.recovery()
		r.kv, r.remains, r.force = emptied, must(ledger.ReadRemains(t.Context(), emptied)), force
		err := r.run(t.Context())
		if cell := must(ledger.ReadIdentity(t.Context(), emptied)).Cell; cell != "" || !strings.Contains(err.Error(), "a running ledger") {
			t.Errorf("the recovery returned %v, and left a ledger of cell %q", err, cell)
		}
	}
	other.publish("theirs", "cd.")
	other.archive()
	if got := other.feeds("theirs"); got != "theirs=abcd" {
		t.Errorf("the other cell has %s", got)
	}
}

func TestARecoveryRefusesTheStoresOfAnotherCellWhoseLedgerIsDown(t *testing.T) {
	t.Parallel()
	other := newCell(t)
	other.publish("theirs", "ab")
	other.superblock.Name = "store-0"
	other.replaceLedger(memory.New())
	attempt := func() error {
		r := other.recovery()
		r.force, r.wait = true, 100*time.Millisecond
		return r.run(t.Context())
	}
	object := func(s ledger.Superblock) {
		why := (&ledger.Mismatch{Superblock: s}).Error()
		other.do(ledger.PutJSON("objections/"+s.Name, map[string]any{"why": why, "foreign": true}))
	}
	object(ledger.Superblock{Identity: ledger.NewIdentity(), Name: "store-0"}) // The ledger's own store has the same name.
	if err := attempt(); err == nil || !strings.Contains(err.Error(), "--cell-id "+other.superblock.Cell) {
		t.Errorf("the recovery returned %v", err)
	}
	if cell := must(ledger.ReadIdentity(t.Context(), other.kv)).Cell; cell != "" {
		t.Fatalf("it has left a ledger of cell %s", cell)
	}
	object(other.superblock)
	check(attempt())
}

func TestOnlyARunningLedgerMovesTheMarkOfABucket(t *testing.T) {
	// Each case has the shared superblock's writer and revision, second by second.
	for marks, running := range map[string]bool{
		"a1 a1 a1 a1 a1 a1 a1": false,
		"a1 a2 a2 b3 b3 c4 c4": false, // Each node saves the last mark that it had.
		"a1 a2 a3 a4 a5 a6 a7": true,
		"a1 a1 a1 a1 b5 b6 b7": true, // The writer has died, and another takes over.
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			got, err := markMoves(t.Context(), func(context.Context) (ledger.Superblock, error) {
				mark := strings.Fields(marks)[time.Since(began)/time.Second]
				return ledger.Superblock{Name: mark[:1], HighWaterMark: ledger.HighWaterMark{Rev: int64(mark[1])}}, nil
			}, context.Context.Err)
			if got != running || err != nil {
				t.Errorf("%s gives %v, %v", marks, got, err)
			}
		})
	}
}

func TestAmongSeveralCellsTheControlNodesMustHaveTheStoresName(t *testing.T) {
	owner := ledger.Superblock{Identity: ledger.Identity{Cell: "W"}, Service: `[{"id":"W","name":"west"},{"id":"M","name":"main"}]`}
	for given, doubted := range map[string]bool{"": true, "main": true, "west main": true, "west": false} {
		r := recovery{kv: memory.New(), controlsCells: strings.Fields(given)}
		if doubt, err := r.doubtOwner(t.Context(), owner, true); (doubt != nil) != doubted || err != nil {
			t.Errorf("with --cell %q, the doubt is %v (%v)", given, doubt, err)
		}
	}
}

// The control nodes are those of a copy that has the original's secret and name, and no store.
func TestARecoveryRefusesAnOriginalsStoresToItsCopy(t *testing.T) {
	bug := knownbug.Expect(t, "A recovery cannot tell a bare copy of a cell from its new machines")
	original, copied := newCell(t), memory.New()
	original.publish("theirs", "ab")
	original.replaceLedger(original.kv) // Its ledger is only down.
	r := original.recovery()
	if r.kv, r.remains = copied, must(ledger.ReadRemains(t.Context(), copied)); r.run(t.Context()) == nil {
		bug.Errorf("the copy has a ledger of the original's stores")
	}
	original.publish("theirs", "cd.")
	if original.archive(); original.feeds("theirs") != "theirs=abcd" {
		t.Errorf("the original has %s", original.feeds("theirs"))
	}
}

func TestARunningLedgerIsSeenThroughAnyStallOfItsSuperblocksWrites(t *testing.T) {
	for from := time.Duration(0); from < 6*time.Second; from += 700 * time.Millisecond {
		for _, length := range []time.Duration{2 * time.Second, 5 * time.Second, 8 * time.Second, 25 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				stall := time.Now().Add(from)
				stalled := func() bool { return !time.Now().Before(stall) && time.Since(stall) < length }
				running, _ := markMoves(t.Context(), func(context.Context) (s ledger.Superblock, _ error) {
					if s.HighWaterMark.Rev = time.Now().Unix(); stalled() {
						s.HighWaterMark.Rev = stall.Unix()
					}
					return s, nil
				}, func(context.Context) error {
					if stalled() {
						time.Sleep(length - time.Since(stall))
					}
					return nil
				})
				if !running {
					t.Errorf("a stall of %v after %v hides the ledger", length, from)
				}
			})
		}
	}
}
