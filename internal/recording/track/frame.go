package track

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/avc"
)

// A Frame is one picture, or one packet of sound, in a file.
type Frame struct {
	Codec media.Codec
	At    time.Duration // from the start of the feed
	Key   bool
	// Data is an RTP payload of audio, a VP8 frame, or H.264 NAL units that each follow four bytes of their length.
	Data []byte
}

// join returns the Data of the frame that some packets make, or nil if they are not all of it.
func join(packets []Packet) (data []byte) {
	first, last := &packets[0], &packets[len(packets)-1]
	if first.Codec.Kind() == media.Audio {
		return first.Payload
	}
	if !last.Marker || last.Seq-first.Seq != int64(len(packets)-1) {
		return nil
	}
	if first.Codec == media.H264 {
		return joinH264(packets)
	}
	var depacketizer codecs.VP8Packet
	if !depacketizer.IsPartitionHead(first.Payload) {
		return nil
	}
	for _, p := range packets {
		if len(p.Payload) == 0 {
			continue
		}
		more, err := depacketizer.Unmarshal(p.Payload)
		if err != nil {
			return nil
		}
		data = append(data, more...)
	}
	return data
}

func joinH264(packets []Packet) []byte {
	payloads := make([][]byte, len(packets))
	for i, p := range packets {
		payloads[i] = p.Payload
	}
	units, err := avc.Join(payloads)
	data, _ := h264.AVCC(units).Marshal() // It cannot fail.
	if err != nil || !opensPicture(data) {
		return nil
	}
	return data
}

// fromKey returns a frame from the packet that opens it as a keyframe, if one does. A delimiter may precede that.
func fromKey(frame []Packet) []Packet {
	return frame[max(0, slices.IndexFunc(frame, func(p Packet) bool { return p.Key })):]
}

// opensPicture reports whether the first slice in H.264 data begins at macroblock 0, which is coded as a single set bit.
func opensPicture(data []byte) bool {
	slice := findUnit(data, h264.NALUTypeNonIDR, h264.NALUTypeIDR)
	return len(slice) > 1 && slice[1]&0x80 != 0
}

// findUnit returns the first NAL unit whose type is in a range, or nil.
func findUnit(data []byte, lowest, highest h264.NALUType) []byte {
	for len(data) > 4 { // The library's reader takes no more than 50 units.
		end := min(len(data), 4+max(1, int(binary.BigEndian.Uint32(data))))
		unit := data[4:end]
		data = data[end:]
		if kind := h264.NALUType(unit[0] & 0x1F); lowest <= kind && kind <= highest {
			return unit
		}
	}
	return nil
}
