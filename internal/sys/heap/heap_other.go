//go:build !linux

package heap

import (
	"context"
	"time"
)

// UseHugePages does nothing on this system.
func UseHugePages() {}

// TouchAhead does nothing on this system.
func TouchAhead(context.Context, int64, time.Duration, func(time.Duration)) {}

// KeepHeadroom does nothing on this system.
func KeepHeadroom(context.Context, func() int64, int64, time.Duration, func(time.Duration)) {}

// BreakIn does nothing on this system.
func BreakIn(int) {}

// TouchJustAhead does nothing on this system.
func TouchJustAhead(_ context.Context, _, _ int64, _ time.Duration) {}
