package align

import (
	"time"

	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/room"
)

func (p place) receipt(video bool) leftover.Receipt {
	return leftover.Receipt{Flow: leftover.Flow{Stream: p.stream, Layer: p.layer, Video: video}, Seq: p.seq}
}

// Receipts appends what has been mixed in full since the last call, and forgets it.
func (a *Aligner) Receipts(receipts []leftover.Receipt) []leftover.Receipt {
	for _, s := range a.speakers {
		receipts, s.receipts = append(receipts, s.receipts...), s.receipts[:0]
	}
	return receipts
}

// Unfinished returns the audio packets that run over the end of the last part, and for which the next may give a receipt.
func (a *Aligner) Unfinished() (packets []leftover.Receipt) {
	for i := range a.cursors {
		if c := &a.cursors[i]; c.unfinished {
			packets = append(packets, c.audio.receipt(false))
		}
	}
	return packets
}

// Marks returns the last video and audio of each seat that the feed is done with. Any mixer gets the same from the same cursors.
func (a *Aligner) Marks() (marks []leftover.Receipt) {
	for i := range a.cursors {
		if c := &a.cursors[i]; c.since != 0 {
			audio := c.audio.receipt(false)
			if c.unfinished {
				audio.Seq--
			}
			marks = append(marks, c.video.receipt(true), audio)
		}
	}
	return marks
}

// Unshown returns the speakers whose video an encoder has failed to show since the last call, though it had receipts.
// No encoder may be running.
func (a *Aligner) Unshown() (speakers []room.Speaker) {
	for _, s := range a.speakers {
		if s.usage.Unshown {
			speakers, s.usage.Unshown = append(speakers, s.id), false
		}
	}
	return speakers
}

// Unheard reports whether an encoder has failed to encode the audio since the last call. No encoder may be running.
func (a *Aligner) Unheard() (unheard bool) {
	unheard, a.composition.Unheard = a.composition.Unheard, false
	return unheard
}

// Window returns how long before a part's start a frame may have been captured, and still be mixed in it.
func (a *Aligner) Window() time.Duration { return videoWindow(a.profile) }
