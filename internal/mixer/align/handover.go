package align

import (
	"time"

	"kiteline.dev/kiteline/internal/capture"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	// minStay is how long a speaker must have sent to one relay alone, for nothing from an earlier stay at the other to be still on its way.
	minStay = 4 * time.Second
	// maxHandover is the widest that the bounds from a handover may be. Their middle is off by half the pause between the two streams.
	maxHandover = 250 * time.Millisecond
)

// An audioRun is the latest of a stream's audio that has no gap. Its packets have no payloads.
type audioRun struct{ first, last trunk.Packet }

func (r *audioRun) add(p trunk.Packet) {
	if p.Payload = nil; r.last.Capture != 0 && p.Seq <= r.last.Seq {
		return
	}
	if p.Capture.Sub(r.last.Capture).Abs() > capture.MaxFrameGap {
		r.first = p
	}
	r.last = p
}

// implied returns the stamp of an audio packet by that of another in its stream.
func implied(p, by *trunk.Packet) capture.Stamp {
	return by.After(time.Duration(float64(p.Time-by.Time) * float64(time.Second) / float64(by.AudioRate())))
}

// placeByHandover places the audio that a speaker's new relay can neither bound nor date, as when their downlink is dead.
//
// A speaker sends on one stream at a time. So a run that begins as another ends was captured after that one's last packet.
func (s *speaker) placeByHandover(to *stream) {
	first := to.audio.run.first
	if !first.Unbounded || first.Sender != 0 {
		return
	}
	latest := min(first.Latest(), implied(&first, &to.audio.run.last).Latest())
	for _, from := range s.streams {
		before := &from.audio.run
		width := latest.Sub(before.last.Earliest())
		if from == to || before.last.Unbounded || before.last.Capture.Sub(before.first.Capture) < minStay || latest <= before.last.Capture || width > maxHandover {
			continue
		}
		first.Stamp = capture.Stamp{Capture: latest.Add(-width / 2), Error: width / 2}
		for i := range to.audio.packets {
			if p := &to.audio.packets[i]; p.placed.Unbounded && p.Unbounded && p.Sender == 0 && p.Seq >= first.Seq {
				p.placed = audioFit.place(&s.estimator, p.Stamp, implied(&p.Packet, &first))
			}
		}
		return
	}
}
