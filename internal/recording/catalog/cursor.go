package catalog

import (
	"cmp"
	"math"
	"strings"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// stillLive is the end in the position of a live room.
const stillLive = clock.Time(math.MaxInt64)

func (p Position) live() bool { return order.Uint64(p[:]) == uint64(stillLive) }

// A Cursor says how far the list of recordings has been read. A room that ends moves from the live rooms to the last
// of the ended ones, so a cursor has a position among each. The zero one precedes all.
type Cursor struct{ ended, live Position }

// past returns the cursor once the recording at p has been read too.
func (c Cursor) past(p Position) Cursor {
	if p.live() {
		return Cursor{c.ended, p}
	}
	return Cursor{p, c.live}
}

// precedes reports whether the recording at p has yet to be read. One that was read as live comes again when it has ended,
// since nothing tells it from a room that was opened later.
func (c Cursor) precedes(p Position) bool {
	return p.compare(c.ended) > 0 && (!p.live() || p.compare(c.live) > 0)
}

// Advance moves c past a recording, given the text of its position or of any cursor at it.
// It returns c's new text, which begins with that position, and so sorts as the recordings do.
func (c *Cursor) Advance(text string) string {
	text, _, _ = strings.Cut(text, ".")
	p, _ := ParsePosition(text) // A control node has made it.
	switch *c = c.past(p); {
	case c.ended.live(): // It came with one position, and knows none among the ended.
	case p.live():
		return text + "." + c.ended.String()
	case c.live != Position{}:
		return text + "." + c.live.String()
	}
	return text
}

// ParseCursor undoes [Cursor.Advance]. The empty text is the zero cursor.
func ParseCursor(text string) (Cursor, error) {
	first, second, hasBoth := strings.Cut(text, ".")
	last, lastErr := ParsePosition(first)
	other, otherErr := ParsePosition(second)
	if !hasBoth {
		return Cursor{ended: last}, lastErr
	}
	return Cursor{}.past(other).past(last), cmp.Or(lastErr, otherErr)
}
