// Package viewer plays feeds as the lab's viewers do, and records what they saw.
package viewer

import (
	"context"
	"net"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
)

// An Edge is where a feed can be watched.
type Edge struct {
	Name string // as faults name it
	Addr string // host and port
}

// Config says what an audience watches, and how.
type Config struct {
	Clock record.Clock
	Name  string // the Name in the room's record
	ID    room.ID
	Edges []Edge
	Link  scenario.Link // of every viewer but the probe
	Seed  uint64
	// Shared must be set, in every process, on a room that more than one process watches.
	Shared bool
	// Dial opens a TCP connection. If it is nil, a plain net.Dialer does.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
}

// An Audience is those viewers of one room that this process plays.
type Audience struct{}

// NewAudience returns an audience without viewers. The room must have been admitted.
func NewAudience(cfg Config) *Audience { panic("unbuilt") }

// Watch is one viewer. It starts once the feed is running, and returns when the feed or ctx ends.
func (a *Audience) Watch(ctx context.Context) { panic("unbuilt") }

// Probe is the room's one probe viewer, which also looks into every part. Call it as soon as the room is open, in
// the process that drives the room. It returns what it found when the feed or ctx ends.
func (a *Audience) Probe(ctx context.Context) []record.Part { panic("unbuilt") }

// ReadBack fetches again every file that the audience saw announced. Call it on the audience that had the probe,
// once every node has been restarted. It retries while edges fail, and records as lost what it lacks when ctx ends.
func (a *Audience) ReadBack(ctx context.Context) { panic("unbuilt") }

// Record returns what the audience saw. All its other calls must have returned.
func (a *Audience) Record() *record.Audience { panic("unbuilt") }
