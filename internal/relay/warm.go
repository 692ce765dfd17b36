package relay

import (
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/prefetch"
)

// A busy loop comes back to a speaker every few milliseconds, and by then the speaker's state has left the CPU's cache. So before the loop
// serves many speakers, it follows all their pointers one level at a time, and prefetches. The functions that do so are named warm. Nothing
// in this file changes any result.

// warmRooms is how many rooms' subscriptions are prefetched at a time.
const warmRooms = 4

// warmSubscriptions prepares for an export.
func warmSubscriptions(subs []*subscription) {
	for _, s := range subs {
		prefetch.Of(s)
	}
	for _, s := range subs {
		prefetch.Slice(s.cursors)
		prefetch.Of(&s.room.core)
		prefetch.Of(&s.room.spec.source)
		prefetch.Of(&s.room.gone)
	}
	each := func(warm func(c *cursor)) {
		for _, s := range subs {
			for i := range s.cursors {
				warm(&s.cursors[i])
			}
		}
	}
	each(func(c *cursor) { prefetch.Of(c.stream) })
	each(func(c *cursor) { c.stream.history.WarmPage(c.at) })
	const start = 512 // bytes; the processor sees a copy coming by then
	each(func(c *cursor) { c.stream.history.WarmRecord(c.at, start) })
}

// warm prefetches where the newest packet of a kind is noted, if there is a stream. Of simulcast it takes one layer.
func (s *stream) warm(kind rtc.Kind) {
	if s == nil {
		return
	}
	t := &s.audio
	if kind == rtc.Video {
		t = &s.first.track
	}
	if t.history != nil && !t.history.Empty() {
		t.history.Warm()
		prefetch.Of(t.entry(t.newest))
	}
}
