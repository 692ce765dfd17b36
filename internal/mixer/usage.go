package mixer

import (
	"cmp"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/tariff"
)

// These split a standard speaker's price, on a typical core, between their frames of video and their packets.
const (
	frameTime  = 9 * time.Microsecond
	packetTime = 2500 * time.Nanosecond
)

// took returns the CPU time that the draft's codec needed to encode it, or 0 if it has no process of its own.
func (d Draft) took() time.Duration {
	if timed, ok := d.encoder.(media.Timed); ok && !d.Last {
		return timed.Took()
	}
	return 0
}

// coreSpeed returns how many typical cores one of a mixer's is worth.
func coreSpeed(roomsPerCore float64) float64 {
	return cmp.Or(roomsPerCore*float64(tariff.Of(&room.Placement{}).Mixer(benchmarkSpeakers).CPU)/1e6, 1)
}

// meter notes what a part has cost. It goes by the feed's time, so a room that catches up costs no more for that.
// The packets that come with a late part may be those of a whole replay, and say nothing.
func (p *post) meter(r *receipt, speed float64) {
	var packets, bytes int
	if r.lag <= courtesy {
		packets, bytes = r.report.Packets, r.report.Bytes
	}
	t, cpu := tariff.Of(&p.placement), time.Duration(speed*float64(r.took))
	if p.placement.Engine != room.Real {
		cpu = time.Duration(t.Encode)*time.Microsecond/feed.PartsPerSegment + time.Duration(r.report.Decoded)*frameTime
	}
	p.usage.Observe(cpu+time.Duration(packets)*packetTime, bytes, t.Mixer(p.speakers), partLength)
}
