package e2e

import (
	"encoding/binary"
	"net"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A phone is an app that streams over RTMP. It counts its samples and frames for its timestamps, sends each slice in a message
// of its own, flags no keyframe, and answers no ping. Its film is that of [broadcastFilm].
type phone struct {
	film, secret [rtc.Kinds][]rtmp.Packet // Each opens with its config.

	sync.Mutex
	pausedUntil [rtc.Kinds]time.Time
	soundQueue  time.Duration // for how long its encoder keeps the sound
	whispers    bool          // its microphone hears the secret, which is a tone of 2 kHz
}

// phoneLoop is after how long the film repeats. That is 125 frames of AAC at 64 kHz, and 30 pictures.
const phoneLoop = 2 * time.Second

// flvOf returns the packets of each kind that FFmpeg makes of some input.
func flvOf(t *testing.T, args ...string) (packets [rtc.Kinds][]rtmp.Packet) {
	const fileHeader, tagHeader, tagTrailer, audioTag, videoTag = 13, 11, 4, 8, 9
	flv := ffmpegFrom(t, nil, append(args, "-f", "flv")...)[fileHeader:]
	for len(flv) > 0 {
		end := tagHeader + int(binary.BigEndian.Uint32(flv)&(1<<24-1))
		switch body := flv[tagHeader:end]; flv[0] {
		case audioTag:
			packets[rtc.Audio] = append(packets[rtc.Audio], rtmp.Packet{Config: body[1] == 0, Data: body[2:]})
		case videoTag:
			packets[rtc.Video] = append(packets[rtc.Video], rtmp.Packet{Video: true, Config: body[1] == 0, Data: body[5:]})
		}
		flv = flv[end+tagTrailer:]
	}
	return packets
}

func startPhone(t *testing.T, key api.StreamKey) *phone {
	p := &phone{
		film: flvOf(t, "-i", broadcastFilm(t), "-r", "15", "-c:v", "libx264", "-tune", "zerolatency", "-g", "15", "-threads", "1",
			"-x264-params", "slices=2:scenecut=0", "-c:a", "aac", "-ar", "64000"),
		secret: flvOf(t, "-f", "lavfi", "-i", "aevalsrc='0.25*sin(4000*PI*t)':s=64000:c=stereo:d=4", "-c:a", "aac"),
	}
	wire := must(net.Dial("tcp", must(url.Parse(key.URL)).Host))
	conn := must(rtmp.Publish(wire, key.URL, "live", key.Key))
	var sending sync.WaitGroup
	t.Cleanup(func() { conn.Close(); sending.Wait() })
	for kind := range rtc.Kind(rtc.Kinds) {
		check(conn.Write(p.film[kind][0]))
	}
	began := time.Now()
	for kind := range rtc.Kind(rtc.Kinds) {
		encoded := make(chan timedPacket, 1000)
		sending.Go(func() { p.capture(t, kind, began, encoded) })
		sending.Go(func() {
			for next := range encoded {
				time.Sleep(time.Until(next.due))
				_ = conn.Write(next.Packet) // The feed shows what is lost.
			}
		})
	}
	return p
}

type timedPacket struct {
	rtmp.Packet
	due time.Time
}

func (p *phone) capture(t *testing.T, kind rtc.Kind, began time.Time, encoded chan<- timedPacket) {
	defer close(encoded)
	perLoop := [rtc.Kinds]int{rtc.Audio: 125, rtc.Video: 30}[kind]
	for n, counted := 0, 0; t.Context().Err() == nil; n++ {
		captured := began.Add(phoneLoop * time.Duration(n) / time.Duration(perLoop))
		time.Sleep(time.Until(captured))
		p.Lock()
		paused, source, due := captured.Before(p.pausedUntil[kind]), p.film[kind], captured
		if kind == rtc.Audio {
			if due = due.Add(p.soundQueue); p.whispers {
				source = p.secret[kind]
			}
		}
		p.Unlock()
		if paused {
			continue
		}
		packet := source[1+perLoop+n%perLoop] // The first loop has the encoder's silence at its start.
		packet.DTS, counted = phoneLoop*time.Duration(counted)/time.Duration(perLoop), counted+1
		if kind == rtc.Audio {
			encoded <- timedPacket{packet, due}
			continue
		}
		units, _ := avc.SplitSized(packet.Data, 4)
		for _, unit := range units {
			packet.Data = append(binary.BigEndian.AppendUint32(nil, uint32(len(unit))), unit...)
			encoded <- timedPacket{packet, due}
		}
	}
}

func (p *phone) change(do func()) {
	p.Lock()
	defer p.Unlock()
	do()
}

func (p *phone) pause(kind rtc.Kind, length time.Duration) {
	p.change(func() { p.pausedUntil[kind] = time.Now().Add(length) })
	time.Sleep(length)
}

//e2e:cores 3
func TestAPhoneOverRTMPIsInStepAgainAfterEitherTrackHasPaused(t *testing.T) {
	t.Parallel()
	c := planCell(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	id := openRealRoom(c, cheapRealRoom).ID
	phone := startPhone(t, must(c.operator.StreamKey(t.Context(), id, api.StreamKeyRequest{})))
	awaitBroadcast(c, id, "at first")
	phone.pause(rtc.Audio, 500*time.Millisecond)
	awaitBroadcast(c, id, "after a change of headset")
	phone.pause(rtc.Video, 3*time.Second)
	awaitBroadcast(c, id, "after a pause of its camera")
}

//e2e:cores 3
func TestSoundThatCatchesUpAloneTakesNothingFromUnderAMute(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), planCell(t)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	settings := cheapRealRoom
	settings.WholeTracks = true
	id := openRealRoom(c, settings).ID
	phone := startPhone(t, must(c.operator.StreamKey(ctx, id, api.StreamKeyRequest{EncodingMS: new(int64(200))})))
	awaitBroadcast(c, id, "at first")

	// The queue is one loop of the film, so the sound seems in step once it has been moved up.
	must(c.operator.Change(ctx, id, room.Mute, room.Host))
	phone.change(func() { phone.soundQueue, phone.whispers = phoneLoop, true })
	time.Sleep(phoneLoop + time.Second)
	phone.change(func() { phone.whispers = false })
	must(c.operator.Change(ctx, id, room.Unmute, room.Host))
	awaitBroadcast(c, id, "after the unmute")

	c.end(id)
	tracks := c.trackFiles(id, room.Host)
	if len(tracks) == 0 {
		t.Fatal("the phone has no track")
	}
	for i, file := range append(tracks, download(t, c.file(id, "recording.mp4"))) {
		secret := ffmpegFrom(t, file, "-i", "-", "-vn", "-af", "bandpass=f=2000:t=h:w=60,bandpass=f=2000:t=h:w=60", "-ac", "1", "-f", "s8")
		if at := slices.IndexFunc(secret, func(b byte) bool { return int8(b) > 8 }); at >= 0 {
			t.Errorf("file %d of %d has the secret at sample %d", i+1, len(tracks)+1, at)
		}
	}
}
