package avc

import (
	"math"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

const (
	// maxUnitsRead bounds the work on one packet. What matters here comes before a frame's second slice.
	maxUnitsRead = 24
	// maxMessages bounds the bytes of a frame's SEI units that are repeated with its parameter sets.
	maxMessages = 128
)

// A Packet is what an Ingress reads of an RTP packet, and may change.
type Packet struct {
	Seq     int64
	Time    uint32
	Marker  bool
	Payload []byte
}

// An Ingress follows one RTP stream as it arrives, muted or not, and finds its keyframes. The zero value is ready for use.
//
// Browsers put an SPS and a PPS before each IDR picture and nowhere else, so the SPS opens a keyframe, and nothing is changed.
// Once a sender has done otherwise, a keyframe opens with its first slice instead, which is wrapped with the sets in force.
// The packet keeps its number, so repair goes on as before.
type Ingress struct {
	started   bool
	irregular bool // the sender has not kept to the browsers' way
	inBand    bool // an SPS has come by RTP
	newest    int64
	frame     frame // that of the newest packet
	sets      parameterSets
	messages  []byte // the frame's SEI units that a new decoder needs, as in a STAP-A
	wrapped   []byte
	order     *decodeOrder // nil until the first B slice
}

// A frame is what has been seen of the packets that have one timestamp.
type frame struct {
	time                      uint32
	whole                     bool // no packet of it is missing so far
	sps, pps, slice, recovery bool
	keyed                     bool
}

// UseSets takes the parameter sets of the sender's SDP.
func (in *Ingress) UseSets(units [][]byte) {
	for _, unit := range units {
		if len(unit) > 0 && isSet(Type(unit)) {
			in.sets.add(unit, math.MinInt64)
		}
	}
}

// HasBFrames reports whether the stream has had any.
func (in *Ingress) HasBFrames() bool { return in.order != nil }

// Take reads a packet, and reports whether it opens a keyframe. A payload that it has wrapped is valid until the next call.
// It sets the packet's time to its frame's decoding time, which rises with the sequence numbers even among B-frames.
func (in *Ingress) Take(p *Packet) (key bool) {
	if len(p.Payload) > 0 && Type(p.Payload) == wrapperType {
		p.Payload = nil // RFC 6184 has receivers ignore this type, and a sender must not pass for an Ingress.
	}
	previous, late := in.frame.time, frame{time: p.Time}
	f := &in.frame
	if in.advance(p); p.Time != f.time {
		f = &late
	}
	if len(p.Payload) == 0 {
		return false
	}
	sps, opens, b := in.read(p, f)
	if p.Marker && f.whole && !f.slice && in.sets.complete() {
		p.Marker, in.irregular = false, true // Listeners get these units with the next picture.
	}
	if b && in.order == nil {
		in.order = &decodeOrder{frames: []orderedFrame{{p.Seq - 1, previous, previous}}}
	}
	if in.order != nil {
		p.Time = in.order.time(p.Seq, p.Time)
	}
	if !in.irregular || !in.sets.complete() {
		return sps && !in.irregular
	}
	if key = opens && !f.keyed; key {
		f.keyed = true
		p.Payload = in.wrap(p.Payload, f != &late)
	}
	return key
}

// advance moves on to a packet, if it is the newest.
func (in *Ingress) advance(p *Packet) {
	if in.started && p.Seq <= in.newest {
		return
	}
	f, follows := &in.frame, in.started && p.Seq == in.newest+1
	switch {
	case len(p.Payload) == 0 && !follows:
		return // The next packet must find the gap too, as it may be in that one's frame.
	case len(p.Payload) > 0 && (p.Time != f.time || !in.started):
		setsAlone := follows && f.sps && !f.slice
		in.irregular = in.irregular || setsAlone && f.whole && in.sets.complete()
		*f, in.messages = frame{time: p.Time, whole: follows}, in.messages[:0]
	case !follows:
		f.whole = false
	}
	in.started, in.newest = true, p.Seq
}

// read notes a packet's units in their frame. It reports whether they include
// an SPS, the first slice of a picture at which a decoder can start, and a B slice.
func (in *Ingress) read(p *Packet, f *frame) (sps, opens, b bool) {
	if Type(p.Payload) == h264.NALUTypeFUA {
		if unit := p.Payload[1:]; len(unit) > 0 && IsSlice(Type(unit)) {
			if f.slice = true; unit[0]&fragmentStart != 0 {
				opens, b = in.readSlice(unit, f)
			}
		}
		return false, opens, b
	}
	units := 0
	for unit := range wholeUnits(p.Payload) {
		switch t := Type(unit); {
		case IsSlice(t):
			f.slice = true
			opens, b = in.readSlice(unit, f)
			return sps, opens, b
		case isSet(t):
			in.sets.add(unit, p.Seq)
			sps = sps || t == h264.NALUTypeSPS
			f.sps, f.pps, in.inBand = f.sps || sps, f.pps || t == h264.NALUTypePPS, in.inBand || sps
		case len(unit) < 2 || unit[1] == userData: // It is frequent, and encoders give it a unit of its own.
		case t == h264.NALUTypeSEI && f == &in.frame && len(in.messages)+len(unit) <= maxMessages:
			_, recovers := Recovery(unit)
			if _, turns := ReadOrientation(unit); recovers || turns {
				f.recovery, in.messages = f.recovery || recovers, appendUnit(in.messages, unit)
			}
		}
		if units++; units == maxUnitsRead {
			break
		}
	}
	return sps, false, false
}

func (in *Ingress) readSlice(unit []byte, f *frame) (opens, b bool) {
	if len(unit) < 2 || unit[1]&firstMacroblockIsZero == 0 {
		return false, false
	}
	slice, _ := ReadSlice(unit) // A broken header is neither intra nor B.
	idr := Type(unit) == h264.NALUTypeIDR
	// Sets that seem to be missing may only be in a packet that was lost.
	seemMissing := !f.sps || !f.pps
	lacksSets := idr && seemMissing && (f.whole || !in.inBand)
	if strays := !idr && (f.sps || f.recovery); lacksSets || strays {
		in.irregular = in.irregular || in.sets.complete()
	}
	return idr || f.recovery || slice.Intra && f.sps, slice.B
}

// wrap returns a payload behind the parameter sets in force, and the SEI messages of the newest frame if it is of that.
func (in *Ingress) wrap(payload []byte, newest bool) []byte {
	b := in.sets.aggregate(append(in.wrapped[:0], byte(wrapperType), 0, 0, aggregateHeader))
	if newest {
		b = append(b, in.messages...)
	}
	be.PutUint16(b[1:], uint16(len(b)-wrapperHeader))
	in.wrapped = append(b, payload...)
	return in.wrapped
}
