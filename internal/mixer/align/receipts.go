package align

import (
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/trunk"
)

// ExitMargin is how long before the position of their exit a speaker's last saved frame must have been captured.
const ExitMargin = maxShift

// A Flow is the packets that share a numbering: a stream's audio, or one layer of its video.
type Flow struct {
	Stream trunk.Stream
	Layer  trunk.Layer
	Video  bool
}

// A Receipt names a packet of audio, or the first packet of a frame of video.
type Receipt struct {
	Flow
	Seq int64
}

func (p place) receipt(video bool) Receipt { return Receipt{Flow{p.stream, p.layer, video}, p.seq} }

// Receipts appends what has been mixed in full since the last call, and forgets it.
func (a *Aligner) Receipts(receipts []Receipt) []Receipt {
	for _, s := range a.speakers {
		receipts, s.receipts = append(receipts, s.receipts...), s.receipts[:0]
	}
	return receipts
}

// Marks returns the last video and audio that the feed has had of each seat. Any mixer gets the same from the same cursors.
func (a *Aligner) Marks() (marks []Receipt) {
	for i := range a.cursors {
		if c := &a.cursors[i]; c.since != 0 {
			marks = append(marks, c.video.receipt(true), c.audio.receipt(false))
		}
	}
	return marks
}

// Unshown returns the speakers whose video an encoder has failed to show since the last call, though it had receipts. No encoder may be running.
func (a *Aligner) Unshown() (speakers []room.Speaker) {
	for _, s := range a.speakers {
		if s.usage.Unshown {
			speakers, s.usage.Unshown = append(speakers, s.id), false
		}
	}
	return speakers
}

// Window returns how long before a part's start a frame may have been captured, and still be mixed in it.
func (a *Aligner) Window() time.Duration { return videoWindow(a.profile) }
