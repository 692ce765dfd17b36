package relay

import (
	"context"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/sys/machine"
)

// storeDivisor sets the part of the machine's memory that the overdue logs may take.
const storeDivisor = 8

// openStore starts the store of a node's packet logs. Stopping it writes what is left, unless the disk hangs.
func openStore(n *node.Node, syncMbps int) (store *packetlog.Store, stop func()) {
	store = packetlog.Open(filepath.Join(n.Dir, packetlog.Folder), machine.Memory()/storeDivisor)
	store.SyncRate = int64(syncMbps) * 1e6 / 8
	type counts = packetlog.Counts
	for _, m := range []struct {
		name, help string
		of         func(counts) int64
	}{
		{"written", "Overdue media that the tail did not cover. It grows while commits are late.", func(c counts) int64 { return c.Written }},
		{"handed_in", "Media that its feed had passed, and that a store has taken.", func(c counts) int64 { return c.HandedIn }},
		{"dropped", "Unsaved media for which there was neither memory nor a sound disk.", func(c counts) int64 { return c.Dropped }},
	} {
		options := prometheus.CounterOpts{Name: "kiteline_relay_log_" + m.name + "_bytes_total", Help: m.help}
		n.Metrics.MustRegister(prometheus.NewCounterFunc(options, func() float64 { return float64(m.of(store.Counts())) }))
	}
	options := prometheus.GaugeOpts{Name: "kiteline_relay_log_disk_bytes", Help: "What the packet log takes of the relay's disk."}
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(store.Counts().OnDisk) }))
	options = prometheus.GaugeOpts{Name: "kiteline_relay_log_memory_bytes", Help: "Overdue media that the packet log holds in memory."}
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(store.Counts().InMemory) }))

	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		store.Run(ctx)
	}()
	return store, func() {
		if !n.Clock.WasSetBack() { // Otherwise an offset may be older than packets that it seems to cover.
			store.ReleaseSaved()
		}
		cancel()
		select {
		case <-done:
		case <-time.After(packetlog.Window):
		}
	}
}
