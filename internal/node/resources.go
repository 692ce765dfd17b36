package node

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/sys/machine"
)

// benchmarkFile is the file in a relay's or a mixer's folder that remembers its benchmark.
const benchmarkFile = "benchmark.json"

type benchmarkResult struct {
	// For names the boot of the machine and the binary that were measured.
	For          string  `json:"for"`
	RoomsPerCore float64 `json:"rooms_per_core"`
	// Best is the most that the node has since shown with rooms. See [tariff.Speed].
	Best float64 `json:"best,omitempty"`
}

// speed is what a node knows of its cores beyond RoomsPerCore.
type speed struct {
	gauge    *tariff.Gauge // nil without a benchmark
	punctual time.Duration
	saving   sync.Mutex
	result   atomic.Pointer[benchmarkResult]
}

// Benchmark sets RoomsPerCore to what measure returns, unless the operator has set it. A relay or a mixer calls
// it before Announce. The figure is kept until the machine reboots or the binary changes, so a node that
// restarts is back at once, and with the size that its rooms were admitted by.
func (n *Node) Benchmark(measure func() (roomsPerCore float64, _ error)) {
	if n.RoomsPerCore > 0 {
		return
	}
	path, subject := filepath.Join(n.Dir, benchmarkFile), n.resources().Machine+" "+binaryVersion()
	var result benchmarkResult
	data, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(data, &result) != nil || result.For != subject || result.RoomsPerCore <= 0 {
		rooms, err := measure()
		if err != nil {
			n.Log.Warn("the benchmark failed, so admission assumes cores of typical speed; --rooms-per-core gives it a figure", "err", err)
			return
		}
		result = benchmarkResult{For: subject, RoomsPerCore: math.Ceil(rooms)}
		defer n.saveBenchmark()
	}
	n.RoomsPerCore = result.RoomsPerCore
	n.result.Store(&result)
}

func (n *Node) saveBenchmark() {
	n.saving.Lock()
	defer n.saving.Unlock()
	data, _ := json.Marshal(n.result.Load())                           // It fails only for types that JSON cannot express.
	_ = os.WriteFile(filepath.Join(n.Dir, benchmarkFile), data, 0o600) // Without the file, the next start measures again.
}

// Gauge returns the gauge to which a relay or a mixer credits its work, and whose speed goes into its heartbeats. It is nil if the
// operator has set RoomsPerCore. The node shows its speed only while its lateness is at most punctual.
// See [tariff.Gauge] for fixed and full. Call it between Benchmark and Announce.
func (n *Node) Gauge(benchmarked tariff.Cost, fixed, full float64, punctual time.Duration) *tariff.Gauge {
	if result := n.result.Load(); result != nil {
		n.gauge = &tariff.Gauge{Benchmark: result.RoomsPerCore, Price: benchmarked.CPU, Fixed: fixed, Full: full}
		n.gauge.Speed.Best, n.punctual = result.Best, punctual
	}
	return n.gauge
}

func (n *Node) readGauge(used, available time.Duration, stolen float64, late bool) tariff.Speed {
	if n.gauge == nil {
		return tariff.Speed{}
	}
	n.gauge.Stolen(stolen)
	speed := n.gauge.Read(used, available, late)
	n.Log.Debug("gauged", "rooms_per_core", speed.Now, "best", speed.Best, "busy", float64(used)/float64(available), "late", late)
	if result := *n.result.Load(); speed.Best > max(result.Best, result.RoomsPerCore) {
		result.Best = speed.Best
		n.result.Store(&result)
		go n.saveBenchmark() // A heartbeat waits for no disk.
	}
	return speed
}

// BestRoomsPerCore returns RoomsPerCore, or what the node has shown with rooms if that is more.
func (n *Node) BestRoomsPerCore() float64 {
	if result := n.result.Load(); result != nil {
		return max(result.RoomsPerCore, result.Best)
	}
	return n.RoomsPerCore
}

// binaryVersion returns a text that changes when the binary is replaced.
func binaryVersion() string {
	path, _ := os.Executable() // If it fails, so does Stat.
	info, err := os.Stat(path)
	if err != nil {
		return ""
	}
	return fmt.Sprint(info.Size(), "@", info.ModTime().Unix())
}

// resources returns what the node has to work with. The operator's flags override what it finds.
func (n *Node) resources() machine.Resources {
	host := n.Listen
	if net.ParseIP(host).IsUnspecified() {
		host = n.Advertise
	}
	r := machine.Detect(host)
	r.Machine, r.LinkMbps, r.RoomsPerCore = cmp.Or(n.Machine, r.Machine), cmp.Or(n.LinkMbps, r.LinkMbps), n.RoomsPerCore
	if n.Role == ledger.Control {
		r.Connections = connlimit.Process().Size()
	}
	return r
}
