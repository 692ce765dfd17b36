package real

import (
	"fmt"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// Ten bytes of video can ask for a whole picture, so a bitrate does not bound the work of decoding.
// The limits here do. Work is counted in macroblocks (MBs) of 16 by 16 pixels. A frame is charged by its
// headers before it is decoded, and afterwards for any CPU time that it took beyond that.
const (
	// maxPicture is 1080p, either way up. The next two are H.264's own limits at level 4.2.
	maxPicture      = job.MaxMacroblocks
	maxSide         = 256
	maxReferenceMBs = 34816

	// Every speaker may have 720p at 30 frames/s decoded, and a quarter more for catching up. That is in MBs a second, and
	// takes at most twice their price. If the mixer can spare it, they may have up to maxShares times as much, which is 0.6 cores.
	pricedRate = 80 * 45 * 30 * 5 / 4
	maxShares  = 3.4
	// burstParts is how many parts' worth a speaker may save up. It lets a new codec catch up from a
	// keyframe that is 2.5 s old at 720p with no loan, and from a far older one with.
	burstParts = 5

	// A frame counts as at least minFrameCost, and as one MB for every bytesPerMB.
	minFrameCost = 256
	bytesPerMB   = 8
	// nanosPerMB is the CPU time that one MB of work pays for. Honest 720p takes 500 to 1,600 on a busy server.
	nanosPerMB = 1333
)

// overLimit returns an error that has the mixer report and count why a speaker's media is refused.
func overLimit(format string, args ...any) error {
	return fmt.Errorf("%w: %s", media.ErrOverLimit, fmt.Sprintf(format, args...))
}

// share returns the MBs that a speaker earns in a part, if they have so many times pricedRate.
func share(times float64) int { return int(times*pricedRate) / feed.PartsPerSegment }

func shareOf(u *media.Usage) int { return share(1 + u.Loan) }

// earn has time pay off a speaker's work, up to a part.
func earn(u *media.Usage, part feed.Part) {
	if part > u.Part {
		u.Work, u.Part = max(0, u.Work-int(part-u.Part)*shareOf(u)), part
	}
}

// charge books the decoding of cost MBs, unless the speaker has had their share.
func charge(u *media.Usage, cost int) error {
	if cost > savings(u) {
		return errOverShare(u)
	}
	u.Work += cost
	return nil
}

func errOverShare(u *media.Usage) error {
	const advice = "lower the video's resolution, frame rate or bitrate"
	if u.Denied {
		return fmt.Errorf("%w; %s", media.ErrOverAllowance, advice)
	}
	return overLimit("decoding takes more than the time for %d macroblocks a second; %s", shareOf(u)*feed.PartsPerSegment, advice)
}

// savings returns the MBs that a speaker could still be charged.
func savings(u *media.Usage) int { return max(0, burstParts*shareOf(u)-u.Work) }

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
