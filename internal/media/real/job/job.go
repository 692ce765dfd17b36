// Package job is what a mixer and its codec process say to each other: jobs, as gobs on
// the process's standard input, and replies on its standard output.
package job

import (
	"encoding/binary"
	"image"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/media/layout"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// IdleLife is how long a codec waits for a job before it exits. A room sends two
// a second, so nobody has to remember to stop the codec of one that has gone.
const IdleLife = 5 * time.Second

// NoSandbox is the argument with which a codec stays out of its sandbox.
const NoSandbox = "--no-sandbox"

// MaxMacroblocks is the size of the largest picture that a codec is given: 1080p, either way up.
const MaxMacroblocks = 120 * 68

// The form of a ladder's audio.
const (
	SampleRate   = 48_000
	AudioBitRate = 64_000
	// Sound is encoded in blocks of BlockSize samples, and a block's frame depends on the BlocksAhead that follow it.
	BlockSize   = 1024
	BlocksAhead = 2
)

// Overshoot is how far a segment may exceed its bit rate, as a percentage. The playlists declare that much more as the peak.
const Overshoot = 10

// AudioBurst is how many bits a second the audio may take beyond that. After a pause, libavcodec gives the next sounds up to
// twice its bit rate, and speech suffers if it is told less.
const AudioBurst = 80_000

// YieldsToAudio returns how much of an AudioBurst a rung's video makes room for. Its rendition declares the rest.
func YieldsToAudio(f Format) int { return min(AudioBurst, f.BitRate/4) }

// A Job is one part.
type Job struct {
	Rungs []Format // the same in all of a codec's jobs. The first is the canvas.
	// Left counts the scenes from the job's first to the end of its segment.
	Left int
	// Overdraft is that of the part before. Only a new codec needs it, since another has counted that part itself.
	Overdraft feed.Overdraft
	// Audio is whole blocks, from PackSamples, or nothing. The last BlocksAhead get no frames, and are likely to open the next job's.
	Audio  []byte
	Scenes []Scene
	// Sprites are all that the scenes may draw. One that the last job had too has only its ID.
	Sprites []*layout.Sprite
	// Thumbnail asks for the last scene as a JPEG too, of [ThumbnailSize].
	Thumbnail bool
	Terms     map[uint64]Terms // by camera
}

// Workers is how many cameras a codec decodes at once. Each rung has a thread beside them.
const Workers = 4

// Terms say how one camera's frames are decoded in a job.
type Terms struct {
	// Budget is the CPU time that they may take. Once that is spent, the rest are refused.
	Budget time.Duration
	// Alone has no other camera decoded at the same time, so that a crash can be traced to this one.
	Alone bool
}

// Format describes one rung's video.
type Format = feed.Rung

// PackSamples returns samples as bytes, which a gob copies at once.
func PackSamples(samples []int16) []byte {
	packed, _ := binary.Append(nil, binary.NativeEndian, samples) // It fails only for other types.
	return packed
}

// Samples returns the job's Audio, unpacked.
func (j *Job) Samples() []int16 {
	samples := make([]int16, len(j.Audio)/2)
	_, _ = binary.Decode(j.Audio, binary.NativeEndian, samples) // The size fits.
	return samples
}

// AudioFrames returns how many frames the job's Audio yields.
func (j *Job) AudioFrames() int { return max(0, len(j.Audio)/2/BlockSize-BlocksAhead) }

// Step returns how many scenes there are to each frame of a rung. A job's first scene has a frame in every rung.
func (j *Job) Step(rung int) int { return j.Rungs[0].FrameRate / j.Rungs[rung].FrameRate }

// A Scene is one frame of the feed. The codec forgets the cameras that it leaves out.
type Scene struct {
	Key   bool
	Tiles []Tile
	// Layers say how it looks. Each tile that has a place is among them.
	Layers []layout.Layer
}

// ThumbnailSize returns a canvas's shape, with 640 pixels on its longer side at most.
func ThumbnailSize(canvas image.Point) image.Point {
	long := max(canvas.X, canvas.Y)
	return layout.Even(canvas.Mul(min(long, 640)).Div(long))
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
	// Fill crops the picture to the shape of its place. Otherwise it is shown whole.
	Fill bool
	Look Look
}

// A Look is what a stream says of how its pictures are to be shown.
type Look struct {
	media.Colour
	avc.Orientation
	// Sample is the shape of a pixel, as width to height. The zero value is a square.
	Sample image.Point
}
