package real

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pion/webrtc/v4/pkg/media/oggreader"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	// voice has harmonics, and a pitch and a loudness that change as speech does, so concealment cannot guess it.
	voice        = "0.25*(0.6+0.4*sin(2*PI*5*t))*(sin(2*PI*170*t+14*sin(2*PI*4*t))+0.5*sin(4*PI*170*t+28*sin(2*PI*4*t)))"
	voiceSeconds = 6
)

// speak has libopus encode the voice in packets of so many milliseconds. In stereo, it is on the right only.
func speak(t *testing.T, ms, channels int, args ...string) (packets [][]byte) {
	source := fmt.Sprintf("aevalsrc='%s':s=48000:d=%d", []string{voice, "0|2*" + voice}[channels-1], voiceSeconds)
	ogg := ffmpeg(t, nil, slices.Concat([]string{"-f", "lavfi", "-i", source, "-c:a", "libopus", "-frame_duration", fmt.Sprint(ms)},
		args, []string{"-page_duration", "1", "-f", "ogg"})...)
	r, _, _ := oggreader.NewWith(bytes.NewReader(ogg))
	for page, _, err := r.ParseNextPage(); err == nil; page, _, err = r.ParseNextPage() {
		packets = append(packets, page)
	}
	return packets[1:] // after the tags
}

// hear takes packets of so many milliseconds through the aligner, and returns the mix, and how many of its
// samples no span covers. A nil packet is lost, and an empty one was never sent, as under DTX.
func hear(t *testing.T, ms int, packets [][]byte) (pcm []int32, missing int, report align.Report) {
	const start = clock.Time(1_800_000_000e9)
	a, seats := align.New(profile, &engine{format: flacFormat(profile), flac: true}), room.Seats{
		Seat: [room.MaxSeats]room.Seat{{Speaker: room.Host, Since: 1}},
	}
	a.Seat(start.Add(-time.Second), &seats)
	run, seq := trunk.Run{Speaker: room.Host, Stream: trunk.NewStream(1, 1)}, int64(0)
	for i, payload := range packets {
		if len(payload) > 0 {
			p := trunk.Packet{Opus: true, Seq: seq, Time: int64(i * ms * 48), Payload: payload}
			p.Bounds = capture.Bounds{Capture: start.Add(time.Duration(i*ms) * time.Millisecond)}
			run.Records = p.Append(nil) // The aligner keeps it.
			a.Receive(leftover.Copy{Run: run})
		}
		if payload == nil || len(payload) > 0 {
			seq++
		}
	}
	for part := range feed.Part((voiceSeconds - 1) * feed.PartsPerSegment) {
		c := a.Compose(start.Add(profile.Start(part+2)), part, start.Add(profile.Start(part)))
		pcm = append(pcm, sum(c.Spans, int(media.FirstSample(profile, sampleRate, uint64(len(c.Frames)))))...)
		for _, span := range c.Spans {
			missing -= span.Len
		}
	}
	if report = a.Report(); report.Undecodable+report.OverLimit > 0 {
		t.Errorf("the aligner reports %+v", report)
	}
	return pcm, missing + len(pcm), report
}

func energy(pcm, less []int32) (sum float64) {
	for i, v := range pcm {
		if less != nil {
			v -= less[i]
		}
		sum += float64(v) * float64(v)
	}
	return sum
}

// lose returns the packets without every seventh, which in time falls everywhere in a part, its end included.
func lose(packets [][]byte) [][]byte {
	packets = slices.Clone(packets)
	for i := 6; i < len(packets); i += 7 {
		packets[i] = nil
	}
	return packets
}

func TestLostOpusIsConcealedInEveryModeAndPacketLength(t *testing.T) {
	modes := map[string][]string{
		"SILK":   {"-application", "voip", "-b:a", "20k", "-cutoff", "8000"},
		"hybrid": {"-application", "voip", "-b:a", "32k", "-fec", "1", "-packet_loss", "15"},
		"CELT":   {"-application", "lowdelay", "-b:a", "96k"},
	}
	for mode, args := range modes {
		for i, ms := range []int{10, 20, 40, 60} {
			packets := speak(t, ms, 1+i%2, args...)
			clean, _, _ := hear(t, ms, packets)
			lossy, missing, report := hear(t, ms, lose(packets))
			const voiceLevel = 4300 // RMS
			level := math.Sqrt(energy(clean, nil) / float64(len(clean)))
			if math.Abs(level/voiceLevel-1) > 0.1 || energy(lossy, nil) < energy(clean, nil)/2 || missing > 0 || report.Concealed == 0 {
				t.Errorf("%s, %d ms: the level is %.0f, and %d samples are missing after %d gaps were concealed",
					mode, ms, level, missing, report.Concealed)
			}
		}
	}
}

func TestLostOpusIsRebuiltFromTheNextPacketsFEC(t *testing.T) {
	snr := func(fec string) float64 {
		packets := speak(t, 20, 1, "-application", "voip", "-b:a", "32k", "-packet_loss", "15", "-fec", fec)
		clean, _, _ := hear(t, 20, packets)
		lossy, _, _ := hear(t, 20, lose(packets))
		return 10 * math.Log10(energy(clean, nil)/energy(lossy, clean))
	}
	with, without := snr("1"), snr("0")
	if t.Logf("the signal is %.1f dB above the damage with FEC, and %.1f dB without", with, without); with < without+6 {
		t.Error("FEC gains under 6 dB")
	}
}

func TestAPauseUnderDTXIsSilentAndKeepsItsLength(t *testing.T) {
	packets := speak(t, 20, 1, "-application", "voip", "-b:a", "32k")
	clean, _, _ := hear(t, 20, packets)
	// A browser opens a pause with a packet that is only its first byte, and then sends none for 400 ms.
	packets[100] = packets[100][:1]
	for i := 101; i < 120; i++ {
		packets[i] = []byte{}
	}
	paused, missing, report := hear(t, 20, packets)
	const after = 4 * sampleRate
	if missing != 19*960 || report.Concealed > 0 || energy(paused[after:], clean[after:]) > energy(clean[after:], nil)/100 {
		t.Errorf("%d samples are missing, %d gaps were concealed, or what follows has moved", missing, report.Concealed)
	}
}
