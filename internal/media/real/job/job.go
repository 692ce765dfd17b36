// Package job is what a mixer and its codec process say to each other, as gobs
// over the process's standard input and output.
package job

import (
	"image"
	"time"
)

// IdleLife is how long a codec waits for a job before it exits. A room sends two
// a second, so nobody has to remember to stop the codec of one that has gone.
const IdleLife = 5 * time.Second

// A Job is the pictures of one part.
type Job struct {
	Format Format // the same in all of a codec's jobs
	Scenes []Scene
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
	// Frames are decoded in order, and the last is shown. With none, the camera's
	// picture is held. Each is in the form of Annex B.
	Frames [][]byte
	Place  image.Rectangle // with even coordinates
}

// A Reply is one step of a job.
type Reply struct {
	// Decoding names the camera whose frame is next. If nothing follows, that
	// camera is to blame.
	Decoding uint64
	// Refused names a camera whose frames did not decode. Its last picture stays.
	Refused uint64
	// Frame is a scene, encoded.
	Frame *Frame
	// CPU comes with a Frame, and is all that the codec has used so far.
	CPU time.Duration
}

// A Frame is an encoded frame, in the form of Annex B.
type Frame struct {
	Key  bool
	Data []byte
}
