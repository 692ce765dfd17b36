package speaker

import "context"

// A Pool runs speakers on a few loops.
type Pool struct{}

// NewPool starts loops goroutines. One carries some hundreds of speakers.
func NewPool(loops int) (*Pool, error) { panic("unbuilt") }

// Speak runs one speaker until ctx ends.
func (p *Pool) Speak(ctx context.Context, cfg Config) error { panic("unbuilt") }

// Close stops the loops.
func (p *Pool) Close() { panic("unbuilt") }
