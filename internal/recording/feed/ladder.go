package feed

import (
	"errors"
	"fmt"
	"image"
)

// A Rung is the video of one rendition.
type Rung struct {
	Width     int `json:"width" doc:"In pixels, and even."`
	Height    int `json:"height" doc:"In pixels, and even."`
	FrameRate int `json:"frame_rate" doc:"Frames a second: 15 or 30."`
	BitRate   int `json:"bit_rate" doc:"The most that the video takes, in bits a second. Still pictures take less."`
}

// A Ladder is the video of a real room's renditions, best first. The first rung is the canvas, and the others are
// scaled from it. One more rendition has only the audio. A room keeps its ladder for life.
// A synthetic room has none, and neither has a real room from before format 6.
type Ladder []Rung

// The limits of a ladder.
const (
	MaxRungs                  = 4
	MaxFrameRate              = 30
	minSide                   = 90
	maxLongSide, maxShortSide = 1920, 1080
	minBitRate, maxBitRate    = 50_000, 8_000_000
)

// DefaultLadder returns the ladder of a room that asks for none.
func DefaultLadder(p Profile, portrait bool) Ladder {
	l := Ladder{{1280, 720, 30, 2_000_000}, {640, 360, 30, 360_000}}
	if p == Thin {
		l = Ladder{{640, 360, p.FrameRate(), 300_000}}
	}
	for i := 0; portrait && i < len(l); i++ {
		l[i].Width, l[i].Height = l[i].Height, l[i].Width
	}
	return l
}

// Canvas returns the size of the picture on which a room's tiles are laid out. A room with no ladder has its profile's default.
func (l Ladder) Canvas(p Profile) image.Point {
	if len(l) == 0 {
		l = DefaultLadder(p, false)
	}
	return image.Pt(l[0].Width, l[0].Height)
}

// Check says what is wrong with a ladder for a room of a profile, in words that are fit for the operator.
func (l Ladder) Check(p Profile) error {
	if len(l) == 0 || len(l) > MaxRungs {
		return fmt.Errorf("the ladder has %d rungs, and must have 1 to %d", len(l), MaxRungs)
	}
	for i, r := range l {
		err := r.check(p)
		if err == nil && i > 0 {
			err = r.checkBelow(l[i-1], l[0])
		}
		if err != nil {
			return fmt.Errorf("rung %d of the ladder, %dx%d: %w", i+1, r.Width, r.Height, err)
		}
	}
	return nil
}

func (r Rung) check(p Profile) error {
	short, long := min(r.Width, r.Height), max(r.Width, r.Height)
	switch {
	case short < minSide || short > maxShortSide || long > maxLongSide:
		return fmt.Errorf("its size must be from %dx%[1]d to %dx%d, either way up", minSide, maxLongSide, maxShortSide)
	case r.Width%2 != 0 || r.Height%2 != 0:
		return errors.New("its width and height must be even")
	case r.FrameRate <= 0 || MaxFrameRate%r.FrameRate != 0 || r.FrameRate%p.FrameRate() != 0:
		return fmt.Errorf("it has %d frames a second, and must have %d or %d", r.FrameRate, p.FrameRate(), MaxFrameRate)
	case r.BitRate < minBitRate || r.BitRate > maxBitRate:
		return fmt.Errorf("it has %d bits a second, and must have %d to %d", r.BitRate, minBitRate, maxBitRate)
	}
	return nil
}

func (r Rung) checkBelow(above, canvas Rung) error {
	const shapeTolerance = 50 // to 1 part in so many, which allows 854x480
	skew := r.Width*canvas.Height - r.Height*canvas.Width
	switch {
	case r.Width > above.Width || r.BitRate >= above.BitRate || r.FrameRate > above.FrameRate || canvas.FrameRate%r.FrameRate != 0:
		return errors.New("rungs go from the best down, so it must have a lower bit rate than the one before, and be no larger or faster")
	case max(skew, -skew)*shapeTolerance > r.Width*canvas.Height:
		return fmt.Errorf("it must have the shape of the first, %dx%d", canvas.Width, canvas.Height)
	}
	return nil
}

// A Variant describes one of a feed's renditions to players. Its place among a head's variants is the ID of its [Rendition] tracks.
// Every rendition has the same audio, and its segments open with keyframes.
type Variant struct {
	// Width, Height and FrameRate are 0 if it has only audio.
	Width, Height, FrameRate int
	// Codecs is as in RFC 6381, such as "avc1.64001f,mp4a.40.2".
	Codecs string
	// Peak and Average are in bits a second, for whole segments with their audio and headers.
	Peak, Average int
	// Init is its initialization section. That of the best is the head's.
	Init Ref
}

// AudioOnly reports whether the rendition has no video.
func (v Variant) AudioOnly() bool { return v.Width == 0 }

// An Opening is what is saved of one rendition with a feed's first part.
type Opening struct {
	Variant        // but for its Init
	Section []byte // its initialization section
}
