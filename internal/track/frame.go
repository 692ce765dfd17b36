package track

import (
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/pion/rtp/codecs"

	"kiteline.dev/kiteline/internal/media"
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
	var depacketizer interface {
		Unmarshal([]byte) ([]byte, error)
		IsPartitionHead([]byte) bool
	} = &codecs.H264Packet{IsAVC: true}
	if first.Codec == media.VP8 {
		depacketizer = new(codecs.VP8Packet)
	}
	if !last.Marker || last.Seq-first.Seq != int64(len(packets)-1) || !depacketizer.IsPartitionHead(first.Payload) {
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
	if first.Codec == media.H264 && !opensPicture(data) {
		return nil
	}
	return data
}

// opensPicture reports whether the first slice in H.264 data begins at macroblock 0, which is coded as a single set bit.
func opensPicture(data []byte) bool {
	slice := findUnit(data, h264.NALUTypeNonIDR, h264.NALUTypeIDR)
	return len(slice) > 1 && slice[1]&0x80 != 0
}

// findUnit returns the first NAL unit whose type is in a range, or nil.
func findUnit(data []byte, lowest, highest h264.NALUType) []byte {
	var units h264.AVCC
	if units.Unmarshal(data) != nil {
		return nil
	}
	for _, unit := range units {
		if kind := h264.NALUType(unit[0] & 0x1F); lowest <= kind && kind <= highest {
			return unit
		}
	}
	return nil
}
