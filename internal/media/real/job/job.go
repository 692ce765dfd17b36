// Package job is what a mixer and its codec process say to each other: jobs, as gobs on
// the process's standard input, and replies on its standard output.
package job

import (
	"image"
	"time"

	"kiteline.dev/kiteline/internal/avc"
	"kiteline.dev/kiteline/internal/media"
)

// IdleLife is how long a codec waits for a job before it exits. A room sends two
// a second, so nobody has to remember to stop the codec of one that has gone.
const IdleLife = 5 * time.Second

// NoSandbox is the argument with which a codec stays out of its sandbox.
const NoSandbox = "--no-sandbox"

// MaxMacroblocks is the size of the largest picture that a codec is given: 1080p, either way up.
const MaxMacroblocks = 120 * 68

// A Job is the video of one part.
type Job struct {
	Format Format // the same in all of a codec's jobs
	Scenes []Scene
	Terms  map[uint64]Terms // by camera
}

// Workers is how many cameras a codec decodes at once. The encoder has a thread beside them.
const Workers = 4

// Terms say how one camera's frames are decoded in a job.
type Terms struct {
	// Budget is the CPU time that they may take. Once that is spent, the rest are refused.
	Budget time.Duration
	// Alone has no other camera decoded at the same time, so that a crash can be traced to this one.
	Alone bool
}

// Format describes the feed's video.
type Format struct{ Width, Height, FrameRate, BitRate int }

// A Scene is one frame of the feed. The codec forgets the cameras that it leaves out.
type Scene struct {
	Key   bool
	Tiles []Tile
}

// A Tile is a camera's place in a scene.
type Tile struct {
	Camera uint64
	Codec  media.Codec
	// Frames are decoded in order, and the last is shown. With none, the camera's
	// picture is held. H.264 is in the form of Annex B.
	Frames [][]byte
	// Reset has the frames go to a new decoder, which knows no earlier parameter sets.
	Reset bool
	// Midstream says of a new decoder that its first frame is a recovery point, so the next may refer to some that it lacks.
	Midstream bool
	// Place has even coordinates. If it is empty, the frames are only decoded.
	Place image.Rectangle
	Look  Look
}

// A Look is what a stream says of how its pictures are to be shown.
type Look struct {
	media.Colour
	avc.Orientation
	// Sample is the shape of a pixel, as width to height. The zero value is a square.
	Sample image.Point
}
