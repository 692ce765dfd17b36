// Package media is all that the mixer knows of codecs: an Engine decodes what
// speakers send, and encodes what the mixer has composed of it.
//
// The mixer decides who is seen and heard, and when. The engine decides how
// that looks and sounds. Neither can see into the other, so alignment, commits
// and failover are the same whichever engine a room runs on.
package media

import (
	"errors"
	"fmt"
	"image"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Kind tells a speaker's two tracks apart.
type Kind uint8

// The kinds, in the order of a speaker's offer.
const (
	Audio Kind = iota
	Video
	// Kinds counts them, for arrays with one element to a kind.
	Kinds = 2
)

func (k Kind) String() string {
	if k == Audio {
		return "audio"
	}
	return "video"
}

// An Engine is one set of codecs, at one profile. It may be shared. Each of its
// decoders and encoders belongs to one room.
type Engine interface {
	// Init returns the feed's fMP4 initialization section. It is the same on every mixer.
	Init() []byte
	// SampleRate is that of every Sound, and of the feed.
	SampleRate() int

	NewVideoDecoder() VideoDecoder
	NewAudioDecoder() AudioDecoder
	// NewEncoder returns an encoder whose first frame is a keyframe, wherever in
	// a segment it falls.
	NewEncoder() Encoder
}

// A Laddered is an Engine that may make several renditions, faster than its profile's frame rate. Its Encoders are Bundlers.
type Laddered interface {
	// Openings describes the renditions, best first. There are none for a room with no ladder.
	Openings() []feed.Opening
	// FrameRate is that of a Composition, and is a multiple of the profile's.
	FrameRate() int
	// Lookahead is how many samples past its end a Composition's spans should reach. The next one has those samples again.
	Lookahead() int
}

// Openings returns those of a Laddered engine, and none for any other.
func Openings(e Engine) []feed.Opening {
	if laddered, ok := e.(Laddered); ok {
		return laddered.Openings()
	}
	return nil
}

// A Layout is an Engine that shows the speakers' own pictures, so that the size of each matters.
type Layout interface {
	// Canvas returns the size of the picture in which they are laid out.
	Canvas() image.Point
}

// A decoder's error wraps one of these, unless the media is damaged. Its text is fit to show to the speaker.
var (
	// ErrOverLimit is for media that would cost more than the speaker's share.
	ErrOverLimit = errors.New("over a limit")
	// ErrOverAllowance is an ErrOverLimit that would not be one on a mixer with more to spare.
	ErrOverAllowance = fmt.Errorf("%w: the room needs more than it has booked, and its mixer has no more to spare", ErrOverLimit)
	// ErrUnsupported is for media that may be legal, in a form that the engine does not take.
	ErrUnsupported = errors.New("not supported")
	// ErrNeedsKeyframe is for frames that depend on some that the decoder has not had.
	ErrNeedsKeyframe = errors.New("the video does not decode without a keyframe")
)

// A VideoDecoder follows one camera.
type VideoDecoder interface {
	// Decode takes the RTP payloads of one whole frame, and keeps none of them.
	// The caller gives frames in order with none left out, starting at a
	// keyframe, and after an error starts at a keyframe again. The codec may change at any keyframe.
	// A frame that has only parameters for later ones yields no picture, and no error.
	Decode(codec Codec, payloads [][]byte) (Picture, error)
}

// A ChainKeeper is a VideoDecoder that holds all frames since the last keyframe, and can hold only so many.
type ChainKeeper interface {
	// WantsKeyframe reports whether it is time to ask for one. Frames still decode for a good while.
	WantsKeyframe() bool
	// Refusal returns why the encoder has left out a picture since the last call, or nil. Frames are only decoded there.
	Refusal() error
}

// A Colourist is a VideoDecoder that can be told the colour of a stream whose frames do not say it, as VP8's cannot.
type Colourist interface {
	// SetColour holds from the next frame on.
	SetColour(Colour)
}

// An AudioDecoder follows one microphone.
type AudioDecoder interface {
	// Decode takes one RTP payload, of Opus or else of G.711, and does not keep it.
	// Packets may be missing. With an error, the length of the sound says how much work was done.
	Decode(payload []byte, opus bool) (Sound, error)
}

// A Concealer is an AudioDecoder that can fill in for Opus packets that never came.
type Concealer interface {
	// Conceal returns so many samples to follow the last packet that was decoded. If they reach up to
	// the next packet, then next is its payload, whose in-band FEC supplies their end; otherwise it is nil.
	Conceal(samples int, next []byte) (Sound, error)
}

// An Encoder writes one feed.
type Encoder interface {
	// Encode appends a part to dst as one fMP4 fragment, whose timestamps follow
	// from its number. The caller gives parts in order with none left out.
	Encode(dst []byte, c *Composition) []byte
}

// A Bundler is an Encoder that appends more tracks behind that fragment.
type Bundler interface {
	// Tracks lists all that Encode appended last, the best rendition first. The caller may keep the table.
	Tracks() feed.Bundle
}

// A Timed is an Encoder whose work, decoding included, is done by a process of its own.
type Timed interface {
	// Took returns the CPU time of the last part.
	Took() time.Duration
}

// A Picture is a decoded frame, which only its engine can look into. It never changes.
type Picture any

// A Sound is a decoded packet. It never changes.
type Sound struct {
	PCM []int16
	// Origin is the engine's own note of where the sound came from.
	Origin any
}

// A Composition is what one part of a feed shall hold.
type Composition struct {
	Part feed.Part
	// At is the time of the part's first frame and first sample.
	At clock.Time
	// Frames has the tiles of each of the part's frames, in the order of their seats.
	Frames [][]Tile
	// Spans are added up to make the part's sound. Where there is none, it is silent.
	Spans []Span
	// Unheard is set by an Encoder that could not encode the spans. The mixer reads and clears it between two parts.
	Unheard bool
	// Overdraft is that of the part before, if another Encoder made that part. An Encoder of a ladder replaces it with this part's.
	Overdraft feed.Overdraft
	// Scene may be nil, for a grid of the seats that have video.
	Scene *Scene
	// Messages are in the order of their frames.
	Messages []Message
	// Lender is asked if cameras need more than they are sure of. If it is nil, they get all that an engine's own limits allow.
	Lender Lender
	// Ration is all the CPU time a second that each camera gets, if the room has taken more than its mixer can bear. Otherwise it is 0.
	Ration time.Duration
}

// A Lender lends a room what its mixer can spare. It is called by the room's Encoder.
type Lender interface {
	// Lend takes the CPU time a second that some cameras are sure of, and how much more they want. It returns how much more they get.
	Lend(cameras int, have, want time.Duration) time.Duration
}

// A Tile is one speaker's place in one frame of the feed.
type Tile struct {
	Seat    int
	Picture Picture
	// Held says that the frame before showed the same picture.
	Held bool
	// Spotlit asks for the tile to be the large one. The synthetic engine has only a grid.
	Spotlit bool
	Usage   *Usage
}

// A Usage is what one speaker's video has cost an engine. The mixer keeps one for each speaker, so that
// neither a new connection nor a new Encoder clears it. Only the room's Encoder reads or writes it.
type Usage struct {
	// Work is the decoding that time had not yet paid off at Part, in the engine's own unit.
	Work int
	Part feed.Part
	// Loan is by how many times the speaker's share is raised in the present part. A ration makes it negative.
	// Denied says that they could not have more.
	Loan   float64
	Denied bool
	// Crashes counts the decoders that crashed or hung while they were decoding the video. It is not shown before BannedUntil.
	Crashes     int
	BannedUntil feed.Part
	// Unshown says that a part lacks a picture that its composition has. The mixer reads and clears it between two parts.
	Unshown bool
}

// A Span lays a stretch of one speaker's sound on a part's samples.
type Span struct {
	Seat  int
	Sound Sound
	// The Len samples at From in the sound go to Offset in the part.
	From, Len, Offset int
}

// FirstSample returns the number of the feed's sample at which a frame begins.
func FirstSample(p feed.Profile, sampleRate int, frame uint64) uint64 {
	return frame * uint64(sampleRate) / uint64(p.FrameRate())
}
