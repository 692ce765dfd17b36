package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A browser's audio timestamps stand still while it sends to the other relay. A packet from after that would date one from before
// as much too late, and so perhaps as from after an unmute. Only the sender's own clock spans such a silence.

// A resumption is the last time that a connection's audio came back after a silence which its timestamps do not show.
type resumption struct {
	seq int64      // of the first packet after it
	at  clock.Time // 0 if there has been none

	newest     int64
	transit    clock.Time // of that packet, or 0
	reportedAt clock.Time // the audio's last sender report
}

func (r *resumption) note(now clock.Time, p *trunk.Packet) {
	if r.transit != 0 && p.Seq <= r.newest {
		return
	}
	transit := now - p.Codec().Time(p.Time)
	if r.transit != 0 && transit.Sub(r.transit) > capture.MaxFrameGap {
		r.seq, r.at = p.Seq, now
	}
	r.newest, r.transit = p.Seq, transit
}

// parts reports whether a packet is from before the resumption, and the sender's clock does not tie it to a later one.
func (r *resumption) parts(p, later *trunk.Packet) bool {
	stale := later.Seq >= r.seq && r.at.Sub(r.reportedAt) > capture.MaxFrameGap
	return !p.Video && r.at != 0 && p.Seq < r.seq && (p.Sender == 0 || later.Sender == 0 || stale)
}

// of returns the earliest capture time of another packet in d's track, by their timestamps and by the sender's clock.
func (d dating) of(p *trunk.Packet) clock.Time {
	apart := p.Codec().Time(p.Time).Sub(p.Codec().Time(d.Time))
	if bySender := p.Sender.Sub(d.Sender); p.Sender != 0 && d.Sender != 0 && apart-bySender > 2*time.Millisecond {
		apart = bySender
	}
	return capture.Bounds{Capture: d.earliest}.After(apart).Earliest()
}

// shareSender gives the sender's clock to the held audio that came since the resumption, and before the first report.
func (c *conn) shareSender(by *trunk.Packet) {
	for i := len(c.held.packets) - 1; i >= 0 && !by.Video && by.Sender != 0; i-- {
		if p := &c.held.packets[i]; !p.Video {
			if p.Sender != 0 || c.resumed.at != 0 && p.Seq < c.resumed.seq {
				return
			}
			p.Sender = by.After(p.Codec().Time(p.Time).Sub(p.Codec().Time(by.Time))).Sender
		}
	}
}

// presume notes how a held audio packet dates those before it, if the next sender report shows no queue.
// The timestamps may stand still again before that comes, and no later packet could then date these.
func (c *conn) presume(by *trunk.Packet, ssrc uint32) {
	if by.Seq != c.resumed.newest || c.sendOnly() {
		return
	}
	if c.held.presumed == nil {
		c.held.presumed = map[int64]clock.Time{}
	}
	_, earliest := c.earliestBehind(by, ssrc, c.capture.QueuedByFrames(ssrc))
	for i := len(c.held.packets) - 1; i >= 0; i-- {
		if p := &c.held.packets[i]; !p.Video {
			if _, done := c.held.presumed[p.Seq]; done || c.resumed.at != 0 && p.Seq < c.resumed.seq {
				return
			}
			if presumed := (dating{by, earliest}).of(p); presumed <= p.Latest() {
				c.held.presumed[p.Seq] = presumed
			}
		}
	}
}
