package track

import (
	"encoding/binary"
	"image"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/rtc"
)

// blank returns a grey keyframe in the format of one that a speaker has sent. For a rare format it returns the speaker's own.
//
// A file's video opens with that at time 0 if the speaker's first picture is later. FFmpeg's libraries look for pictures
// only in a file's first seconds, and editors that are built on them take the first picture for time 0.
func blank(key []Packet) Frame {
	f := Frame{Codec: key[0].Codec, Key: true, Data: join(key)}
	if f.Codec == media.VP8 {
		if grey := blankVP8(rtc.FrameSize(f.Codec, key[0].Payload)); grey != nil {
			f.Data = grey
		}
	} else if units, err := avc.Join(avc.BlankIDR(findUnit(f.Data, h264.NALUTypeSPS, h264.NALUTypeSPS))); err == nil && len(units) > 0 {
		f.Data, _ = h264.AVCC(units).Marshal() // It cannot fail.
	}
	return f
}

// blankVP8 returns a keyframe whose two partitions are all zeros, or nil for a size of over 4K (RFC 6386, section 9.1).
// Zeros select DC prediction and no coefficients for each macroblock, which takes less than a byte of either partition.
func blankVP8(size image.Point) []byte {
	const maxMacroblocks, headerBytes, shown, partitionShift = 256 * 135, 64, 1 << 4, 5
	macroblocks := (size.X + 15) / 16 * ((size.Y + 15) / 16)
	if macroblocks == 0 || macroblocks > maxMacroblocks {
		return nil
	}
	partition := headerBytes + macroblocks
	frame := binary.LittleEndian.AppendUint32(nil, uint32(partition)<<partitionShift|shown)[:3]
	frame = binary.LittleEndian.AppendUint16(append(frame, 0x9d, 0x01, 0x2a), uint16(size.X))
	frame = binary.LittleEndian.AppendUint16(frame, uint16(size.Y))
	return append(frame, make([]byte, 2*partition)...)
}
