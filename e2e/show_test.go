package e2e

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/up"
)

// A word is a note that swells and fades. Each voice has a hundred, and no two words of a show have one pitch.
const (
	wordLength, wordEvery = 300 * time.Millisecond, 600 * time.Millisecond
	wordsPerVoice         = 100
	lowestWord, wordStep  = 400, 15 // Hz
	wordLevel             = 0.2
)

// `make test` installs these senders where it can.
const ffmpegWHIP, libdatachannel = "../bin/tools/_ffmpeg/bin/ffmpeg", "testdata/libdatachannel"

// A voice is one speaker of a show.
type voice struct {
	api.Invitation
	name, colour string
	first        int // the number of its first word
}

// speech returns ffmpeg's source of a voice's words, less the first so many.
func (v voice) speech(skip int) string {
	within := fmt.Sprintf("mod(t,%v)", wordEvery.Seconds())
	pitch := fmt.Sprintf("(%d+%d*(%d+mod(%d+floor(t/%v),%d)))", lowestWord, wordStep, v.first, skip, wordEvery.Seconds(), wordsPerVoice)
	swell := fmt.Sprintf("pow(sin(PI*min(1,%s/%v)),2)", within, wordLength.Seconds())
	return fmt.Sprintf("aevalsrc='%v*%s*sin(2*PI*%s*%s)':s=48000", wordLevel, swell, pitch, within)
}

func (v voice) record(t *testing.T, skip int, format string) []byte {
	length := fmt.Sprint((wordsPerVoice * wordEvery).Seconds())
	return ffmpegFrom(t, nil, append([]string{"-f", "lavfi", "-i", v.speech(skip), "-t", length}, strings.Fields(format)...)...)
}

// speakIn seats a voice in a browser. The page's `heard` has when it first heard each word of another speaker.
func (v voice) speakIn(c *cell, b *browser) *browser {
	wav := v.record(c.t, 0, "-f wav")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		_, _ = w.Write(wav)
	}))
	defer server.Close()
	eval[any](b, paint+`
		const {Control, Speaker} = await import(%q), audio = new AudioContext({sampleRate: 48000}), media = paint(%q);
		const mouth = new AudioBufferSourceNode(audio, {loop: true, buffer: await audio.decodeAudioData(await (await fetch(%q)).arrayBuffer())});
		media.addTrack(mouth.connect(audio.createMediaStreamDestination()).stream.getAudioTracks()[0]);
		mouth.start();
		await audio.resume();
		window.speaker = new Speaker(new Control(%s, %q), media);
		const ear = new AnalyserNode(audio, {fftSize: 16384, smoothingTimeConstant: 0}), playing = new Map(), levels = new Float32Array(8192);
		window.heard = {}, window.lastHeard = {};
		setInterval(() => {
			for (const {self, stream} of speaker.seats) {
				const [track] = self || !stream ? [] : stream.getAudioTracks();
				if (!track || playing.has(track)) continue;
				const srcObject = new MediaStream([track]), source = audio.createMediaStreamSource(srcObject);
				playing.set(track, [Object.assign(new Audio(), {srcObject, autoplay: true}), source, source.connect(ear)]);
			}
			ear.getFloatFrequencyData(levels);
			const level = (word) => levels[Math.round((%d + %d * word) * ear.fftSize / audio.sampleRate)];
			for (let word = 0; word < %d; word++) {
				if (level(word) > -35 && level(word) > Math.max(level(word - 1), level(word + 1)) + 10) {
					lastHeard[word] = Date.now();
					heard[word] ??= Date.now();
				}
			}
		}, 40);
		await speaker.join();`,
		c.Edges[0]+"/static/client/kiteline.js", "#"+v.colour[2:],
		server.URL, must(json.Marshal(c.API)), v.Token, lowestWord, wordStep, 4*wordsPerVoice)
	return b
}

// encode starts a voice's WHIP encoder, at one of its words. Neither kind heeds a request for a keyframe.
func (v voice) encode(c *cell, id room.ID, skip int) *exec.Cmd {
	endpoint := fmt.Sprintf("%s/v1/rooms/%s/whip", c.API[0], id)
	cmd := exec.CommandContext(c.t.Context(), ffmpegWHIP, strings.Fields(fmt.Sprintf(`-nostdin -v error
		-f lavfi -i color=%s:640x360:r=30,realtime -f lavfi -i %s,arealtime -c:v libx264 -tune zerolatency -pix_fmt yuv420p -g 60
		-af pan=stereo|c0=c0|c1=c0 -c:a libopus -f whip -authorization %s %s`, v.colour, v.speech(skip), v.Token, endpoint))...)
	if v.name == "libdatachannel" {
		const packetSize = 160 // at 64 kbit/s
		opus, file := v.record(c.t, skip, "-c:a libopus -vbr off -b:a 64k -map 0 -f data"), filepath.Join(c.t.TempDir(), "media.json")
		media := map[string][][]byte{"audio": slices.Collect(slices.Chunk(opus, packetSize)), "video": encodeColour(c.t, onlyHigh, v.colour)}
		check(os.WriteFile(file, must(json.Marshal(media)), 0o600))
		cmd = exec.CommandContext(c.t.Context(), "node", libdatachannel+"/whip.mjs", endpoint, v.Token, file)
	}
	cmd.Stderr, cmd.SysProcAttr = c.t.Output(), up.ChildAttributes()
	check(cmd.Start())
	c.t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

// wordLevels returns how loud each word is at its best in a recording, as a share of how it was said.
func wordLevels(file []byte, words []int) map[int]float64 {
	const rate = 16000
	cmd := exec.Command("ffmpeg", strings.Fields("-v error -i - -vn -ac 1 -ar 16000 -f s16le -")...)
	cmd.Stdin = bytes.NewReader(file)
	pcm, _ := cmd.Output() // A track may have no audio.
	window, levels := make([]float64, int(rate*wordLength.Seconds())), map[int]float64{}
	for ; len(pcm) >= 2*len(window); pcm = pcm[len(window)/2:] {
		for i := range window {
			hann := math.Pow(math.Sin(math.Pi*float64(i)/float64(len(window))), 2)
			window[i] = hann * float64(int16(binary.LittleEndian.Uint16(pcm[2*i:]))) / math.MaxInt16
		}
		for _, word := range words {
			// A cut that puts a drifting clock right shifts the phase, and so spreads a word over the nearest frequencies.
			var power float64
			for bin := -2.0; bin <= 2; bin++ {
				power += powerAt(window, (float64(lowestWord+wordStep*word)+bin/wordLength.Seconds())/rate)
			}
			whole := wordLevel * float64(len(window)) * math.Sqrt(35.0/512)
			levels[word] = max(levels[word], math.Sqrt(power)/whole)
		}
	}
	return levels
}

// powerAt returns the power of a frequency, in cycles a sample, by Goertzel's algorithm.
func powerAt(samples []float64, frequency float64) float64 {
	var a, b float64
	factor := 2 * math.Cos(2*math.Pi*frequency)
	for _, sample := range samples {
		a, b = sample+factor*a-b, a
	}
	return a*a + b*b - factor*a*b
}

// expectFaces waits for a segment of the feed that has the colour of each voice.
func (c *cell) expectFaces(id room.ID, voices []voice) {
	c.t.Helper()
	eventually(c.t, "every speaker's picture in the feed", func() bool {
		n, _ := c.segments(id)
		data := slices.Concat(download(c.t, c.file(id, "init.mp4")), download(c.t, c.file(id, fmt.Sprint(n-1, ".m4s"))))
		seen := map[string]bool{}
		for rgb := range slices.Chunk(ffmpegFrom(c.t, data, "-i", "-", "-s", "32x18", "-pix_fmt", "rgb24", "-f", "rawvideo"), 3) {
			seen[fmt.Sprintf("0x%02x%02x%02x", rgb[0]/200*255, rgb[1]/200*255, rgb[2]/200*255)] = true
		}
		return !slices.ContainsFunc(voices, func(v voice) bool { return !seen[v.colour] })
	})
}

// Chromium is 600 ms away. The encoders have no standby, so they are started again after their relay's death, as their operator would.
//
//e2e:cores 4
func TestEveryWordOfARealShowIsKeptThroughTheDeathOfARelayAndAMixer(t *testing.T) {
	t.Parallel()
	c := startCell(t, "control=--admission=off")
	id := must(c.operator.CreateRoom(t.Context(), api.NewRoom{})).ID
	var voices []voice
	for i, v := range []voice{
		{name: "Chromium", colour: "0xff0000"}, {name: "Firefox", colour: "0x00ff00"},
		{name: "FFmpeg", colour: "0x0000ff"}, {name: "libdatachannel", colour: "0xffff00"},
	} {
		if _, err := os.Stat([]string{".", ".", ffmpegWHIP, libdatachannel + "/node_modules/node-datachannel"}[i]); err != nil {
			t.Logf("%s is not installed, and the show goes on without it", v.name)
			continue
		}
		v.Invitation, v.first = must(c.operator.Invite(t.Context(), id)), i*wordsPerVoice
		voices = append(voices, v)
	}
	far := c.behind(scenario.Link{Delay: 300 * time.Millisecond}, 1, false)
	near := openFirefox(t, c.API[0]+"/healthz", prefs{"media.cubeb.force_mock_context": true}) // Its Web Audio needs a sound card.
	listeners, encoders := []*browser{voices[0].speakIn(c, far), voices[1].speakIn(c, near)}, map[voice]*exec.Cmd{}
	for _, v := range voices[2:] {
		encoders[v] = v.encode(c, id, 0)
	}

	heard := map[int]time.Time{}
	allAreHeard := func() {
		t.Helper()
		since := time.Now()
		eventually(t, "six more words of every speaker", func() bool {
			counts, lately := map[int]int{}, map[int]int64{}
			for _, b := range listeners {
				for word, at := range eval[map[int]int64](b, "return heard") {
					heard[word] = time.UnixMilli(at) // The nearer listener's time stands.
				}
				maps.Copy(lately, eval[map[int]int64](b, "return lastHeard"))
			}
			for word, at := range lately {
				if at > since.UnixMilli() {
					counts[word/wordsPerVoice]++
				}
			}
			return !slices.ContainsFunc(voices, func(v voice) bool { return counts[v.first/wordsPerVoice] < 6 })
		})
		c.expectFaces(id, voices)
	}
	allAreHeard()
	placed := must(c.operator.Room(t.Context(), id))
	killed := time.Now()
	c.kill(placed.Relay)
	eventually(t, "another relay", func() bool { return must(c.operator.Room(t.Context(), id)).Relay != placed.Relay })
	for v, cmd := range encoders {
		_ = cmd.Process.Kill()
		encoders[v] = v.encode(c, id, wordsPerVoice/2)
	}
	allAreHeard()
	c.kill(placed.Mixer)
	c.letRun(id, 2)
	allAreHeard()
	c.letRun(id, 2) // What is said in the 1.5 s before the end may be left out.
	c.end(id)

	recording := download(t, c.file(id, "recording.mp4"))
	for _, v := range voices {
		var words []int
		for word, at := range heard {
			// Only the dead relay may have had its last 500 ms. A word is heard up to 1 s after its start has passed there.
			atDeath := at.Sub(killed) > -500*time.Millisecond && at.Sub(killed) < time.Second
			if !atDeath && word/wordsPerVoice == v.first/wordsPerVoice {
				words = append(words, word)
			}
		}
		v.expectKept(c, id, recording, words)
		if v.name == "libdatachannel" {
			timer := time.AfterFunc(20*time.Second, func() { _ = encoders[v].Process.Kill() })
			if err := encoders[v].Wait(); !timer.Stop() {
				t.Errorf("libdatachannel was not told of the end: %v", err)
			}
		}
	}
}

// expectKept fails unless each of a voice's words is in the feed or in its saved track, or partly in each.
func (v voice) expectKept(c *cell, id room.ID, recording []byte, words []int) {
	const audible = 0.7
	mixed, saved, inFeed := wordLevels(recording, words), map[int]float64{}, 0
	for _, file := range c.trackFiles(id, v.Speaker) {
		for word, level := range wordLevels(file, words) {
			saved[word] += level
		}
	}
	for _, word := range words {
		if mixed[word] >= audible {
			inFeed++
		} else if mixed[word]+saved[word] < audible {
			c.t.Errorf("word %d of %s was heard, and is at %.2f in the feed and %.2f in their track", word-v.first, v.name, mixed[word], saved[word])
		}
	}
	if c.t.Logf("%s: %d words were heard, and %d are in the feed", v.name, len(words), inFeed); 2*inFeed < len(words) {
		c.t.Errorf("most of %s is missing from the feed", v.name)
	}
}
