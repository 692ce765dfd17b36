package control

import (
	"context"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestTheDeletionOfARoomThatARecoveryDidNotFindIsSavedForTheNext(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{}), t.Context()
	var tombstones atomic.Int32
	f.servers[0].deleter = catalog.NewDeleter(f.kv, func(context.Context, pack.Pack) error { tombstones.Add(1); return nil })
	const id = "5k3d656a3ciz4des"
	if must(f.operator.DeleteRecording(ctx, id)); tombstones.Load() != 0 {
		t.Error("a cell that knows all of its rooms has recorded the deletion of another")
	}
	f.noteRecovery()
	must(f.operator.DeleteRecording(ctx, id))
	if status := must(f.servers[0].statusOf(ctx, id)); tombstones.Load() != 1 || status != catalog.Deleted {
		t.Errorf("the deletion has saved %d tombstones, and the room's status is %v", tombstones.Load(), status)
	}
}

func TestARoomThatNeverExistedHasNotEndedByItsDeletion(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{}), t.Context()
	const id = "5k3d656a3ciz4des"
	f.noteRecovery()
	must(f.operator.DeleteRecording(ctx, id))
	_, read := f.operator.Room(ctx, id)
	if _, changed := f.operator.EndRoom(ctx, id); api.CodeOf(read) != api.NotFound || api.CodeOf(changed) != api.NotFound {
		t.Errorf("a read gets %v, and a change %v", read, changed)
	}
}

func (f *front) noteRecovery() {
	identity := must(ledger.ReadIdentity(f.Context(), f.kv))
	identity.RecoveryGeneration++
	must(f.kv.Do(f.Context(), ledger.Txn{Then: []ledger.Op{ledger.PutIdentity(identity)}}))
}
