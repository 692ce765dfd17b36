package heap

import (
	"context"
	"os"
	"runtime/debug"
	"time"
)

const (
	// usualPercent is the runtime's own GOGC.
	usualPercent = 100
	// leastBase is the runtime's smallest goal at that GOGC, which it scales for any other.
	leastBase = 4 << 20
)

// KeepHeadroom is [TouchAhead] for a process whose live heap may have to grow by headroom() bytes at once. It also puts the
// collector's goal at least that far above the live heap, unless GOGC is set. Such growth then meets no fresh page, and at
// most one collection, where a small heap would have one at each doubling. GOMEMLIMIT keeps its meaning.
func KeepHeadroom(ctx context.Context, headroom func() int64, limit int64, interval time.Duration, spent func(time.Duration)) {
	if os.Getenv("GOGC") != "" {
		TouchAhead(ctx, limit, interval, spent)
		return
	}
	percent := gcPercent(usualPercent)
	defer percent.allow(0)
	touchUpTo(ctx, func() uintptr {
		percent.allow(headroom())
		return expectedSize()
	}, limit, interval, spent)
}

// A gcPercent is the GOGC that is in force.
type gcPercent int64

// allow sets the GOGC at which the heap may grow by headroom bytes between two collections, or the usual one if that allows more.
// Each setting stops the world, so it leaves a GOGC that is nearly right.
func (p *gcPercent) allow(headroom int64) {
	base := max(leastBase, int64(sumOf("/gc/heap/live:bytes", "/gc/scan/stack:bytes", "/gc/scan/globals:bytes")))
	wanted := gcPercent(max(usualPercent, 100*headroom/base))
	if nearlyRight := max(wanted-*p, *p-wanted) <= wanted/16; !nearlyRight {
		*p = wanted
		debug.SetGCPercent(int(wanted))
	}
}
