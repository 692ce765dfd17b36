package bucket

import (
	"context"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/store/pack"
)

// Disks is the Bucket that a cell's store nodes make together.
type Disks struct{}

// Open returns a node's way to the stores. A node needs only one.
func Open(n *node.Node) *Disks { return &Disks{} }

// Write implements [Bucket].
func (d *Disks) Write(ctx context.Context, p pack.Pack) error { panic("unbuilt") }

// Read implements [Bucket].
func (d *Disks) Read(ctx context.Context, ref feed.Ref) ([]byte, error) { panic("unbuilt") }

// Unreachable names the stores that have failed to answer lately.
func (d *Disks) Unreachable() []string { panic("unbuilt") }
