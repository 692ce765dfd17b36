// Package bucket is how mixers and edges reach what is saved: on the cell's own
// stores, or in S3. Either way a write that returns is durable, and a read that
// returns is verified.
package bucket

import (
	"context"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A Bucket keeps packs. It orders nothing: that is the ledger's job. It takes none from a node of before the last recovery.
type Bucket interface {
	// Write returns nil once p is durable. It may be repeated, and does not use
	// p's memory after it has returned.
	Write(ctx context.Context, p pack.Pack) error
	// Read returns the bytes that ref proves. The ledger alone says what exists,
	// so an error always means "not now", never "no such thing".
	Read(ctx context.Context, ref feed.Ref) ([]byte, error)
}

// A Client is a node's Bucket.
type Client interface {
	Bucket
	// Begin is Read for a caller with many reads, who need not have a goroutine for each.
	Begin(ctx context.Context, ref feed.Ref) *PendingRead
	// Unreachable names the stores that do not answer this node.
	Unreachable() []string
}

// Lacking returns an error if fewer than need stores are up and in a node's reach. A cell
// with fewer stores than that needs them all. A node that needs a [Quorum] also needs the quorum's zones. S3 is not checked.
func Lacking(n *node.Node, c Client, need int) error {
	stores, unreachable := n.Mirror.Nodes(ledger.Store), c.Unreachable()
	usable := slices.DeleteFunc(slices.Clone(stores), func(s ledger.Node) bool {
		return s.State == ledger.Down || slices.Contains(unreachable, s.Name)
	})
	switch need = max(1, min(need, len(stores))); {
	case n.S3 != "":
	case len(usable) < need:
		return fmt.Errorf("%d stores are up and in reach, and this node needs %d", len(usable), need)
	case need >= Quorum && !ledger.QuorumOf(stores).SpannedBy(usable):
		return fmt.Errorf("the stores that are up and in reach are all in zone %s, and this node needs two zones", usable[0].Zone)
	}
	return nil
}

// Open returns the bucket that a node's flags choose. A node needs only one.
func Open(n *node.Node) (Client, error) {
	if n.S3 != "" {
		return OpenS3(n)
	}
	return OpenDisks(n), nil
}
