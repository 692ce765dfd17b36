package real

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/g711"
	opusinfo "github.com/bluenviron/mediacommon/v2/pkg/codecs/opus"
	"github.com/pion/opus"

	"kiteline.dev/kiteline/internal/media"
)

const (
	// longestPacket is the most samples that Opus puts in one packet, 120 ms.
	longestPacket = sampleRate * 120 / 1000
	// concealStep is the one length, 20 ms in samples, that the decoder can conceal in every mode of Opus.
	concealStep = sampleRate / 50
	// upsampling takes G.711 to the feed's rate.
	upsampling = sampleRate / 8000
)

// A microphone decodes one stream's audio to mono. It does so in the mixer's
// process: these decoders are written in Go, and cannot corrupt it.
type microphone struct {
	opus *opus.Decoder
	last int // the last sample of G.711
}

func (m *microphone) Decode(payload []byte, isOpus bool) (media.Sound, error) {
	if isOpus {
		return m.decodeOpus(payload)
	}
	if upsampling*len(payload) > longestPacket {
		return media.Sound{}, fmt.Errorf("%d bytes are too many for a G.711 packet", len(payload))
	}
	var linear g711.Mulaw
	linear.Unmarshal(payload)
	pcm := make([]int16, 0, upsampling*len(payload))
	for ; len(linear) > 0; linear = linear[2:] {
		next := int(int16(binary.BigEndian.Uint16(linear)))
		for step := 1; step <= upsampling; step++ {
			pcm = append(pcm, int16(m.last+(next-m.last)*step/upsampling))
		}
		m.last = next
	}
	return media.Sound{PCM: pcm}, nil
}

func (m *microphone) decodeOpus(payload []byte) (_ media.Sound, err error) {
	defer m.survive(&err)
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

func (m *microphone) Conceal(samples int, next []byte) (_ media.Sound, err error) {
	defer m.survive(&err)
	if m.opus == nil {
		return media.Sound{}, errors.New("there is no Opus to conceal a loss from")
	}
	pcm, covered := make([]int16, samples), 0
	if len(next) > 0 {
		// FEC covers one frame, of the length that the next packet's first byte gives for its own (RFC 6716, section 3.1).
		const frameCountBits = 3
		if frame := int(opusinfo.PacketDuration2([]byte{next[0] &^ frameCountBits})); frame <= samples {
			covered = frame
		}
	}
	lead, tail := pcm[:samples-covered], pcm[samples-covered:]
	// The decoder conceals the tail too if the packet turns out to have no FEC.
	if err = m.extrapolate(lead); err == nil && covered > 0 && m.opus.DecodeFEC(next, tail) != nil {
		err = m.extrapolate(tail)
	}
	return media.Sound{PCM: pcm}, err
}

// extrapolate fills pcm by packet loss concealment.
func (m *microphone) extrapolate(pcm []int16) error {
	for len(pcm) > 0 && m.opus.DecodePLC(pcm) != nil {
		step := make([]int16, concealStep)
		if err := m.opus.DecodePLC(step); err != nil {
			return err
		}
		pcm = pcm[copy(pcm, step):]
	}
	return nil
}

// survive turns a panic of the Opus decoder into an error, since one packet must not end a thousand rooms.
func (m *microphone) survive(err *error) {
	if r := recover(); r != nil {
		m.opus, *err = nil, fmt.Errorf("the Opus decoder gave up: %v", r)
	}
}
