// Package bucket is how mixers and edges reach what is saved.
package bucket

import (
	"context"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/store/pack"
)

// A Bucket keeps packs. It orders and fences nothing: that is the ledger's job.
type Bucket interface {
	// Write returns nil once p is durable. It may be repeated, and does not use
	// p's memory after it has returned.
	Write(ctx context.Context, p pack.Pack) error
	// Read returns the bytes that ref proves. The ledger alone says what exists,
	// so an error always means "not now", never "no such thing".
	Read(ctx context.Context, ref feed.Ref) ([]byte, error)
}
