package real

import (
	"errors"
	"math"
	"math/cmplx"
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
		var tone complex128
		for i, v := range heard[sampleRate/2:][:sampleRate] {
			tone += cmplx.Rect(float64(v)/(1<<14)/sampleRate, 2000*math.Pi*float64(i)/sampleRate)
		}
		if level := cmplx.Abs(tone); math.Abs(level-0.25) > 0.02 {
			t.Errorf("%s: the tone has the level %.3f", format, level)
		}
		packets[0].AU = []byte{0x21, 0xff, 0xff, 0xff, 0xff}
		if _, err := transcode(packets[0]); !errors.Is(err, ErrBadAAC) {
			t.Errorf("%s: a damaged frame gives %v", format, err)
		}
	}
}
