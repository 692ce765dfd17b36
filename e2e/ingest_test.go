package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/problem"
)

// broadcastFilm encodes 4 s with an encoder's usual settings: the High profile, B-frames, a keyframe every 2 s, and stereo at 44.1 kHz.
// In turns of a second it is bright with a tone of 1 kHz, and grey with none.
func broadcastFilm(t *testing.T) (file string) {
	file = filepath.Join(t.TempDir(), "film.mkv")
	check(os.WriteFile(file, ffmpegFrom(t, nil,
		"-f", "lavfi", "-i", "color=gray:16x16:r=30,geq=lum='if(lt(mod(N,60),30),220,130)':cb=128:cr=128,scale=320x180,setsar=1",
		"-f", "lavfi", "-i", "aevalsrc='0.25*sin(2000*PI*t)*lt(mod(t,2),1)':s=44100:c=stereo", "-t", "4",
		"-c:v", "libx264", "-preset", "veryfast", "-profile:v", "high", "-pix_fmt", "yuv420p", "-x264-params", "keyint=60:scenecut=0:b-adapt=0",
		"-c:a", "pcm_s16le", "-f", "matroska"), 0o600))
	return file
}

// A broadcaster is FFmpeg, sending a film over RTMP in a loop.
type broadcaster struct {
	t      *testing.T
	cmd    *exec.Cmd
	output bytes.Buffer
	exited chan struct{}
}

func startBroadcaster(t *testing.T, film, url string, options ...string) *broadcaster {
	b := &broadcaster{t: t, exited: make(chan struct{})}
	input := []string{"-v", "error", "-re", "-stream_loop", "-1", "-i", film, "-c:v", "copy", "-c:a", "aac"}
	b.cmd = exec.CommandContext(t.Context(), "ffmpeg", slices.Concat(input, options, []string{"-f", "flv", url})...)
	b.cmd.Stderr, b.cmd.SysProcAttr = &b.output, up.ChildAttributes()
	check(b.cmd.Start())
	go func() { _ = b.cmd.Wait(); close(b.exited) }()
	return b
}

func (b *broadcaster) running() bool {
	select {
	case <-b.exited:
		return false
	default:
		return true
	}
}

// expectRefusal waits for FFmpeg to exit, which must have shown its user a text.
func (b *broadcaster) expectRefusal(text string) {
	b.t.Helper()
	eventually(b.t, "FFmpeg to be told "+text, func() bool { return !b.running() })
	if !strings.Contains(b.output.String(), text) {
		b.t.Errorf("FFmpeg says %q, and not %q", &b.output, text)
	}
}

// secondsOf returns the grey in the middle of each frame of some of a feed's segments, and the level of the tone during each frame.
func secondsOf(c *manualCell, id room.ID, from, to int) (greys []byte, levels []float64) {
	movie := download(c.t, c.file(id, "init.mp4"))
	for n := from; n < to; n++ {
		movie = append(movie, download(c.t, c.file(id, fmt.Sprint(n, ".m4s")))...)
	}
	const perFrame = 48000 / 15
	sound := ffmpegFrom(c.t, movie, "-i", "-", "-vn", "-af", "bandpass=f=1000:t=h:w=60", "-ac", "1", "-f", "s16le")
	for block := range slices.Chunk(sound, 2*perFrame) {
		var power float64
		for sample := range slices.Chunk(block, 2) {
			power += math.Pow(float64(int16(binary.LittleEndian.Uint16(sample)))/(1<<15), 2)
		}
		levels = append(levels, math.Sqrt(2*power/perFrame))
	}
	greys = middleGreys(c, id, from, to)
	return greys, append(levels, 0)[:len(greys)]
}

// awaitBroadcast waits for two new seconds of the feed that have the whole film: its tone at its pitch and level,
// and in step with its picture.
func awaitBroadcast(c *manualCell, id room.ID, when string) {
	c.t.Helper()
	next := int(time.Since(feedBegan(c, id))/time.Second) + 1
	await(c.t, "the encoder to be in the feed "+when, func() (_ struct{}, err error) {
		eventually(c.t, "the feed to go on", func() bool { saved, _ := c.segments(id); return saved >= next+2 })
		greys, levels := secondsOf(c, id, next, next+2)
		var bright, inStep int
		for i, grey := range greys {
			if grey > 190 {
				bright++
			}
			brightAndLoud := grey > 190 && levels[i] > 0.18
			greyAndQuiet := grey > 115 && grey < 150 && levels[i] < 0.02
			if brightAndLoud || greyAndQuiet {
				inStep++
			}
		}
		if next++; bright < 14 || bright > 16 || inStep < len(greys)-4 {
			err = fmt.Errorf("the greys are %v, and the tone %.2f", greys, levels)
		}
		return struct{}{}, err
	})
}

func seatOf(c *manualCell, id room.ID, who room.Speaker) room.Seat {
	seats := placementOf(c, id).State
	if i := seats.Find(who); i >= 0 {
		return seats.Seat[i]
	}
	return room.Seat{}
}

//e2e:cores 3
func TestAnRTMPEncoderIsSeatedMutedAndKickedAndOutlivesItsRelay(t *testing.T) {
	t.Parallel()
	ctx, film, c := t.Context(), broadcastFilm(t), planCell(t)
	for _, role := range []ledger.Role{ledger.Relay, ledger.Relay, ledger.Mixer} {
		c.add(role)
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := openRealRoom(c, cheapRealRoom).ID
	guest := must(c.operator.Invite(ctx, id)).Speaker
	key := must(c.operator.StreamKey(ctx, id, api.StreamKeyRequest{Speaker: guest, Name: "Studio B"}))
	if status, _ := request(t, http.MethodGet, fmt.Sprint(c.API[0], "/v1/rooms/", id), key.Key, ""); status != http.StatusUnauthorized {
		t.Errorf("the API answers a stream key with %d", status)
	}
	encoder := startBroadcaster(t, film, key.URL+"/"+key.Key)
	if awaitBroadcast(c, id, "at first"); seatOf(c, id, guest).Name != "Studio B" {
		t.Errorf("its seat is %+v", seatOf(c, id, guest))
	}

	// What comes for 3 s after an unmute may have been in the encoder since the mute.
	began := feedBegan(c, id)
	must(c.operator.Change(ctx, id, room.Mute, guest))
	from := int(time.Since(began)/time.Second) + 1
	must(c.operator.Change(ctx, id, room.Unmute, guest))
	awaitBroadcast(c, id, "after an unmute")
	if greys, levels := secondsOf(c, id, from, from+2); slices.Max(greys[:25]) > 190 || slices.Max(levels[:25]) > 0.02 {
		t.Errorf("after a mute, the greys are %v, and the tone %.2f", greys, levels)
	}

	drained := c.node(placementOf(c, id).Relay)
	must(c.operator.DrainUntilConfirmed(ctx, drained.name))
	drained.awaitStop()
	awaitBroadcast(c, id, "after its relay's drain")
	killNodes(c.node(placementOf(c, id).Relay))
	awaitBroadcast(c, id, "after its relay's death")
	killNodes(c.node(placementOf(c, id).Mixer), c.leader())
	awaitBroadcast(c, id, "after the deaths of its mixer and of the leader")

	eventually(t, "a kick", func() bool {
		_, err := c.operator.Change(ctx, id, room.Kick, guest)
		return succeeded(err) || api.CodeOf(err) == api.NotInvited // A try that was unavailable may have taken effect.
	})
	encoder.expectRefusal("was kicked")
	startBroadcaster(t, film, key.URL+"/"+key.Key).expectRefusal("was kicked")
	expectNoNodeLogged(c, key.Key)
}

//e2e:cores 3
func TestRTMPEncodersAreRefusedReplacedAndComeBack(t *testing.T) {
	t.Parallel()
	ctx, film, c := t.Context(), broadcastFilm(t), planCell(t)
	secure := c.add(ledger.Edge)
	files := must(must(mesh.NewIdentity(mesh.Secret("a public authority"), "in", "127.0.0.1")).WriteFiles(t.TempDir()))
	secure.flags = []string{"--tls-cert", files.Cert, "--tls-key", files.Key}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := openRealRoom(c, cheapRealRoom).ID
	key := must(c.operator.StreamKey(ctx, id, api.StreamKeyRequest{}))
	slices.Sort(key.URLs)
	plain, overTLS := key.URLs[0]+"/"+key.Key, key.URLs[1]+"/"+key.Key
	if !strings.HasPrefix(overTLS, "rtmps://") {
		t.Fatalf("the URLs are %v", key.URLs)
	}

	startBroadcaster(t, film, plain+"A").expectRefusal("not one of this service's")
	startBroadcaster(t, film, overTLS, "-c:a", "mp3").expectRefusal("audio codec to AAC")
	startBroadcaster(t, film, plain, "-c:v", "flv").expectRefusal("video codec to H.264")
	eventually(t, "the host to be told of the codec", func() bool {
		r, _ := c.operator.Room(ctx, id)
		return slices.ContainsFunc(r.Problems, func(p problem.Problem) bool { return strings.Contains(p.Message, "video codec to H.264") })
	})

	first := startBroadcaster(t, film, plain, "-an")
	eventually(t, "the first encoder's picture", func() bool {
		saved, _ := c.segments(id)
		return slices.Max(middleGreys(c, id, saved-1, saved)) > 190
	})
	second := startBroadcaster(t, film, overTLS)
	awaitBroadcast(c, id, "when it has replaced a silent one at another edge")
	c.node("edge-0").awaitLog("an encoder has been replaced")
	if awaitBroadcast(c, id, "when the other has tried to come back"); !first.running() {
		t.Errorf("the first encoder was cut off, and would take its seat back: %s", &first.output)
	}
	check(first.cmd.Process.Signal(syscall.SIGINT))
	eventually(t, "the first encoder to stop", func() bool { return !first.running() })
	awaitBroadcast(c, id, "when the one that it replaced has stopped")

	since := seatOf(c, id, room.Host).Since
	stopNodes(secure)
	second.expectRefusal("this server is stopping")
	third := startBroadcaster(t, film, plain)
	if awaitBroadcast(c, id, "at another edge"); seatOf(c, id, room.Host).Since != since {
		t.Error("the encoder lost its seat while it was away")
	}
	check(third.cmd.Process.Signal(syscall.SIGINT))
	if !within(30*time.Second, func() bool { return seatOf(c, id, room.Host).Speaker == room.Nobody }) { // A seat times out after a minute.
		t.Error("an encoder that has ended its stream keeps its seat")
	}
	expectNoNodeLogged(c, key.Key)
}

//e2e:cores 3
func TestAnRTMPEncodersAACMayHaveAProgramConfig(t *testing.T) {
	t.Parallel()
	film, c := broadcastFilm(t), planCell(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := openRealRoom(c, cheapRealRoom).ID
	key := must(c.operator.StreamKey(t.Context(), id, api.StreamKeyRequest{}))
	startBroadcaster(t, film, key.URL+"/"+key.Key, "-af", "pan=5.1(side)|FL=c0|FR=c0|FC=c0|SL=c0|SR=c0")
	awaitBroadcast(c, id, "with six channels")
}

//e2e:cores 3
func TestAnRTMPEncoderOfOneFrameASecondIsInTheFeed(t *testing.T) {
	t.Parallel()
	c := planCell(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := openRealRoom(c, cheapRealRoom).ID
	key := must(c.operator.StreamKey(t.Context(), id, api.StreamKeyRequest{}))
	startBroadcaster(t, broadcastFilm(t), key.URL+"/"+key.Key, "-c:v", "libx264", "-tune", "zerolatency", "-vf", "fps=1", "-g", "2")
	next := 8
	bug := knownbug.ExpectByChance(t, "An RTMP encoder that sends in bursts is at first only in its track")
	eventually(t, "the feed to go on", func() bool { saved, _ := c.segments(id); return saved >= next+4 })
	if _, levels := secondsOf(c, id, next, next+4); len(slices.DeleteFunc(levels, func(l float64) bool { return l < 0.18 })) < 24 {
		bug.Errorf("seconds 8 to 12 of the feed lack much of their 2 s of tone")
		eventually(t, "its track to have what the feed lacks", func() bool { return len(c.trackFiles(id, room.Host)) > 0 })
	}
	await(t, "4 s of the feed to have their 2 s of tone", func() (_ struct{}, err error) {
		eventually(t, "the feed to go on", func() bool { saved, _ := c.segments(id); return saved >= next+4 })
		_, levels := secondsOf(c, id, next, next+4)
		if next++; len(slices.DeleteFunc(slices.Clone(levels), func(l float64) bool { return l < 0.18 })) < 28 {
			err = fmt.Errorf("the tone is %.2f", levels)
		}
		return struct{}{}, err
	})
	bug.Measure("the second from which the feed has all its tone", float64(next-1), 8, 24)
}
