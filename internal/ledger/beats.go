package ledger

import (
	"context"
	"log/slog"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

// Beat is a node's sign of life, and its report to admission and placement.
// Beats pass through the ledger, so a node that cannot commit is silent for
// every observer alike. Each role fills in what applies to it.
type Beat struct {
	// Run is the life of the process that sent the beat.
	Run uint64 `json:"run"`
	// Cores is how many cores the node may use, and Busy how many it has kept
	// busy lately.
	Cores float64 `json:"cores,omitempty"`
	Busy  float64 `json:"busy,omitempty"`
	// Capacity is the most that the node judges it can carry and Load what it
	// carries now, both in the unit in which its role's work is priced.
	Capacity float64 `json:"capacity,omitempty"`
	Load     float64 `json:"load,omitempty"`
	// Rooms is how many rooms the node serves, and MaxRooms the operator's cap
	// on that, if any.
	Rooms    int `json:"rooms,omitempty"`
	MaxRooms int `json:"max_rooms,omitempty"`
	// Lag is how late the node's work has been lately: a relay's ticks, a
	// mixer's parts, a store's syncs.
	Lag time.Duration `json:"lag,omitempty"`
	// DiskFree and DiskSize are a store's space, in bytes.
	DiskFree int64 `json:"disk_free,omitempty"`
	DiskSize int64 `json:"disk_size,omitempty"`
	// Unreachable names the peers that the node needs and cannot reach.
	Unreachable []string `json:"unreachable,omitempty"`
	// Stuck names rooms that the node cannot serve, and asks to be relieved of.
	Stuck []room.ID `json:"stuck,omitempty"`
}

// BeatInterval is how often a node of the role beats. A mixer's death stops
// feeds until control notices it, so mixers beat fastest. Speakers leave a dead
// relay by themselves, and nobody waits for the verdict on the other roles.
func (r Role) BeatInterval() time.Duration {
	switch r {
	case Mixer:
		return 100 * time.Millisecond
	case Relay:
		return 200 * time.Millisecond
	default:
		return 500 * time.Millisecond
	}
}

// KeepBeating writes what report returns as n's beat, at the interval of n's
// role, until ctx is done.
func KeepBeating(ctx context.Context, kv KV, n Node, report func() Beat) {
	// A beat that failed is repeated almost at once: after an election, control
	// counts silence from the moment the ledger moves again.
	const retry = 20 * time.Millisecond
	for ctx.Err() == nil {
		next := time.Now().Add(n.Role.BeatInterval())
		beat := report()
		beat.Run = n.Run
		if _, err := kv.Do(ctx, Txn{Then: []Op{PutJSON(BeatKey(n.Name), beat)}}); err != nil {
			next = time.Now().Add(retry)
		}
		sleep(ctx, time.Until(next))
	}
}

// WatchBeats calls hear with every node's last beat, however old, and then with
// each new one, in the ledger's order, until ctx is done. After an outage it may
// repeat the last beats; rev tells those from new ones.
func WatchBeats(ctx context.Context, w Watcher, hear func(name string, beat Beat, rev int64)) {
	w.Watch(ctx, BeatsPrefix, func(u Update) {
		for _, e := range u.Events {
			if e.Deleted {
				continue
			}
			beat, err := Decode[Beat](e.Entry)
			if err != nil {
				slog.Error("skipping a beat", "err", err)
				continue
			}
			hear(strings.TrimPrefix(e.Key, BeatsPrefix), beat, e.Rev)
		}
	})
}

// sleep waits for d, or until ctx is done.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
