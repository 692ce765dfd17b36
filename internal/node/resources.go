package node

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"

	"kiteline.dev/kiteline/internal/machine"
)

// benchmarkFile is the file in a relay's or a mixer's folder that remembers its benchmark.
const benchmarkFile = "benchmark.json"

type benchmarkResult struct {
	// For names the boot of the machine and the binary that were measured.
	For          string  `json:"for"`
	RoomsPerCore float64 `json:"rooms_per_core"`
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
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &result) != nil || result.For != subject || result.RoomsPerCore <= 0 {
		rooms, err := measure()
		if err != nil {
			n.Log.Warn("the benchmark failed, so admission assumes cores of typical speed; --rooms-per-core gives it a figure", "err", err)
			return
		}
		result = benchmarkResult{subject, math.Ceil(rooms)}
		data, _ = json.Marshal(result)      // It fails only for types that JSON cannot express.
		_ = os.WriteFile(path, data, 0o600) // Without the file, the next start measures again.
	}
	n.RoomsPerCore = result.RoomsPerCore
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
	return r
}
