package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"kiteline.dev/kiteline/internal/media/real/hostile"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Each case attacks the cell's only relay or mixer, while a bystander's room runs on both.
//
//e2e:cores 4
func TestOneSpeakerCannotStopTheOthers(t *testing.T) {
	t.Parallel()
	c := planCell(t)
	relay, mixer := c.node("relay-0"), c.node("mixer-0")
	relay.wrapper, relay.flags = []string{"prlimit", "--nofile=600"}, []string{"--loops=1"}
	mixer.wrapper = []string{"sh", "-c", `PASSWORD=secret exec "$@" 3<"$0"`, c.secretFile()}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	bystander := c.openShow(2)

	for _, attack := range []struct {
		name string
		run  func(*testing.T, *manualCell)
	}{
		{"with huge offers", floodWithOffers}, {"with huge NACKs", floodWithNACKs},
		{"with TCP connections", floodWithConnections}, {"with costly media", floodTheDecoders},
	} {
		t.Run(attack.name, func(t *testing.T) {
			defer c.watchFeed(t, bystander)()
			attack.run(t, c)
		})
	}
}

// watchFeed returns a check that a feed has kept up since, to within the 4 s that are promised.
func (c *manualCell) watchFeed(t *testing.T, id room.ID) func() {
	first, _ := c.segments(id)
	began := time.Now()
	return func() {
		due := int(time.Since(began)/feed.SegmentDuration) - 4
		if now, _ := c.segments(id); now-first < due {
			t.Errorf("room %s gained %d segments in %v", id, now-first, time.Since(began))
		}
	}
}

// limitCPU returns a check that a node has used at most so much CPU time since.
func limitCPU(t *testing.T, n *manualNode, most time.Duration) func() {
	used := func() float64 { return must(must(procfs.NewProc(n.cmd.Process.Pid)).Stat()).CPUTime() }
	before := used()
	return func() {
		spent := used() - before
		if t.Logf("%s spent %.2f s", n.name, spent); spent > most.Seconds() {
			t.Errorf("%s spent %.1f s of CPU time on the attack", n.name, spent)
		}
	}
}

func expectCounted(t *testing.T, n *manualNode, counter string) {
	if metrics := download(t, "http://"+n.debugAddr()+"/metrics"); !regexp.MustCompile(counter + `_total [1-9]`).Match(metrics) {
		t.Errorf("%s has counted no %s", n.name, counter)
	}
}

// seatedHost opens a room, and seats its host.
func (c *manualCell) seatedHost(t *testing.T, engine room.Engine) (r api.CreatedRoom) {
	eventually(t, "a room to be admitted", func() bool {
		var err error
		r, err = c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: engine, Speakers: 2})
		return succeeded(err)
	})
	must(c.operator.As(r.HostToken).Change(t.Context(), r.ID, room.Join, room.Host))
	return r
}

func floodWithOffers(t *testing.T, c *manualCell) {
	r := c.seatedHost(t, room.Synthetic)
	defer limitCPU(t, c.node("relay-0"), 2*time.Second)()
	plain := rtc.SpeakerOffer(rtc.NewCredentials(), must(rtc.NewIdentity()))
	// sendSixty counts the statuses of that many offers, full of formats, which go to all control nodes at once.
	sendSixty := func(size int) map[int]int {
		const filler = "a=rtpmap:99 H264/90000\r\n"
		offer := strings.Replace(plain, "a=rtpmap:96 ", strings.Repeat(filler, size/len(filler))+"a=rtpmap:96 ", 1)
		statuses, counts := make(chan int), map[int]int{}
		for i := range 60 {
			go func() {
				url, body := fmt.Sprintf("%s/v1/rooms/%s/offers", c.API[i%len(c.API)], r.ID), fmt.Sprintf(`{"sdp":%q}`, offer)
				post := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(body)))
				post.Header.Set("Authorization", "Bearer "+r.HostToken)
				response, err := http.DefaultClient.Do(post)
				if err != nil { // A server may refuse a body by closing the connection.
					statuses <- http.StatusRequestEntityTooLarge
					return
				}
				defer response.Body.Close()
				statuses <- response.StatusCode
			}()
		}
		for range 60 {
			counts[<-statuses]++
		}
		return counts
	}
	if got := sendSixty(454_000); got[http.StatusRequestEntityTooLarge] != 60 {
		t.Errorf("offers of 454 KB got the statuses %v", got)
	}
	if got := sendSixty(190_000); got[http.StatusBadRequest] != 60 {
		t.Errorf("offers of 8,000 lines got the statuses %v", got)
	}
	if got := sendSixty(130_000); got[http.StatusOK] == 0 || got[http.StatusTooManyRequests] < 30 {
		t.Errorf("the largest offers that are allowed got the statuses %v", got)
	}
}

func floodWithNACKs(t *testing.T, c *manualCell) {
	a := c.connectRaw(t, c.seatedHost(t, room.Synthetic))
	defer limitCPU(t, c.node("relay-0"), time.Second)()
	var floods [][]byte
	for _, size := range []int{1400, 64_000} {
		nack := rtc.AppendNack(nil, rtc.AudioSSRC, rtc.SlotSSRC(0, rtc.Video), []rtc.Seq{0})
		nack = append(nack, bytes.Repeat([]byte{0xc0, 0, 0xff, 0xff}, size/4)...)
		nack[2], nack[3] = byte((len(nack)/4-1)>>8), byte(len(nack)/4-1)
		floods = append(floods, nack)
	}
	for n, tick := 0, time.Tick(2*time.Millisecond); n < 2000; n++ {
		<-tick
		a.sendRTCP(floods[n%2])
	}
	expectCounted(t, c.node("relay-0"), "garbage_datagrams") // the large ones
	expectCounted(t, c.node("relay-0"), "flood_datagrams")
}

func floodWithConnections(t *testing.T, c *manualCell) {
	a := c.connectRaw(t, c.seatedHost(t, room.Synthetic))
	dial := func(frame []byte) net.Conn {
		conn := must(net.Dial("tcp", strings.TrimPrefix(c.node("relay-0").url(), "http://")))
		t.Cleanup(func() { conn.Close() })
		_, _ = conn.Write(append([]byte{byte(len(frame) >> 8), byte(len(frame))}, frame...))
		return conn
	}
	for range 700 { // The relay has 600 files.
		dial(rtc.Check(a.ours, rtc.Credentials{Ufrag: "0+stranger", Password: "wrong"}, rtc.Transaction{}))
	}
	// The speaker still gets in over TCP, but can't keep more connections than a browser needs.
	var own []net.Conn
	for range 20 {
		conn := dial(rtc.Check(a.ours, a.theirs, rtc.Transaction{}))
		_ = conn.SetDeadline(time.Now().Add(4 * time.Second)) // less than a stranger may stay
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatalf("a speaker's check over TCP got no answer: %v", err)
		}
		own = append(own, conn)
	}
	var open atomic.Int32
	var reading sync.WaitGroup
	for _, conn := range own {
		reading.Go(func() {
			_ = conn.SetDeadline(time.Now().Add(2 * time.Second))
			if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
				open.Add(1)
			}
		})
	}
	if reading.Wait(); open.Load() != 8 {
		t.Errorf("one speaker holds %d connections", open.Load())
	}
}

func floodTheDecoders(t *testing.T, c *manualCell) {
	r, mixer := c.seatedHost(t, room.Real), c.node("mixer-0")
	guest := must(c.operator.Invite(t.Context(), r.ID))
	must(c.operator.As(guest.Token).Change(t.Context(), r.ID, room.Join, guest.Speaker))
	pool := must(speaker.NewPool(feed.Standard, 1))
	var running sync.WaitGroup
	t.Cleanup(func() { running.Wait(); pool.Close() })
	running.Go(func() {
		_ = pool.Speak(t.Context(), speaker.Config{
			Control: c.API, Token: guest.Token, Room: r.ID, Speaker: guest.Speaker, Profile: feed.Standard, Talking: 1,
		})
	})
	eventually(t, "the room's first segment", func() bool { _, ok := tryDownload(c.file(r.ID, "0.m4s")); return ok })
	defer c.watchFeed(t, r.ID)()

	// The host sends forty 1080p pictures in each frame, and 24 s of Opus in each second.
	a, video := c.connectRaw(t, r), hostile.FullHD()
	running.Go(func() {
		for n, tick := 0, time.Tick(5*time.Millisecond); t.Context().Err() == nil; n++ {
			now := <-tick
			a.sendFrame(now, rtc.Audio, hostile.Opus())
			switch {
			case n%390 == 0:
				a.sendFrame(now, rtc.Video, hostile.Payloads(video.Keyframe())...)
			case n%13 == 0:
				a.sendFrame(now, rtc.Video, hostile.Payloads(video.Skips(40))...)
			}
		}
	})
	time.Sleep(8 * time.Second)
	mixer.awaitLog("one RTP frame holds more than one picture")
	mixer.awaitLog("times real time")
	expectCounted(t, mixer, "frames_over_limit")
	if lines := bytes.Count(must(os.ReadFile(mixer.logFile())), []byte("dropping some")); lines != 2 {
		t.Errorf("the mixer has logged the attack %d times", lines)
	}
	if _, err := c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Speakers: 2}); err != nil {
		t.Errorf("admission is closed: %v", err)
	}

	// The honest guest has the right half of the stage.
	n, _ := c.segments(r.ID)
	data := slices.Concat(download(t, c.file(r.ID, "init.mp4")), download(t, c.file(r.ID, fmt.Sprint(n-1, ".m4s"))))
	grey := ffmpegFrom(t, data, "-i", "-", "-vf", "crop=iw/2:ih:iw/2:0,scale=32:36", "-pix_fmt", "gray", "-f", "rawvideo")
	if slices.Max(grey) < 100 || bytes.Equal(grey[:32*36], grey[len(grey)-32*36:]) {
		t.Error("the other speaker's video is missing or frozen")
	}
	expectSandboxedCodecs(t, mixer)
}

// expectSandboxedCodecs asks the kernel about a mixer's children. Package sandbox tests what the filter stops.
func expectSandboxedCodecs(t *testing.T, mixer *manualNode) {
	codecs := 0
	for _, p := range must(procfs.AllProcs()) {
		if stat, err := p.Stat(); err != nil || stat.PPID != mixer.cmd.Process.Pid || stat.State == "Z" {
			continue
		}
		codecs++
		for _, path := range must(filepath.Glob("/proc/" + strconv.Itoa(p.PID) + "/task/*/status")) {
			status, err := os.ReadFile(path)
			if err != nil {
				continue // The thread has ended.
			}
			if !bytes.Contains(status, []byte("NoNewPrivs:\t1")) || !bytes.Contains(status, []byte("Seccomp:\t2")) {
				t.Errorf("a thread of the codec is outside the sandbox: %s", path)
			}
		}
		if inherited := slices.Concat(must(p.FileDescriptorTargets()), must(p.Environ())); strings.Contains(fmt.Sprint(inherited), "secret") {
			t.Errorf("the codec has inherited a secret: %q", inherited)
		}
	}
	if codecs == 0 {
		t.Error("the mixer has no codec")
	}
}

// A rawSpeaker has a connection to a relay, and sends whatever the test likes on it.
type rawSpeaker struct {
	conn         net.Conn
	ours, theirs rtc.Credentials

	mu     sync.Mutex
	cipher *rtc.Cipher
	seq    [rtc.Kinds]rtc.Seq
}

const rawOpusType = 111

// connectRaw connects a room's host, who offers to send Opus and H.264.
func (c *manualCell) connectRaw(t *testing.T, r api.CreatedRoom) *rawSpeaker {
	identity, a := must(rtc.NewIdentity()), &rawSpeaker{ours: rtc.NewCredentials()}
	offer := strings.Replace(rtc.SpeakerOffer(a.ours, identity),
		"a=rtpmap:0 ", fmt.Sprintf("a=rtpmap:%d opus/48000/2\r\na=rtpmap:0 ", rawOpusType), 1)
	answer := must(rtc.ParseAnswer(must(c.operator.As(r.HostToken).Offer(t.Context(), r.ID, "", offer)).SDP))
	a.conn, a.theirs = must(net.Dial("udp", answer.Addr.String())), answer.Credentials
	t.Cleanup(func() { a.conn.Close() })
	send := func(b []byte) { _, _ = a.conn.Write(b) }
	send(rtc.Check(a.ours, a.theirs, rtc.Transaction{}))
	var connected atomic.Bool
	handshake := identity.Connect(answer.Fingerprint, rtc.EagerFlights, send, func(cipher *rtc.Cipher, err error) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.cipher = cipher
		connected.Store(err == nil)
	})
	go func() {
		for b := make([]byte, 2*rtc.MaxDatagram); ; {
			n, err := a.conn.Read(b)
			switch protocol := rtc.Classify(b[:n]); {
			case err != nil:
				return
			case protocol == rtc.DTLS:
				handshake.Feed(b[:n])
			case protocol == rtc.RTCP && connected.Load():
				a.echo(b[:n])
			}
		}
	}()
	eventually(t, "the DTLS handshake", connected.Load)
	return a
}

// echo answers the relay's sender report, without which no media is mixed.
func (a *rawSpeaker) echo(datagram []byte) {
	a.mu.Lock()
	messages, _ := a.cipher.OpenRTCP(datagram)
	a.mu.Unlock()
	for m := range rtc.Messages(messages) {
		if m.Type == rtc.SenderReport {
			a.sendRTCP(rtc.AppendReceiverReport(nil, rtc.AudioSSRC, rtc.Reception{SSRC: m.SSRC, LastReport: uint32(m.Reading.NTP >> 16)}))
			return
		}
	}
}

func (a *rawSpeaker) sendRTCP(messages []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, _ = a.conn.Write(a.cipher.SealRTCP(nil, messages))
}

func (a *rawSpeaker) sendFrame(now time.Time, kind rtc.Kind, payloads ...[]byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	formats := rtc.Formats{Media: [rtc.Kinds]uint8{rawOpusType, rtc.SpeakerFormats.Media[rtc.Video]}, AudioCodec: rtc.Opus}
	h := rtc.Header{
		SSRC: rtc.AudioSSRC + uint32(kind), Type: formats.Media[kind], Time: uint32(formats.Codec(kind).Ticks(clock.Time(now.UnixNano()))),
	}
	for i, payload := range payloads {
		a.seq[kind]++
		h.Seq, h.Marker = a.seq[kind], kind == rtc.Video && i == len(payloads)-1
		_, _ = a.conn.Write(a.cipher.SealRTP(nil, h, payload, 0))
	}
}
