package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
	"github.com/pion/webrtc/v4/pkg/media/oggwriter"

	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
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

// speakIn seats a voice in a browser.
func (v voice) speakIn(c *cell, b *browser) {
	wav := v.record(c.t, 0, "-f wav")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		_, _ = w.Write(wav)
	}))
	defer server.Close()
	eval[any](b, paint+`
		const {Control, Speaker} = await import(%q), media = paint(%q);
		window.mouth = Object.assign(new Audio(URL.createObjectURL(await (await fetch(%q)).blob())), {loop: true});
		await new Promise((done) => (mouth.oncanplay = done));
		const sound = (mouth.mozCaptureStream ?? mouth.captureStream).call(mouth);
		await mouth.play();
		media.addTrack(sound.getAudioTracks()[0]);
		window.speaker = new Speaker(new Control(%s, %q), media);
		await speaker.join();`, c.Edges[0]+"/static/client/kiteline.js", "#"+v.colour[2:], server.URL, must(json.Marshal(c.API)), v.Token)
}

var silentOpus = []byte{0xF8, 0xFF, 0xFE}

// A heardPacket is some Opus that reached a listener.
type heardPacket struct {
	payload []byte
	at      time.Time
}

// listenAt seats a muted guest at one relay, and returns what gives the packets that they have heard of a speaker.
// A busy browser garbles some of its own words, so these are the measure of what was said.
func (c *cell) listenAt(id room.ID, relay string) (heardOf func(room.Speaker) []heardPacket) {
	ctx, guest := c.t.Context(), c.seatNewGuest(id)
	must(c.operator.Change(ctx, id, room.Mute, guest.Speaker))
	peer, _ := newPeer(nil)
	context.AfterFunc(ctx, func() { _ = peer.Close() })
	var mu sync.Mutex
	heard := map[room.Speaker][]heardPacket{}
	peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for p, _, err := track.ReadRTP(); err == nil; p, _, err = track.ReadRTP() {
			if track.Kind() == webrtc.RTPCodecTypeAudio {
				mu.Lock()
				heard[room.Speaker(p.CSRC[0])] = append(heard[room.Speaker(p.CSRC[0])], heardPacket{p.Payload, time.Now()})
				mu.Unlock()
			}
		}
	})
	check(peer.SetLocalDescription(must(peer.CreateOffer(nil))))
	answer := must(c.operator.As(guest.Token).Offer(ctx, id, relay, peer.LocalDescription().SDP))
	check(peer.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer.SDP}))
	go func() {
		for clock.Sleep(ctx, 250*time.Millisecond) { // A muted speaker's reports say where they listen.
			_ = peer.WriteRTCP([]rtcp.Packet{&rtcp.SenderReport{SSRC: 1}})
		}
	}()
	return func(who room.Speaker) []heardPacket {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(heard[who])
	}
}

// decodePackets puts a silence wherever packets stopped coming, which keeps two words apart.
func decodePackets(packets []heardPacket) sound {
	var payloads [][]byte
	for i, p := range packets {
		if i > 0 && p.at.Sub(packets[i-1].at) >= 450*time.Millisecond {
			payloads = append(payloads, slices.Repeat([][]byte{silentOpus}, 25)...)
		}
		payloads = append(payloads, p.payload)
	}
	var file bytes.Buffer
	ogg := must(oggwriter.NewWith(&file, 48000, 2))
	for i, payload := range payloads {
		check(ogg.WriteRTP(&rtp.Packet{Header: rtp.Header{Timestamp: uint32(960 * (i + 1))}, Payload: payload}))
	}
	return decodeSound(file.Bytes())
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

// A sound is a recording's samples, from -1 to 1, at soundRate.
type sound []float64

const soundRate = 16000

func decodeSound(file []byte) (s sound) {
	cmd := exec.Command("ffmpeg", strings.Fields("-v error -i - -vn -ac 1 -ar 16000 -f s16le -")...)
	cmd.Stdin = bytes.NewReader(file)
	pcm, _ := cmd.Output() // A track may have no audio.
	for sample := range slices.Chunk(pcm, 2) {
		s = append(s, float64(int16(binary.LittleEndian.Uint16(sample)))/math.MaxInt16)
	}
	return slices.Concat(make(sound, soundRate), s, make(sound, soundRate))
}

// powers returns the power at a word's pitch in Hann windows of some size, a quarter of that apart, by Goertzel's algorithm.
func (s sound) powers(word, size int) (powers []float64) {
	factor, hann := 2*math.Cos(2*math.Pi*float64(lowestWord+wordStep*word)/soundRate), make([]float64, size)
	for i := range hann {
		hann[i] = math.Pow(math.Sin(math.Pi*float64(i)/float64(size)), 2)
	}
	for ; len(s) >= size; s = s[size/4:] {
		var a, b float64
		for i, weight := range hann {
			a, b = weight*s[i]+factor*a-b, a
		}
		powers = append(powers, a*a+b*b-factor*a*b)
	}
	return powers
}

// share returns how much of a word's energy is in the sound. Long windows tell it from the words before and
// after it. Short ones measure it, since a gap that follows a sender's slow clock loses nothing, but shifts its phase.
func (s sound) share(word int) (share float64) {
	const long, short = int(soundRate * wordLength / time.Second), soundRate / 50
	powers := s.powers(word, long)
	start := slices.Index(powers, slices.Max(powers)) * long / 4
	at := s[start:][:long]
	for other := word - 8; other <= word+8; other++ {
		if other != word && at.powers(other, long)[0] >= slices.Max(powers) {
			return 0
		}
	}
	for _, power := range s[start-long/2:][:2*long].powers(word, short) {
		share += power / math.Pow(wordLevel*float64(short)/4, 2) * float64(short/4)
	}
	return share / (float64(long) * 3 / 8)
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
//e2e:cores 6
func TestEveryWordOfARealShowIsKeptThroughTheDeathOfARelayAndAMixer(t *testing.T) {
	t.Parallel()
	c := startCell(t, "control=--admission=off")
	id := c.createRoom(api.NewRoom{}).ID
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
	placed := must(c.operator.Room(t.Context(), id))
	heardOf := c.listenAt(id, placed.Standby)
	far, near := c.behind(scenario.Link{Delay: 300 * time.Millisecond}, 1, false), openFirefox(t, c.API[0]+"/healthz", nil)
	voices[0].speakIn(c, far)
	voices[1].speakIn(c, near)
	encoders := map[voice]*exec.Cmd{}
	for _, v := range voices[2:] {
		encoders[v] = v.encode(c, id, 0)
	}

	allAreHeard := func() {
		t.Helper()
		before := map[voice]int{}
		for _, v := range voices {
			before[v] = len(heardOf(v.Speaker))
		}
		for _, v := range voices {
			eventually(t, "4 s more of "+v.name, func() bool { return len(heardOf(v.Speaker)) >= before[v]+200 })
		}
		c.expectFaces(id, voices)
	}
	allAreHeard()
	killed := time.Now()
	c.kill(placed.Relay)
	dead := time.Now()
	eventually(t, "another relay", func() bool { return must(c.operator.Room(t.Context(), id)).Relay != placed.Relay })
	for v, cmd := range encoders {
		_ = cmd.Process.Kill()
		encoders[v] = v.encode(c, id, wordsPerVoice/2)
	}
	allAreHeard()
	c.kill(placed.Mixer)
	c.letRun(id, 2)
	allAreHeard()
	c.letRun(id, 1)
	ended := time.Now()
	c.end(id)

	// Only the dead relay may have had its last 500 ms, and the 1.5 s before the end may be left out.
	excused := func(p heardPacket) bool {
		return killed.Sub(p.at) < 500*time.Millisecond && p.at.Before(dead) || ended.Sub(p.at) < 1500*time.Millisecond
	}
	feed := decodeSound(download(t, c.file(id, "recording.mp4")))
	for _, v := range voices {
		v.expectKept(c, id, feed, slices.DeleteFunc(heardOf(v.Speaker), excused))
		if v.name == "libdatachannel" {
			timer := time.AfterFunc(20*time.Second, func() { _ = encoders[v].Process.Kill() })
			if err := encoders[v].Wait(); !timer.Stop() {
				t.Errorf("libdatachannel was not told of the end: %v", err)
			}
		}
	}
}

// expectKept fails unless the feed has all that was heard of each of a voice's words, but for the very packets that are in its saved track.
func (v voice) expectKept(c *cell, id room.ID, feed sound, packets []heardPacket) {
	const tolerance = 0.2 // The feed's decoder has had other packets before than the listener's.
	heard, saved := decodePackets(packets), map[string]bool{}
	for _, frame := range c.savedTrack(id, v.Speaker) {
		saved[string(frame.Data)] = true
	}
	for i, p := range packets {
		if saved[string(p.payload)] {
			packets[i].payload = silentOpus
		}
	}
	unsaved, words, inFeed := decodePackets(packets), 0, 0
	for word := v.first; word < v.first+wordsPerVoice; word++ {
		said := min(1, heard.share(word))
		if said < 0.5 {
			continue
		}
		words++
		if mixed := feed.share(word); mixed >= said-tolerance {
			inFeed++
		} else if owed := min(said, unsaved.share(word)); mixed < owed-tolerance {
			c.t.Errorf("of %s's word %d, %.2f was heard and is not in their track, and %.2f is in the feed", v.name, word-v.first, owed, mixed)
		}
	}
	if c.t.Logf("%s: %d words were heard, and %d are in the feed", v.name, words, inFeed); words < 12 || 2*inFeed < words {
		c.t.Errorf("most of %s is missing", v.name)
	}
}
