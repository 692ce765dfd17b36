package align

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// minStay is how long a speaker must have sent to one relay alone, for nothing from an earlier stay at the other to be still on its way.
	minStay = 4 * time.Second
	// maxHandover is the widest that the bounds from a handover may be. Their middle is off by half the pause between the two streams.
	maxHandover = 250 * time.Millisecond
)

// A run is the latest of a track's packets that have no gap between them. They have no payloads.
type run struct {
	first, last trunk.Packet
	interval    time.Duration // between its last two frames, if it is video
}

func (r *run) add(p *trunk.Packet) {
	if len(p.Payload) == 0 || r.last.Capture != 0 && p.Seq <= r.last.Seq {
		return
	}
	gap := p.Capture.Sub(r.last.Capture).Abs() > capture.MaxFrameGap
	if p.Video && p.Time > r.last.Time && !gap {
		r.interval = min(capture.MaxFrameGap, time.Duration(p.Codec().Time(p.Time-r.last.Time)))
	}
	r.last = *p
	if r.last.Payload = nil; gap {
		r.first = r.last
	}
}

// implied returns the bounds of a packet by those of another in its track.
func implied(p, by *trunk.Packet) capture.Bounds {
	return by.After(time.Duration(by.Codec().Time(p.Time - by.Time)))
}

// placeByHandover places a track's packets if the speaker's new relay can neither bound nor date them, as when their downlink is dead.
//
// A speaker sends on one stream at a time. So a run that begins as another ends was captured after that one's last packet.
func (s *speaker) placeByHandover(to *inbox, f fit) {
	first := &to.run.first
	if !first.Unbounded || first.Sender != 0 {
		return
	}
	for _, st := range s.streams {
		from := &st.audio.inbox
		if first.Video {
			only := st.layer(trunk.OnlyLayer)
			if only == nil {
				continue
			}
			from = &only.inbox
		}
		if start, ok := to.run.startAfter(&from.run); ok && from != to {
			for i := range to.packets {
				if p := &to.packets[i]; p.placed.Unbounded && p.Unbounded && p.Sender == 0 && p.Seq >= first.Seq {
					p.placed = f.place(&s.estimator, p.Bounds, implied(&p.Packet, &start))
				}
			}
			return
		}
	}
}

// startAfter returns a run's first packet with the bounds that the run before it gives, unless those are too wide.
// A camera is taken to keep its pace across the move.
func (r *run) startAfter(before *run) (first trunk.Packet, ok bool) {
	first = r.first
	latest := min(first.Latest(), implied(&first, &r.last).Latest())
	width := latest.Sub(before.last.Earliest())
	width = max(width-before.interval, min(width, 2*before.last.Error))
	stayed := before.last.Capture.Sub(before.first.Capture) >= minStay
	first.Bounds = capture.Bounds{Capture: latest.Add(-width / 2), Error: width / 2}
	return first, !before.last.Unbounded && stayed && latest > before.last.Capture && width <= maxHandover
}
