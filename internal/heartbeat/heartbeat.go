// Package heartbeat is how a node tells control that it is alive, and how it is doing.
package heartbeat

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/space"
)

// Report is a node's sign of life, and its report to admission and placement.
// Beats pass through the ledger, so a node that cannot commit is silent for
// every observer alike. Each role fills in what applies to it.
type Report struct {
	// Run is the life of the process that sent the beat.
	Run uint64 `json:"run"`
	// At is when it was sent.
	At clock.Time `json:"at,omitempty"`
	// Prompt says that a control node hears other beats without delay.
	Prompt bool `json:"prompt,omitempty"`
	// Cores is how many cores the node may use, and Busy how many it has kept
	// busy lately. Nodes with the same CoreSet have those cores between them.
	Cores   float64 `json:"cores,omitempty"`
	Busy    float64 `json:"busy,omitempty"`
	CoreSet string  `json:"core_set,omitempty"`
	// Luxury is the part of Busy that a full node would do without.
	Luxury float64 `json:"luxury,omitempty"`
	// Lateness is how long datagrams have lately waited in the socket of a relay's slowest loop. It is 5 to 20 ms on
	// a relay that keeps up, and grows with every moment on one whose loop is stuck.
	Lateness time.Duration `json:"lateness,omitempty"`
	// Shelters says that some room's speakers are using this relay, its standby.
	Shelters bool `json:"shelters,omitempty"`
	// Throughput is how many bytes a second a store judges that it can sync.
	Throughput float64 `json:"throughput,omitempty"`
	// DiskFree is the bytes that a store has left for packs, or a member of the ledger for its
	// growth, and DiskSize the size of their file system. The next two say the same of inodes.
	DiskFree   int64 `json:"disk_free,omitempty"`
	DiskSize   int64 `json:"disk_size,omitempty"`
	InodesFree int64 `json:"inodes_free,omitempty"`
	Inodes     int64 `json:"inodes,omitempty"`
	// DiskFull says that a store refuses media, or that a member cannot start etcd, for lack of space.
	DiskFull bool `json:"disk_full,omitempty"`
	// Covers names the stores that have been down for a while, once this store holds
	// every pack that is its to keep without them.
	Covers []string `json:"covers,omitempty"`
	// Unreachable names the relays and stores that the node cannot reach.
	Unreachable []string `json:"unreachable,omitempty"`
	// Trip is the least time that any of the node's last few beats took to commit.
	Trip time.Duration `json:"trip,omitempty"`
	// Behind names the nodes that most of a mixer's feeds are late on: itself, and relays.
	Behind []string `json:"behind,omitempty"`
	// Backlog says that a mixer holds parts that have awaited their commit for longer than
	// a relay could replay them to another mixer.
	Backlog bool `json:"backlog,omitempty"`
	// Real says that a mixer has the real engine.
	Real bool `json:"real,omitempty"`
	// Late names speakers whose frames always reach a mixer too late to be mixed.
	Late []Guest `json:"late,omitempty"`
}

// SetDisk fills in the fields that describe the node's disk.
func (b *Report) SetDisk(free, size space.Amount, full bool) {
	b.DiskFree, b.DiskSize, b.InodesFree, b.Inodes, b.DiskFull = free.Bytes, size.Bytes, free.Inodes, size.Inodes, full
}

// Guest names a speaker across the cell.
type Guest struct {
	Room    room.ID      `json:"room"`
	Speaker room.Speaker `json:"speaker"`
}

// Interval is how often a node of the role beats. A mixer's death stops
// feeds until control notices it, so mixers beat fastest. Speakers leave a dead
// relay by themselves, and nobody waits for the verdict on the other roles.
func Interval(r ledger.Role) time.Duration {
	switch r {
	case ledger.Mixer:
		return 100 * time.Millisecond
	case ledger.Relay:
		return 200 * time.Millisecond
	default:
		return 500 * time.Millisecond
	}
}

// KeepBeating writes what report returns as n's beat, at the interval of n's
// role, until ctx is done.
func KeepBeating(ctx context.Context, kv ledger.KV, n ledger.Node, report func() Report) {
	// A beat that failed is repeated almost at once: after an election, control
	// counts silence from the moment the ledger moves again.
	const retry = 20 * time.Millisecond
	var trips [4]time.Duration
	for i := 0; ctx.Err() == nil; i++ {
		start, beat := time.Now(), report()
		next := start.Add(Interval(n.Role))
		beat.Run, beat.Trip = n.Run, slices.Min(trips[:])
		if _, err := kv.Do(ctx, ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.BeatKey(n.Name), beat)}}); err != nil {
			next = time.Now().Add(retry)
		} else {
			trips[i%len(trips)] = time.Since(start)
		}
		clock.Sleep(ctx, time.Until(next))
	}
}

// WatchBeats calls hear with every node's last beat, however old, and then with
// each new one, in the ledger's order, until ctx is done. After an outage it may
// repeat the last beats; rev tells those from new ones.
func WatchBeats(ctx context.Context, w ledger.Watcher, hear func(name string, beat Report, rev int64)) {
	w.Watch(ctx, ledger.BeatsPrefix, func(u ledger.Update) {
		for _, e := range u.Events {
			if e.Deleted {
				continue
			}
			beat, err := ledger.Decode[Report](e.Entry)
			if err != nil {
				slog.Error("skipping a beat", "err", err)
				continue
			}
			hear(strings.TrimPrefix(e.Key, ledger.BeatsPrefix), beat, e.Rev)
		}
	})
}
