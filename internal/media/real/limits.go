package real

import (
	"fmt"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/room"
)

// Ten bytes of video can ask for a whole picture, so a bitrate does not bound the work of decoding.
// The limits here do. Work is counted in macroblocks (MBs) of 16 by 16 pixels. A frame is charged by its
// headers before it is decoded, and afterwards for any CPU time that it took beyond that.
const (
	// maxPicture is 1080p, either way up. The next two are H.264's own limits at level 4.2.
	maxPicture      = job.MaxMacroblocks
	maxSide         = 256
	maxReferenceMBs = 34816

	// A speaker may have 1080p at 30 frames/s decoded, and a room nine times 720p at 30, shared equally
	// among its tiles. Both are in MBs a second, with a quarter more for senders that catch up.
	speakerRate = maxPicture * 30 * 5 / 4
	roomRate    = room.MaxSeats * 80 * 45 * 30 * 5 / 4
	// burstParts is how many parts' worth a speaker may save up. It lets a new codec catch up from a
	// keyframe that is 3 s old at the highest rate, and from a far older one at any usual rate.
	burstParts = 5

	// A frame counts as at least minFrameCost, and as one MB for every bytesPerMB.
	minFrameCost = 256
	bytesPerMB   = 8
	// nanosPerMB is the CPU time that one MB of work pays for. Honest 720p takes 500 to 1,600 on a busy server.
	nanosPerMB = 2000
)

// overLimit returns an error that has the mixer report and count why a speaker's media is refused.
func overLimit(format string, args ...any) error {
	return fmt.Errorf("%w: %s", media.ErrOverLimit, fmt.Sprintf(format, args...))
}

// share returns the MBs that each speaker earns in a part with that many tiles.
func share(tiles int) int { return min(speakerRate, roomRate/max(1, tiles)) / feed.PartsPerSegment }

// earn has time pay off a speaker's work, up to a part with that many tiles.
func earn(u *media.Usage, part feed.Part, tiles int) {
	if part > u.Part {
		u.Work, u.Part = max(0, u.Work-int(part-u.Part)*share(tiles)), part
	}
}

// charge books the decoding of cost MBs in a part with that many tiles, unless the speaker has had their share.
func charge(u *media.Usage, part feed.Part, tiles, cost int) error {
	perPart := share(tiles)
	earn(u, part, tiles)
	if cost > 0 && u.Work+cost > burstParts*perPart {
		return errOverShare(tiles)
	}
	u.Work += cost
	return nil
}

func errOverShare(tiles int) error {
	return overLimit("the video needs more than %d macroblocks a second; lower its resolution or frame rate", share(tiles)*feed.PartsPerSegment)
}

// savings returns the MBs that a speaker could still be charged, in a part with that many tiles.
func savings(u *media.Usage, tiles int) int { return max(0, burstParts*share(tiles)-u.Work) }

// surcharge books the CPU time that a job's frames took beyond the MBs that were charged for them.
// Headers cannot show all work: the slices of an H.264 picture, for one, may each cover all of it.
func surcharge(u *media.Usage, charged int, took time.Duration) {
	u.Work += max(0, int(took/nanosPerMB)-charged)
}

// A geometry is what a keyframe makes a decoder allocate.
type geometry struct {
	codec         media.Codec
	width, height int // in MBs, as coded: cropping saves the decoder nothing
	references    int // frames
}

func (g geometry) macroblocks() int { return g.width * g.height }

// setupCost is the work of clearing a new decoder's frame buffers, in MBs.
func (g geometry) setupCost() int { return (g.references + 1) * g.macroblocks() }

// check returns an error if a decoder would need too much memory for g.
func (g geometry) check() error {
	switch {
	case max(g.width, g.height) > maxSide || g.macroblocks() > maxPicture:
		return overLimit("a picture of %d by %d is over 1080p", 16*g.width, 16*g.height)
	case g.references*g.macroblocks() > maxReferenceMBs:
		return overLimit("%d reference frames of %d by %d are too many", g.references, 16*g.width, 16*g.height)
	}
	return nil
}

// An accessUnit is one compressed frame that is within the limits.
type accessUnit struct {
	data []byte
	sets [][]byte // in place of data, the NAL units of a frame that has no picture
	// key says that a new decoder can start here. Its picture is whole after recovery more frames.
	key      bool
	recovery int
	open     bool // a running decoder needs the frames before it all the same
	geometry geometry
	look     job.Look
}

// cost returns the work of decoding the frame, in MBs.
func (a accessUnit) cost() int {
	return max(a.geometry.macroblocks(), len(a.data)/bytesPerMB, minFrameCost)
}
