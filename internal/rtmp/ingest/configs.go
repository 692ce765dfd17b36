package ingest

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"kiteline.dev/kiteline/internal/media/avc"
)

// readAVCConfig returns the size of the NAL units' lengths in an AVCDecoderConfigurationRecord, or 0, and its parameter sets.
// The libraries refuse a size other than 4, or a record whose last fields are wrong, as encoders' often are.
func readAVCConfig(record []byte) (lengthSize int, sets [][]byte) {
	const header = 5
	switch {
	case hasStartCode(record): // Some devices send the bare sets.
		return 4, avc.SplitAnnexB(record)
	case len(record) < header:
		return 0, nil
	}
	lengthSize, b := int(record[header-1]&3)+1, record[header:]
	for _, countMask := range []byte{0x1f, 0xff} { // SPS, and then PPS
		if len(b) == 0 {
			break
		}
		count := b[0] & countMask
		for b = b[1:]; count > 0 && len(b) >= 2; count-- {
			end := min(len(b), 2+int(binary.BigEndian.Uint16(b)))
			sets, b = append(sets, avc.SplitAnnexB(b[2:end])...), b[end:]
		}
	}
	return lengthSize, sets
}

func hasStartCode(data []byte) bool {
	return bytes.HasPrefix(data, []byte{0, 0, 1}) || bytes.HasPrefix(data, []byte{0, 0, 0, 1})
}

// An aacConfig is an AudioSpecificConfig (ISO 14496-3, 1.6.2.1).
type aacConfig struct {
	mpeg4audio.AudioSpecificConfig
	// program describes channels that have no standard number. ADTS carries it as the first element of a frame.
	program []byte
}

func readAACConfig(data []byte) (*aacConfig, error) {
	if isADTS(data) { // Its header has the same three fields.
		objectType, rate, channels := data[2]>>6+1, data[2]>>2&15, data[2]&1<<2|data[3]>>6
		data = []byte{objectType<<3 | rate>>1, rate<<7 | channels<<3}
	}
	c := new(aacConfig)
	if c.Unmarshal(data) != nil || c.FrameLengthFlag || c.DependsOnCoreCoder { // ADTS can express neither.
		return nil, errOddAAC
	}
	if c.ChannelConfig != 0 {
		return c, nil
	}
	const typeBits, channelBits, flagBits, explicitRate = 5, 4, 3, 15
	in := bits.NewReader(bytes.NewReader(data))
	skipRate := func() {
		if in.Read(4) == explicitRate {
			in.Read(24)
		}
	}
	in.Read(typeBits)
	skipRate()
	if in.Read(channelBits); c.ExtensionType != 0 {
		skipRate()
		in.Read(typeBits)
	}
	in.Read(flagBits)
	c.program = copyProgram(in)
	return c, nil
}

// copyProgram returns a program_config_element (table 4.2) as an element of a frame, or nil if there is none.
func copyProgram(in *bits.Reader) []byte {
	const elementID = 5
	var element bytes.Buffer
	out := bits.NewWriter(&element)
	field := func(width int) uint {
		value := in.Read(width)
		out.Write(value, width)
		return value
	}
	out.Write(elementID, 3)
	field(10) // its tag, profile and rate
	front, side, back, lowFrequency, data, coupling := field(4), field(4), field(4), field(2), field(3), field(4)
	for _, mixdown := range []int{4, 4, 3} {
		if field(1) == 1 {
			field(mixdown)
		}
	}
	for range 5*(front+side+back+coupling) + 4*(lowFrequency+data) {
		field(1)
	}
	if out.Flush(); in.AccError() != nil {
		return nil
	}
	return append(element.Bytes(), 0) // with no comment
}

const adtsHeader = 7

// isADTS reports whether data opens with a header of ADTS, which FLV forbids and some devices send.
// A bare frame that opened so would end with its first element.
func isADTS(data []byte) bool {
	return len(data) >= adtsHeader && data[0] == 0xff && data[1]&0xf6 == 0xf0
}

// inADTS returns the frames of a message in ADTS, and whether it could. The config is that of bare frames, or nil.
func inADTS(message []byte, config *aacConfig) (frames [][]byte, ok bool) {
	if !isADTS(message) && config != nil {
		frame, err := config.wrap(message)
		return [][]byte{frame}, err == nil
	}
	for isADTS(message) {
		size := int(binary.BigEndian.Uint32(message[3:]) >> 13 & (1<<13 - 1))
		if size <= adtsHeader || size > len(message) {
			return nil, false
		}
		frames, message = append(frames, message[:size]), message[size:]
	}
	return frames, len(frames) > 0
}

// wrap returns a frame in ADTS. HE-AAC is AAC-LC at half the rate, with extensions that the decoder finds by itself.
func (c *aacConfig) wrap(frame []byte) ([]byte, error) {
	return mpeg4audio.ADTSPackets{{
		Type: mpeg4audio.ObjectTypeAACLC, SampleRate: c.SampleRate, ChannelConfig: c.ChannelConfig, AU: slices.Concat(c.program, frame),
	}}.Marshal()
}
