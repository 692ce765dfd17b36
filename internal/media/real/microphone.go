package real

import (
	"encoding/binary"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/g711"
	opusinfo "github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/pion/opus"

	"kiteline.dev/kiteline/internal/media"
)

const (
	// longestPacket is the most sound that Opus puts in one packet, 120 ms.
	longestPacket = sampleRate * 120 / 1000
	// stretch takes G.711 to the feed's rate.
	stretch = sampleRate / 8000
)

// A microphone decodes in this process: these codecs are Go, and cannot corrupt it.
type microphone struct {
	opus *opus.Decoder
	last int // the last sample of G.711
}

func (m *microphone) Decode(payload []byte, isOpus bool) (media.Sound, error) {
	if isOpus {
		return m.decodeOpus(payload)
	}
	if stretch*len(payload) > longestPacket {
		return media.Sound{}, fmt.Errorf("%d bytes are too many for a G.711 packet", len(payload))
	}
	var linear g711.Mulaw
	linear.Unmarshal(payload)
	pcm := make([]int16, 0, stretch*len(payload))
	for ; len(linear) > 0; linear = linear[2:] {
		next := int(int16(binary.BigEndian.Uint16(linear)))
		for step := 1; step <= stretch; step++ {
			pcm = append(pcm, int16(m.last+(next-m.last)*step/stretch))
		}
		m.last = next
	}
	return media.Sound{PCM: pcm}, nil
}

func (m *microphone) decodeOpus(payload []byte) (_ media.Sound, err error) {
	defer func() {
		if r := recover(); r != nil { // one packet must not end a thousand rooms
			m.opus, err = nil, fmt.Errorf("the Opus decoder gave up: %v", r)
		}
	}()
	samples := opusinfo.PacketDuration2(payload)
	if samples <= 0 || samples > longestPacket {
		return media.Sound{}, fmt.Errorf("an Opus packet cannot hold %d samples", samples)
	}
	if m.opus == nil {
		decoder, err := opus.NewDecoderWithOutput(sampleRate, 1)
		if err != nil {
			return media.Sound{}, err
		}
		m.opus = &decoder
	}
	pcm := make([]int16, samples)
	n, err := m.opus.DecodeToInt16(payload, pcm)
	if err != nil {
		n = len(pcm) // It may have failed only at the end.
	}
	return media.Sound{PCM: pcm[:n]}, err
}
