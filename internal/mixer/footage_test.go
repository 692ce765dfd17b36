package mixer

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4/pkg/media/ivfreader"
	"github.com/pion/webrtc/v4/pkg/media/oggreader"

	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The footage of BenchmarkARoomOfSix is in Debian's packages python3-imageio and forensics-samples-files. scripts/bench unpacks them.
const (
	handheld = "usr/lib/python3/dist-packages/imageio/resources/images/cockatoo.mp4"
	phone    = "usr/share/forensics-samples/original-files/movie1/VID_20191220_170832.mp4"
	webcam   = "usr/share/forensics-samples/original-files/movie2/movie-hello.mp4"

	footageSeconds = 9
	footageFrames  = 30 * footageSeconds
)

// A shot is a file, and the filters that make one camera's frames of it.
type shot struct{ file, filters string }

const (
	toAndFro = "split[a][b];[b]reverse[r];[a][r]concat,loop=-1:600"
	face     = "crop=250:140:116:110"
)

// casts have six cameras that all move. The settings were chosen on the first.
var casts = map[string][6]shot{
	"mixed": {
		{handheld, "null"}, {webcam, face + "," + toAndFro}, {phone, "scale=1280:720," + toAndFro},
		{webcam, face + ",hflip,reverse," + toAndFro}, {phone, "crop=1280:720,hflip," + toAndFro}, {handheld, "hflip,reverse"},
	},
	"handheld": {
		{handheld, "vflip"}, {handheld, "crop=960:540:0:0"}, {handheld, "crop=960:540:320:180,reverse"},
		{phone, "crop=1280:720:0:360," + toAndFro}, {phone, "crop=1280:720:640:0," + toAndFro}, {handheld, "crop=1120:630,hflip"},
	},
}

// footage makes files in the folder that FOOTAGE names, and keeps them for the next run.
type footage struct {
	b       *testing.B
	dir     string
	upright bool // its cameras are turned, as phones are held
}

func openFootage(b *testing.B) footage {
	f := footage{b: b, dir: os.Getenv("FOOTAGE")}
	if _, err := os.Stat(filepath.Join(f.dir, handheld)); err != nil {
		b.Fatalf("FOOTAGE does not name the footage, which `scripts/bench room` fetches: %v", err)
	}
	return f
}

// run returns what a program wrote to its standard error, and the CPU time that it took.
func (f footage) run(program string, args ...string) (string, time.Duration) {
	f.b.Helper()
	cmd := exec.Command(program, args...)
	cmd.Dir = f.dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		f.b.Fatalf("%s %q: %v\n%s", program, args, err, out)
	}
	return string(out), cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
}

// make has ffmpeg write a file unless it is there, and returns its name.
func (f footage) make(name, args string) string {
	if _, err := os.Stat(filepath.Join(f.dir, name)); err != nil {
		f.run("ffmpeg", slices.Concat([]string{"-y"}, strings.Fields(args), []string{"new-" + name})...)
		f.run("mv", "new-"+name, name)
	}
	return name
}

func (f footage) read(name string) []byte {
	data, err := os.ReadFile(filepath.Join(f.dir, name))
	if err != nil {
		f.b.Fatal(err)
	}
	return data
}

// source returns what one camera's sensor sees, at 720p.
func (f footage) source(cast string, seat int) string {
	s := casts[cast][seat]
	return f.make(fmt.Sprintf("%s%d.mkv", cast, seat),
		fmt.Sprintf("-i %s -an -filter_complex %s,scale=1280:720,format=yuv420p,settb=1/30,setpts=N "+
			"-r 30 -frames %d -c:v libx264 -preset ultrafast -crf 6", s.file, s.filters, footageFrames))
}

// camera returns that as a browser sends it, in VP8 with a keyframe every 2 s.
func (f footage) camera(cast string, seat, height, kbps int) string {
	turn := ""
	if f.upright {
		turn = ",transpose"
	}
	return f.make(fmt.Sprintf("%s%d-%d-%d%s.ivf", cast, seat, height, kbps, turn),
		fmt.Sprintf("-i %s -vf scale=-2:%d%[4]s -c:v libvpx -deadline realtime -cpu-used -6 "+
			"-lag-in-frames 0 -b:v %[3]dk -minrate %[3]dk -maxrate %[3]dk -bufsize %[3]dk -g 60 -keyint_min 60",
			f.source(cast, seat), height, kbps, turn))
}

// microphone returns speech over a room's noise, in Opus. Each seat talks for two seconds in six, so two always do.
func (f footage) microphone(seat int) string {
	if _, err := os.Stat(filepath.Join(f.dir, "speech.wav")); err != nil {
		f.run("espeak-ng", "-w", "speech.wav",
			strings.Repeat("We were asked what a room of six would cost, and so we went and measured one. ", 5))
	}
	return f.make(fmt.Sprintf("voice%d.ogg", seat),
		fmt.Sprintf("-ss %d -i speech.wav -f lavfi -i anoisesrc=c=pink:a=0.002:seed=%[1]d -filter_complex "+
			"[0]aresample=48000,volume='lt(mod(t+%[1]d,6),2)':eval=frame[v];[v][1]amix -t %d "+
			"-c:a libopus -application voip -b:a 32k -fec 1 -packet_loss 5 -page_duration 1",
			seat, footageSeconds))
}

// A sent is a packet, and how long after the opening it was captured.
type sent struct {
	trunk.Packet
	at time.Duration
}

// packets returns what one speaker sends, in order.
func (f footage) packets(camera, microphone string) (all []sent) {
	video, _, _ := ivfreader.NewWith(bytes.NewReader(f.read(camera)))
	payloader := codecs.VP8Payloader{EnablePictureID: true}
	for n := range int64(footageFrames) {
		frame, _, _ := video.ParseNextFrame()
		payloads := payloader.Payload(1200, frame)
		for i, payload := range payloads {
			p := trunk.Packet{Video: true, VP8: true, Seq: int64(len(all)), Time: n * 3000, Payload: payload}
			p.Key, p.Marker = i == 0 && frame[0]&1 == 0, i == len(payloads)-1
			all = append(all, sent{p, time.Duration(n) * time.Second / 30})
		}
	}
	audio, _, _ := oggreader.NewWith(bytes.NewReader(f.read(microphone)))
	_, _, _ = audio.ParseNextPage() // the tags
	for n := range int64(50 * footageSeconds) {
		page, _, _ := audio.ParseNextPage()
		all = append(all, sent{trunk.Packet{Opus: true, Seq: n, Time: n * 960, Payload: page}, time.Duration(n) * time.Second / 50})
	}
	return inOrder(all)
}

func inOrder(all []sent) []sent {
	slices.SortStableFunc(all, func(a, b sent) int { return cmp.Compare(a.at, b.at) })
	return all
}
