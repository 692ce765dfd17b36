// Package trunk is the wire between a relay and the nodes that depend on it:
// the mixer and the room's other relay, which subscribe to a room's packets, and
// control, which passes on a speaker's offer.
//
// A subscription starts with a replay of what the relay holds, from each
// stream's last keyframe at or before a given time, and then follows. Packets
// come in the order in which the relay got them, so a retransmitted one comes late. A
// replay may repeat what an earlier connection, or the other relay, delivered.
// Ticks say how far the relay has sent, which lets a subscriber tell a silent
// room from its own lag.
//
// A mixer reports its progress. The relay keeps all that the mixer has not called
// safe, and a replay from long ago runs only some seconds ahead of that progress.
package trunk

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A Stream names what a speaker sends over one connection, under one [room.Seat.Since]
// and no mute. Its audio and each layer of its video have their own numbering, which means
// nothing in another stream.
type Stream uint64

// serialBits leaves a Stream enough bits of the seats' version to tell it from any recent one.
const serialBits = 44

// NewStream names a stream of a speaker who has been on air since a version of the seats.
// The serial tells it from their other streams since then.
func NewStream(since, serial uint64) Stream {
	if since != 0 && since<<serialBits == 0 { // The version has wrapped to that of the quarantine, so it borrows the most distant one.
		since = 1 << (63 - serialBits)
	}
	return Stream(since<<serialBits | serial%(1<<serialBits))
}

// QuarantineStream names the stream of a connection's unverified packets. No on-air interval begins with version 0 of the seats.
func QuarantineStream(serial uint64) Stream { return NewStream(0, serial) }

// Quarantined reports whether a relay could show the stream's packets neither to be on air nor to be off air.
// They are all Stragglers, and go only to the packet log, the mixer and the stores. Those save them in the room's
// quarantine, unless they can promote them: see [Packet.AllowPromotion].
func (s Stream) Quarantined() bool { return s>>serialBits == 0 }

// The top bits of a serial tell a speaker's clients apart, and countBits are the rest.
const countBits = 36

// SerialOf returns a serial for [NewStream], of a client's name and a relay's count of its connections.
func SerialOf(client string, count uint64) uint64 {
	return uint64(crc32.ChecksumIEEE([]byte(client)))<<countBits | count%(1<<countBits)
}

// SameClient reports whether two streams of a speaker may be from one client, and so share a sender's clock.
// Only a [SenderClock] proves that they are.
func (s Stream) SameClient(t Stream) bool { return (s^t)%(1<<serialBits)>>countBits == 0 }

// SameConnection reports whether two streams of a speaker are from one connection, and so share their sequence numbers.
func (s Stream) SameConnection(t Stream) bool { return (s^t)%(1<<serialBits) == 0 }

// Within reports whether the stream began with the join or unmute at version since. A relay that has missed
// a mute goes on with the old stream, and this keeps that out of the feed after the unmute, whatever any clock says.
func (s Stream) Within(since uint64) bool { return s == NewStream(since, uint64(s)) }

// BeganWith reports whether two streams began with the same join or unmute.
func (s Stream) BeganWith(t Stream) bool { return s>>serialBits == t>>serialBits }

// After reports whether the stream began with a join or an unmute shortly after a version of the seats.
func (s Stream) After(version uint64) bool {
	return (s-Stream(version+1)<<serialBits)>>serialBits < 1<<12 && !s.Quarantined()
}

// A Packet is one RTP packet as the relay understood it.
type Packet struct {
	Video  bool // otherwise audio
	VP8    bool // of video, which is otherwise H.264 (RFC 6184); see rtc.AppendPlainVP8
	Opus   bool // of audio, which is otherwise PCMU
	Marker bool // RTP's marker bit: in video, the last packet of a frame
	Key    bool // the first packet of a keyframe
	// MayBeFresh says of audio that only a later packet will show whether it is as old as its bounds say. See [capture.Refresh].
	MayBeFresh bool
	// Held says of audio that its relay has kept it back until it could date it, so it is too old for listeners.
	Held bool
	// Straggler says that it came after a revocation, and that its relay has more than its timestamp to prove its upper bound.
	// Its record says so by being both Unbounded and of a LongPath, which no other from a relay is.
	Straggler bool
	// Postponed is how much later than its own bounds some audio is dated, at least. See [capture.Connection.LipSync].
	Postponed Postponement
	Level     uint8           // of audio, in dB below full scale (RFC 6464); 0 if the sender gave none
	Layer     Layer           // of video
	Colour    media.ColourTag // of video, as RTP has told it
	Seq       int64           // the sequence number, widened so that it never wraps
	Time      int64           // the RTP timestamp, widened likewise, in the codec's own ticks
	// Unmutes is, for video, its seat's [room.Staging.VideoUnmutes] as the relay knew it. See also [Packet.DateBackstage] and
	// [Packet.AllowPromotion].
	Unmutes uint16
	Slack   Slack // not in its record, but in its Run
	capture.Bounds
	Payload []byte // without padding; empty if the packet was only padding
}

// A Postponement is a number of half seconds.
type Postponement uint8

const postponementUnit = 500 * time.Millisecond

// PostponedBy returns the longest Postponement that is no longer than d.
func PostponedBy(d time.Duration) Postponement {
	return Postponement(min(d/postponementUnit, heldAudio-1))
}

// SentBy returns a time by which the packet had left its speaker, given the upper bound on its capture time.
// A revocation after that does not concern it.
func (p *Packet) SentBy(latest clock.Time) clock.Time {
	return latest.Add(-time.Duration(p.Postponed) * postponementUnit)
}

// Codec returns the codec of the packet's payload.
func (p *Packet) Codec() media.Codec {
	switch {
	case p.VP8:
		return media.VP8
	case p.Video:
		return media.H264
	case p.Opus:
		return media.Opus
	}
	return media.PCMU
}

// AudioRate returns the ticks in a second of the Time of an audio packet.
func (p *Packet) AudioRate() int {
	if p.Opus {
		return 48000
	}
	return 8000
}

// RecordHeader is the size of a packet's record without its payload.
const RecordHeader = levelAt + 1

const captureAt, senderAt, errorAt, levelAt = 19, 27, 31, 33

// A Seq fits in seqBits, with its sign. The Unmutes are XORed into the bits above.
const seqBits = 48

// errorUnit is the precision of the bounds' Error on the wire, which holds up to 6.5 s.
const errorUnit = 100 * time.Microsecond

const (
	flagVideo = 1 << iota
	flagMarker
	flagKey // of audio, MayBeFresh
	flagOpus
	flagUnbounded
	flagVP8
)

// A level has seven bits, and the eighth is a flag.
const flagLongPath = 1 << 7

// The top two bits of a record's flags are the low bits of its Layer. Video has no level, and in place of
// that it has the Layer's third bit, and its Colour.
const layerShift, thirdLayerBit = 6, 1 << 6

// Audio has no layers and is never VP8, so its top three bits are its Postponement, or else heldAudio.
const postponementShift, heldAudio = 5, 7

// Append appends the packet's record to b. A relay keeps its history in this
// form, so that serving a subscriber is a plain copy.
func (p *Packet) Append(b []byte) []byte {
	flags := byte(p.Layer) << layerShift
	if p.Video {
		flags |= flagVideo
	}
	if p.Marker {
		flags |= flagMarker
	}
	if p.Unbounded || p.Straggler {
		flags |= flagUnbounded
	}
	if p.Key || p.MayBeFresh {
		flags |= flagKey
	}
	if p.Opus {
		flags |= flagOpus
	}
	if p.VP8 {
		flags |= flagVP8
	}
	if !p.Video && p.Held {
		flags |= heldAudio << postponementShift
	} else if !p.Video {
		flags |= byte(p.Postponed) << postponementShift
	}
	b = append(le.AppendUint16(b, uint16(len(p.Payload))), flags)
	b = le.AppendUint64(b, uint64(p.Seq)^uint64(p.Unmutes)<<seqBits)
	b = le.AppendUint64(b, uint64(p.Time))
	b = le.AppendUint32(le.AppendUint64(b, uint64(p.Capture)), uint32(p.Sender))
	b = le.AppendUint16(b, uint16(min(p.Error/errorUnit, math.MaxUint16)))
	level := p.Level &^ flagLongPath
	if p.Video {
		level = byte(p.Layer>>2)*thirdLayerBit | byte(p.Colour)
	}
	if p.LongPath || p.Straggler {
		level |= flagLongPath
	}
	return append(append(b, level), p.Payload...)
}

// Read sets p from the record that opens b and returns the record's size, or 0
// if b holds no whole record. The payload is not copied.
func (p *Packet) Read(b []byte) int {
	if len(b) < RecordHeader {
		return 0
	}
	size := RecordHeader + int(le.Uint16(b))
	if len(b) < size {
		return 0
	}
	p.Video, p.Marker, p.Key = b[2]&flagVideo != 0, b[2]&flagMarker != 0, b[2]&flagKey != 0
	p.Key, p.MayBeFresh = p.Key && p.Video, p.Key && !p.Video
	p.Opus, p.VP8 = b[2]&flagOpus != 0, b[2]&flagVP8 != 0
	p.Unbounded = b[2]&flagUnbounded != 0
	p.Layer, p.Postponed, p.Held = Layer(b[2]>>layerShift), 0, false
	if top := Postponement(b[2] >> postponementShift); !p.Video && top != 0 {
		p.VP8, p.Layer, p.Postponed, p.Held = false, OnlyLayer, top%heldAudio, top == heldAudio
	}
	seq := int64(le.Uint64(b[3:]))
	p.Seq = seq << (64 - seqBits) >> (64 - seqBits)
	p.Unmutes, p.Slack = uint16((seq^p.Seq)>>seqBits), 0
	p.Time = int64(le.Uint64(b[11:]))
	p.Capture = clock.Time(le.Uint64(b[captureAt:]))
	p.Sender = capture.SenderTime(le.Uint32(b[senderAt:]))
	p.Error = time.Duration(le.Uint16(b[errorAt:])) * errorUnit
	longPath := b[levelAt]&flagLongPath != 0
	p.LongPath, p.Straggler = longPath && !p.Unbounded, longPath && p.Unbounded
	p.Level, p.Payload = b[levelAt]&^flagLongPath, b[RecordHeader:size:size]
	if p.Colour = 0; p.Video {
		p.Layer, p.Colour, p.Level = p.Layer|Layer(p.Level/thirdLayerBit)<<2, media.ColourTag(p.Level%thirdLayerBit), 0
	}
	return size
}

// Shift adds to the capture time of each of some whole records, in place.
func Shift(records []byte, by time.Duration) {
	for b := records; len(b) >= RecordHeader; b = b[min(len(b), RecordHeader+int(le.Uint16(b))):] {
		le.PutUint64(b[captureAt:], le.Uint64(b[captureAt:])+uint64(by))
	}
}

// A Run is some packets of one stream.
type Run struct {
	Speaker room.Speaker
	Stream  Stream
	Source  uint64 // the ID of the [room.Source] to which the speaker sent them
	Replay  bool   // from the relay's history, rather than just arrived
	Spare   bool   // a second copy, in case the speaker's relay dies together with the mixer
	States  bool   // the records are LayerStates, and not packets
	Encoder bool   // tells a mixer that the speaker is one, and so has no other relay
	Saved   bool   // their source's committed offset has passed them, so they come only as context for decoding
	Stored  bool   // from a subscription of the scope Log
	Far     bool   // not on the wire: a mixer has it straight from a far relay, so copies of later packets may have overtaken it
	OffAir  bool   // from backstage or a rehearsal: only for the other relay's listeners
	Interim Interim
	// Arrived is a time by which all of them had reached their source. For the other relay, it is also a watermark that covers them.
	Arrived clock.Time
	Slack   Slack       // holds for each of them
	Clock   SenderClock // only for the other relay
	Records []byte      // see Packet.Append
}

// Packets yields the run's packets. Their payloads point into Records.
func (r Run) Packets() iter.Seq[Packet] {
	return func(yield func(Packet) bool) {
		var p Packet
		for b := r.Records; ; {
			size := p.Read(b)
			if size == 0 || !yield(p) {
				return
			}
			b = b[size:]
		}
	}
}

var le = binary.LittleEndian

// Filter returns the run with only some of its packets.
func (r Run) Filter(keep func(*Packet) bool) Run {
	var records []byte
	for p := range r.Packets() {
		if keep(&p) {
			records = p.Append(records)
		}
	}
	r.Records = records
	return r
}
