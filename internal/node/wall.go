package node

import (
	"encoding/json"
	"os"
	"time"
)

// Seams is the content of the file that --seams names. It holds the one fault
// that cannot be applied to a single process from outside.
type Seams struct {
	WallSkewMS int64 `json:"wall_skew_ms"`
}

// Wall returns the node's wall clock, which may step. Use it for what people
// and other systems read, such as a token's expiry, and Clock for all else.
func (n *Node) Wall() time.Time {
	var seams Seams
	if n.Seams != "" {
		text, _ := os.ReadFile(n.Seams)
		_ = json.Unmarshal(text, &seams) // no file, no fault
	}
	return time.Now().Add(time.Duration(seams.WallSkewMS) * time.Millisecond)
}
