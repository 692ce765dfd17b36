package synthetic

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"

	"kiteline.dev/kiteline/internal/recording/feed"
)

// A Microphone hums one speaker's tune in G.711 µ-law.
type Microphone struct {
	source  uint32
	samples int
}

// NewMicrophone returns the microphone of a source, which must not be 0.
func NewMicrophone(p feed.Profile, source uint32) Microphone {
	return Microphone{source, PacketSamples(p)}
}

// Capture appends the index-th packet's RTP payload. Packets that silence left
// unsent count too.
func (m Microphone) Capture(dst []byte, index uint32, captured int64) []byte {
	start := int(uint64(index) * uint64(m.samples) % tuneSamples)
	dst = append(dst, tunes[m.source%looks]()[start:start+m.samples]...)
	hide(dst[len(dst)-m.samples:], FrameTag{m.source, index, captured})
	return dst
}

// A frame tag rides in the lowest bits of a packet's first samples, where it sounds
// like a faint hiss: first a check, then the frame tag, whitened by the check.
const (
	hiddenBytes = 20
	lowBits     = 0x0101010101010101
)

func check(s FrameTag) uint64 {
	return stir(uint64(s.Source)<<32|uint64(s.Index), uint64(s.Captured)) >> 32
}

func hide(payload []byte, s FrameTag) {
	var b [hiddenBytes]byte
	sum := check(s)
	binary.LittleEndian.PutUint32(b[:], uint32(sum))
	binary.LittleEndian.PutUint64(b[4:], (uint64(s.Source)<<32|uint64(s.Index))^stir(sum, 1))
	binary.LittleEndian.PutUint64(b[12:], uint64(s.Captured)^stir(sum, 2))
	for i, v := range b {
		// Spread v's bits over eight samples. The multiplication puts bit 7-k of v at the top of byte k.
		spread := uint64(v) * 0x8040201008040201 >> 7 & lowBits
		eight := payload[8*i:]
		binary.LittleEndian.PutUint64(eight, binary.LittleEndian.Uint64(eight)&^lowBits|spread)
	}
}

// ReadSound reads the frame tag in a synthetic microphone's payload. It reports false
// for any other.
func ReadSound(payload []byte) (FrameTag, bool) {
	if len(payload) < 8*hiddenBytes {
		return FrameTag{}, false
	}
	var b [hiddenBytes]byte
	for i := range b {
		b[i] = byte(binary.LittleEndian.Uint64(payload[8*i:]) & lowBits * 0x8040201008040201 >> 56)
	}
	sum := uint64(binary.LittleEndian.Uint32(b[:]))
	who := binary.LittleEndian.Uint64(b[4:]) ^ stir(sum, 1)
	s := FrameTag{uint32(who >> 32), uint32(who), int64(binary.LittleEndian.Uint64(b[12:]) ^ stir(sum, 2))}
	if s.Source == 0 || check(s) != sum {
		return FrameTag{}, false
	}
	return s, true
}

// IntactSound reports whether a payload has every sample of the packet that its frame tag names.
func IntactSound(p feed.Profile, s FrameTag, payload []byte) bool {
	var packet [longestSynthetic]byte
	return bytes.Equal(payload, NewMicrophone(p, s.Source).Capture(packet[:0], s.Index, s.Captured))
}

const (
	toneSamples = 2400
	// tuneSamples is a whole number of packets in both profiles.
	tuneSamples = 16 * toneSamples
	// loudness is a tone's peak, 28 dB under full scale: nine at once are not loud.
	loudness = 1300
)

// scale is pentatonic, in hertz, so that any tunes go together.
var scale = [...]int{196, 220, 262, 294, 330, 392, 440, 523, 587, 659}

// tunes holds one tune for each look, which is a synthetic speaker's face and colour. A tune is composed when first needed.
var tunes = func() (t [looks]func() []byte) {
	for voice := range t {
		t[voice] = sync.OnceValue(func() []byte { return composeTune(voice) })
	}
	return t
}()

// composeTune wanders over five notes of the scale, each struck softly and left
// to fade. It uses only integers, with swing in place of a sine, so every processor hums the same samples.
func composeTune(voice int) []byte {
	const attack = 160
	tune := make([]byte, tuneSamples)
	for i := range tune {
		tone, t := i/toneSamples, i%toneSamples
		hertz := scale[voice/2+int(stir(uint64(voice), uint64(tone))%5)]
		level := loudness * min(t, attack) / attack * (toneSamples - t) / toneSamples
		tune[i] = compress(swing(int64(t*hertz), SampleRate, 2*level) - level)
	}
	return tune
}

const muLawBias = 0x84

// compress turns a sample under 32,635 in size into µ-law.
func compress(sample int) byte {
	sign := 0
	if sample < 0 {
		sign, sample = 0x80, -sample
	}
	sample += muLawBias
	exponent := bits.Len(uint(sample)) - 8
	return ^byte(sign | exponent<<4 | sample>>(exponent+3)&0xF)
}

// expanded is the sample for each µ-law byte. All are multiples of four.
var expanded = func() (table [256]int16) {
	for b := range table {
		v := ^byte(b)
		table[b] = (int16(v&0xF)<<3+muLawBias)<<(v>>4&7) - muLawBias
		if v&0x80 != 0 {
			table[b] = -table[b]
		}
	}
	return table
}()

// expand decodes a payload into the start of pcm, and returns that part of it.
func expand(pcm []int16, payload []byte) []int16 {
	pcm = pcm[:len(payload)]
	rest := pcm
	for ; len(payload) >= 8; payload, rest = payload[8:], rest[8:] { // The loop's own steps would cost as much as the samples.
		in, out := (*[8]byte)(payload), (*[8]int16)(rest)
		out[0], out[1], out[2], out[3] = expanded[in[0]], expanded[in[1]], expanded[in[2]], expanded[in[3]]
		out[4], out[5], out[6], out[7] = expanded[in[4]], expanded[in[5]], expanded[in[6]], expanded[in[7]]
	}
	for i, b := range payload {
		rest[i] = expanded[b]
	}
	return pcm
}
