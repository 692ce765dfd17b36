package speaker

import (
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// recentAudio and recentVideo bound how many frames are remembered.
	recentAudio, recentVideo = 128, 2048
	// maxOverlap is how far back a relay may begin. A longer step back is one of the room clock.
	maxOverlap = 30 * time.Second
)

// A playhead is how far one slot has been given out. It outlasts a move, since the new relay begins with its cached keyframe and
// recent audio. Each relay's timestamps follow the room clock only roughly, so a repeat is known by its content where it can be.
type playhead struct {
	// last is the first packet of the frame before, with that frame's Time in place of its arrival.
	last arrived
	// digests are those of the latest audio, or of the video since its keyframe.
	digests []uint64
	// moved says that the present relay has given nothing new yet. It has sent repeated of those frames of video again.
	moved    bool
	repeated int
}

func (h *playhead) continues(p arrived) bool {
	return h.last.at != 0 && p.CSRC == h.last.CSRC && p.Type == h.last.Type
}

func (h *playhead) step(p arrived, codec rtc.Codec) time.Duration {
	return time.Duration(int32(p.Time-h.last.Time)) * time.Second / time.Duration(codec.Ticks(clock.Time(time.Second)))
}

// passed reports whether a new relay's frame is, by its timestamp, no later than the last.
func (h *playhead) passed(p arrived, codec rtc.Codec) bool {
	step := h.step(p, codec)
	return h.moved && h.continues(p) && step <= 0 && step > -maxOverlap
}

// repeatsAudio reports whether a new relay's packet is not after the last. Silence may look the same in every packet.
func (h *playhead) repeatsAudio(p arrived, codec rtc.Codec, digest uint64) bool {
	i := slices.Index(h.digests, digest)
	if !h.moved || !h.continues(p) || i < 0 || slices.Contains(h.digests[i+1:], digest) {
		return h.passed(p, codec)
	}
	if i == len(h.digests)-1 {
		h.last.Time = p.Time
	}
	return true
}

// repeatsVideo reports whether a new relay's frame is the next of those that were given out since the last keyframe.
func (h *playhead) repeatsVideo(p arrived, digest uint64) bool {
	if !h.moved || !h.continues(p) || h.caughtUp() || h.digests[h.repeated] != digest {
		return false
	}
	if h.repeated++; h.caughtUp() {
		h.last.Time = p.Time
	}
	return true
}

// caughtUp reports whether a delta frame from the present relay follows the last that was given out.
func (h *playhead) caughtUp() bool { return !h.moved || h.repeated == len(h.digests) }

// date returns the Time of the frame that a packet opens.
func (h *playhead) date(p arrived, codec rtc.Codec) time.Time {
	if step := h.step(p, codec); h.continues(p) && (step > 0 || !h.moved) {
		p.at = h.last.at.Add(step)
	}
	h.last, h.moved = p, false
	return p.at.UTC()
}

// remember notes a frame that has been given out, and forgets all but so many before it.
func (h *playhead) remember(digest uint64, keep int) {
	h.digests = append(h.digests[max(0, len(h.digests)-keep):], digest)
}
