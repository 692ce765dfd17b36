package ledger

import (
	"context"
	"strconv"
	"strings"
)

// Timeline returns the name of the mark's timeline.
func (m HighWaterMark) Timeline() string { return strings.TrimPrefix(m.EndKey(), endsPrefix) }

// A Bookmark names a revision of one timeline, as TIMELINE.REVISION. After a rollback, another write may get the same revision.
type Bookmark string

// BookmarkAt returns the bookmark of a revision that was read in a timeline.
func BookmarkAt(timeline string, rev int64) Bookmark {
	return Bookmark(timeline + "." + strconv.FormatInt(rev, 10))
}

// Undone reports whether a ledger that is now in the timeline present may lack the bookmark's write.
func (b Bookmark) Undone(ctx context.Context, kv KV, present string) (bool, error) {
	timeline, digits, _ := strings.Cut(string(b), ".")
	if b == "" || timeline == present {
		return false, nil
	}
	rev, malformed := strconv.ParseInt(digits, 10, 64)
	end, err := read(ctx, kv, endsPrefix+timeline)
	return malformed != nil || !HighWaterMark{Rev: rev}.HeldBy(Entry{}, end), err
}
