package mixer

import (
	"context"
	"log/slog"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
)

// filedLooks fetches the earlier looks that did not fit into their rooms' seats. It belongs to the goroutine that runs the rounds.
type filedLooks map[room.ID]*lookRead

// A lookRead is one read of a room's filed looks. Its looks may be used once done is closed.
type lookRead struct {
	version uint64 // the [room.FiledLooks.Version] that it covers
	looks   room.Looks
	done    chan struct{}
	cancel  context.CancelFunc
}

// complete adds a room's filed looks to its seats. It reports false while those are being read, and the caller then asks again.
// Until it succeeds the room goes on by its earlier seats, as it does while the mirror is behind.
func (f filedLooks) complete(ctx context.Context, kv ledger.KV, id room.ID, seats *room.Seats) bool {
	read := f[id]
	if seats.FiledLooks.Version == 0 {
		f.forget(id)
		return true
	}
	if read != nil {
		select {
		case <-read.done:
		default:
			return false
		}
	}
	if read == nil || read.version != seats.FiledLooks.Version {
		f[id] = readLooks(ctx, kv, id, seats.FiledLooks.Version)
		return false
	}
	seats.Looks = seats.Looks.With(read.looks)
	return true
}

func (f filedLooks) forget(id room.ID) {
	if read := f[id]; read != nil {
		read.cancel()
		delete(f, id)
	}
}

func readLooks(ctx context.Context, kv ledger.KV, id room.ID, version uint64) *lookRead {
	ctx, cancel := context.WithCancel(ctx)
	read := &lookRead{version: version, done: make(chan struct{}), cancel: cancel}
	go func() {
		defer close(read.done)
		defer cancel()
		for failures := 0; ; failures++ {
			var err error
			if read.looks, err = ledger.ReadLooks(ctx, kv, id); err == nil {
				return
			}
			if slog.Debug("cannot read a room's earlier looks just now", "room", id, "err", err); !clock.Sleep(ctx, retry.Backoff(failures)) {
				return
			}
		}
	}()
	return read
}
