package real

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/cmplx"
	"strings"
	"testing"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
)

func TestAACOfAnyRateAndLayoutBecomesTheSameToneInOpus(t *testing.T) {
	program, err := buildCodec()
	if err != nil {
		t.Fatal(err)
	}
	transcoder, err := NewTranscoder(program)
	if err != nil {
		t.Fatal(err)
	}
	defer transcoder.Close()
	transcode := func(p *mpeg4audio.ADTSPacket) ([][]byte, error) {
		adts, _ := mpeg4audio.ADTSPackets{p}.Marshal()
		return transcoder.Transcode(adts)
	}
	for _, format := range []string{"s=44100:c=stereo", "s=48000:c=5.1", "s=48000:c=mono", "s=8000:c=mono", "s=96000:c=stereo"} {
		var packets mpeg4audio.ADTSPackets
		if err := packets.Unmarshal(ffmpeg(t, nil, "-f", "lavfi", "-i", "aevalsrc=0.25*sin(2000*PI*t):d=2:"+format, "-f", "adts")); err != nil {
			t.Fatal(err)
		}
		var listener microphone
		var heard []int16
		for _, p := range packets {
			frames, err := transcode(p)
			if err != nil {
				t.Fatalf("%s: %v", format, err)
			}
			for _, frame := range frames {
				sound, _ := listener.Decode(frame, true)
				heard = append(heard, sound.PCM...)
			}
		}
		if missing := len(packets)*1024*sampleRate/packets[0].SampleRate - len(heard); max(missing, -missing) > sampleRate/40 {
			t.Fatalf("%s: %d samples are missing", format, missing)
		}
		if level := levelOf(heard, 1000); math.Abs(level-0.25) > 0.02 {
			t.Errorf("%s: the tone has the level %.3f", format, level)
		}
		packets[0].AU = []byte{0x21, 0xff, 0xff, 0xff, 0xff}
		if _, err := transcode(packets[0]); !errors.Is(err, ErrBadAAC) {
			t.Errorf("%s: a damaged frame gives %v", format, err)
		}
	}
}

func TestAVoiceInAnyChannelOfAACIsHeard(t *testing.T) {
	program, err := buildCodec()
	if err != nil {
		t.Fatal(err)
	}
	transcoder, err := NewTranscoder(program)
	if err != nil {
		t.Fatal(err)
	}
	defer transcoder.Close()
	// All but the first two need a program config. FFmpeg's decoder has no name for the last four.
	for layout, channels := range map[string]int{
		"3.0": 3, "4.0": 4, "3.0(back)": 3, "quad": 4, "6.0(front)": 6, "6.0": 6, "hexagonal": 6, "7.0": 7, "octagonal": 8,
	} {
		// Each channel has a pitch of its own.
		var voices []string
		for i := range channels {
			voices = append(voices, fmt.Sprintf("0.25*sin(%d*2*PI*t)", 500+200*i))
		}
		source := fmt.Sprintf("aevalsrc='%s':d=2:s=48000:c=%s", strings.Join(voices, "|"), layout)
		stream := ffmpeg(t, nil, "-f", "lavfi", "-i", source, "-f", "adts")
		var listener microphone
		var heard []int16
		for len(stream) > 0 {
			size := binary.BigEndian.Uint32(stream[3:]) >> 13 & (1<<13 - 1)
			frames, err := transcoder.Transcode(stream[:size])
			if stream = stream[size:]; err != nil {
				t.Fatalf("%s: %v", layout, err)
			}
			for _, frame := range frames {
				sound, _ := listener.Decode(frame, true)
				heard = append(heard, sound.PCM...)
			}
		}
		for i := range channels {
			if level := levelOf(heard, 500+200*i); level < 0.02 {
				t.Errorf("channel %d of %s has the level %.3f", i+1, layout, level)
			}
		}
	}
}

// levelOf returns the amplitude of a pitch, in Hz, in one second of some sound.
func levelOf(sound []int16, pitch int) float64 {
	var tone complex128
	for i, v := range sound[sampleRate/2:][:sampleRate] {
		tone += cmplx.Rect(float64(v)/(1<<14)/sampleRate, 2*math.Pi*float64(pitch*i)/sampleRate)
	}
	return cmplx.Abs(tone)
}
