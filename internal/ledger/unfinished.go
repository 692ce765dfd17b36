package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// finishTimeout bounds one try of a [Finisher]. It takes well under a second, unless a store falls silent.
const finishTimeout = time.Minute

// finishedMark is the value of a pack's mark if [Finish] made it. Its writer does not know that the pack is in use.
var finishedMark = []byte("finished")

// A Finisher commits the packs that are saved and that an unverified ledger has not seen committed, as it
// may be a copy from just before they were announced. It is given the addresses of the stores that have approved.
// It returns a disputed [Unverified] if the packs are older than the ledger.
type Finisher func(ctx context.Context, kv KV, stores []string) error

// ErrUncopied is a [Finisher]'s error for a pack that can get no second copy.
var ErrUncopied = &Unverified{Why: "the ledger has started from its disks, " +
	"and waits for space: parts that may have been announced are on one store, or in one zone, " +
	"and no other takes a copy; free some space on the full stores, start those that are down, or add one"}

// A StoreFailure says that the store at an address did not answer.
type StoreFailure struct {
	Addr string
	Err  error
}

func (f *StoreFailure) Error() string { return fmt.Sprintf("the store at %s: %v", f.Addr, f.Err) }

func (f *StoreFailure) Unwrap() error { return f.Err }

// Finish is a [Finisher]'s commit, of up to [HeadsPerTxn] rooms. It may be interrupted, and tried afresh.
func Finish(ctx context.Context, kv KV, packs []feed.PackID, advances []Advance) error {
	ops := map[string]Op{}
	for _, id := range packs {
		ops[packKey(keptPrefix, id)], ops[settledKey(id.Writer)] = Put(packKey(keptPrefix, id), finishedMark), enrol(id.Writer)
	}
	for batch := range slices.Chunk(slices.Collect(maps.Values(ops)), HeadsPerTxn) {
		if _, err := kv.Do(ctx, Txn{Then: batch}); err != nil {
			return fmt.Errorf("mark the packs of unfinished commits: %w", err)
		}
	}
	var t Txn
	for _, a := range advances {
		t.If, t.Then = append(t.If, Unchanged(HeadKey(a.Room), a.From)), append(t.Then, Put(HeadKey(a.Room), a.Head.Encode()))
	}
	res, err := kv.Do(ctx, t)
	if err == nil && !res.OK {
		err = ErrChanged // Another control node has done it.
	}
	if err != nil {
		return fmt.Errorf("finish the commits of %d rooms: %w", len(advances), err)
	}
	return nil
}

// unverifiedLedger is a ledger for as long as some compares hold, which name its verification. Its calls have their own deadlines.
type unverifiedLedger struct {
	kv   KV
	hold []Compare
}

func (d unverifiedLedger) Do(ctx context.Context, t Txn) (Result, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderlessTimeout)
	defer cancel()
	if !t.Writes() {
		return d.kv.Do(ctx, t)
	}
	res, err := d.kv.Do(ctx, Txn{If: d.hold, Then: []Op{Nest(t)}})
	if err != nil {
		return Result{}, err
	}
	if !res.OK {
		return Result{}, ErrChanged
	}
	return res.Ops[0], nil
}

// finishCommits runs the node's Finisher. It leaves out a store that fails, and returns an [Unverified] if the others are too few.
func (w *witness) finishCommits(ctx context.Context, kv KV, h review, storage string) error {
	for all := true; w.finisher != nil && h.hasRooms; all = false {
		var stores []string
		for _, v := range h.approvals {
			if v.Storage == storage {
				stores = append(stores, v.Addr)
			}
		}
		err := w.finisher(ctx, kv, stores)
		noStoreHasSpace := all && errors.Is(err, ErrUncopied)
		if err == nil || errors.Is(err, ErrChanged) || Refused(err) || noStoreHasSpace {
			return err
		}
		slog.Warn("cannot read the packs that were saved as the ledger stopped", "err", err)
		failure, ok := errors.AsType[*StoreFailure](err)
		if ok {
			maps.DeleteFunc(h.approvals, func(_ string, v approval) bool { return v.Addr == failure.Addr })
		}
		if !ok || len(h.silentStores(storage)) > 0 {
			_, _ = kv.Do(ctx, Txn{Then: []Op{deleteAll(approvalsPrefix)}}) // The stores verify it again, from where they now are.
			return &Unverified{Why: "the ledger has started from its disks, and waits for the packs that it may lack: " + err.Error()}
		}
	}
	return nil
}
