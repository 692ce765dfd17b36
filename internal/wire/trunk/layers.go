package trunk

import (
	"image"
	"iter"
	"slices"

	"kiteline.dev/kiteline/internal/room"
)

// A Layer names one of a stream's simulcast layers, from 1 on in the order of the speaker's offer. That order says
// nothing of their sizes. Each layer has its own sequence numbers and timestamps.
type Layer uint8

const (
	// OnlyLayer is the video of a speaker who sends no simulcast.
	OnlyLayer Layer = 0
	// Layers counts the values of a Layer, for arrays with one element to each.
	Layers = 5
)

// A Source is one layer of one stream, which is what a decoder follows.
type Source struct {
	Stream Stream
	Layer  Layer
}

// A LayerSet has a bit for each Layer.
type LayerSet uint8

// Has reports whether l is in the set.
func (s LayerSet) Has(l Layer) bool { return s&(1<<l) != 0 }

// With returns the set with l added.
func (s LayerSet) With(l Layer) LayerSet { return s | 1<<l }

// Wants says, for each seat, which simulcast layers a subscriber needs. Every subscriber also gets the lowest
// running layer, so that it has something to fall back on when the sender stops another.
type Wants [room.MaxSeats]Want

// A Want is one seat's entry in Wants.
type Want struct {
	// Width and Height are those of a mixer's tile. The relay sends the lowest running layer that fills it.
	Width, Height uint16
	// Layers are those that another relay forwards.
	Layers LayerSet
	// Capped says that a mixer has no more to spare for the room, so that the relay should lend it nothing either.
	Capped bool
	// Rationed says that the room is one of the costliest on a mixer that cannot bear them all, so that the relay should take
	// less of its video. It implies Capped.
	Rationed bool
}

// Rationed reports whether any entry is.
func (w *Wants) Rationed() bool {
	return slices.ContainsFunc(w[:], func(seat Want) bool { return seat.Rationed })
}

// Capped reports whether any entry is.
func (w *Wants) Capped() bool {
	return slices.ContainsFunc(w[:], func(seat Want) bool { return seat.Capped })
}

// FilledBy reports whether a picture of some size reaches the tile's edges without being enlarged.
func (w Want) FilledBy(size image.Point) bool {
	return size.X >= int(w.Width) || size.Y >= int(w.Height)
}

const wantSize = 6

func (w *Wants) append(b []byte) []byte {
	for _, seat := range w {
		var capped byte
		if seat.Rationed {
			capped = 2
		} else if seat.Capped {
			capped = 1
		}
		b = append(le.AppendUint16(le.AppendUint16(b, seat.Width), seat.Height), byte(seat.Layers), capped)
	}
	return b
}

func readWants(b []byte) (w Wants) {
	for i := range w {
		w[i], b = Want{le.Uint16(b), le.Uint16(b[2:]), LayerSet(b[4]), b[5] != 0, b[5] > 1}, b[wantSize:]
	}
	return w
}

// A LayerState is what a speaker's relay knows of one simulcast layer. It tells the room's other relay, which
// has to choose among layers that it does not get.
type LayerState struct {
	Layer   Layer
	Stopped bool
	Size    image.Point // in pixels
	Bitrate int         // in bits a second
}

const layerStateSize = 10

// Append appends the state to b, as a record of a Run that has States set.
func (s LayerState) Append(b []byte) []byte {
	var stopped byte
	if s.Stopped {
		stopped = 1
	}
	b = le.AppendUint16(le.AppendUint16(append(b, byte(s.Layer), stopped), uint16(s.Size.X)), uint16(s.Size.Y))
	return le.AppendUint32(b, uint32(s.Bitrate))
}

// LayerStates yields the records of a run that has States set.
func (r Run) LayerStates() iter.Seq[LayerState] {
	return func(yield func(LayerState) bool) {
		for b := r.Records; len(b) >= layerStateSize; b = b[layerStateSize:] {
			size := image.Pt(int(le.Uint16(b[2:])), int(le.Uint16(b[4:])))
			if !yield(LayerState{Layer(b[0] % Layers), b[1] != 0, size, int(le.Uint32(b[6:]))}) {
				return
			}
		}
	}
}
