package mixer

import (
	"cmp"
	"fmt"
	"image"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// showSeconds is how much of the footage is mixed. Neither side is charged for the first second, in which it starts up.
const showSeconds = footageSeconds - 1

// A contest has our mixer and a stock ffmpeg make the usual ladder of the same six cameras and microphones.
type contest struct {
	footage
	cast                 string
	cameras, microphones []string
}

// BenchmarkARoomOfSix reports the cores that a real room takes, from its packets to its parts, and the bit rate and the quality of
// each rung. Beside that it runs ffmpeg at the same bit rates, with x264's two fastest presets. Neither is paced.
func BenchmarkARoomOfSix(b *testing.B) {
	engine := realEngine(b, usualRoom.Ladder)
	for _, cast := range []string{"mixed", "handheld"} {
		for _, camera := range []struct{ height, kbps int }{{240, 220}, {360, 350}, {720, 2000}} {
			b.Run(fmt.Sprintf("%s/%dp", cast, camera.height), func(b *testing.B) {
				c := contest{footage: openFootage(b), cast: cast}
				for seat := range 6 {
					c.cameras = append(c.cameras, c.camera(cast, seat, camera.height, camera.kbps))
					c.microphones = append(c.microphones, c.microphone(seat))
				}
				rates := [2]int{usualRoom.Ladder[0].BitRate, usualRoom.Ladder[1].BitRate}
				b.Run("kiteline", func(b *testing.B) {
					rates = c.judge(b, "colormatrix=bt601:bt709", func() time.Duration { return c.mix(engine) })
				})
				for _, preset := range []string{"ultrafast", "superfast"} {
					b.Run("ffmpeg-"+preset, func(b *testing.B) {
						c.judge(b, "null", func() time.Duration { return -c.ffmpeg(preset, rates, 1) + c.ffmpeg(preset, rates, showSeconds) })
					})
				}
			})
		}
	}
}

func ownCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) + real.CPUTime()
}

// mix runs a room, writes its renditions, and returns the CPU time of the mixer and the codec.
func (c *contest) mix(engine media.Engine) time.Duration {
	r, head, began := NewRoom("six", feed.Standard, engine), feed.Head{Profile: feed.Standard}, opening.Add(time.Second)
	seats, packets := seatsOf(len(c.cameras)), make([][]sent, len(c.cameras))
	for seat := range packets {
		packets[seat] = c.packets(c.cameras[seat], c.microphones[seat])
	}
	r.Seat(opening, seats, 1)
	r.Hear(began.Add(r.phase()), publish.Outcome{Kind: publish.Resume, Head: head, Turn: 1, SeatsRev: 1})
	var parts []publish.Part
	var before time.Duration
	for len(parts) < showSeconds*feed.PartsPerSegment {
		if len(parts) == feed.PartsPerSegment {
			before = ownCPU()
		}
		due, _ := r.Due(r.start(head.Next))
		for seat := range packets {
			for ; began.Add(packets[seat][0].at) < due; packets[seat] = packets[seat][1:] {
				p := packets[seat][0]
				p.Capture = began.Add(p.at)
				r.Receive(trunk.Run{Speaker: seats.Seat[seat].Speaker, Stream: trunk.NewStream(seats.Seat[seat].Since, 1), Records: p.Append(nil)})
			}
		}
		p := r.Cut(due).Encode(nil)
		parts, head.Next, head.Cursors, head.Anchors = append(parts, p), p.Number+1, p.Cursors, []feed.Anchor{{At: began}}
		r.Hear(due, publish.Outcome{Kind: publish.Committed, Head: head})
	}
	took := ownCPU() - before
	for id, opening := range media.Openings(engine) {
		file := slices.Clone(opening.Section)
		for _, p := range parts {
			for _, earlier := range p.Table[:id] {
				p.Data = p.Data[earlier.Ref.Size:]
			}
			file = append(file, p.Data[:p.Table[id].Ref.Size]...)
		}
		_ = os.WriteFile(filepath.Join(c.dir, fmt.Sprintf("out%d.mp4", id)), file, 0o600) // The judge reads it.
	}
	return took
}

// picture returns where the usual grid of six shows a seat's camera.
func picture(seat int) image.Rectangle {
	return image.Rect(4, 62, 422, 296).Add(image.Pt(seat%3*426, seat/3*360))
}

// grid returns filters that lay ffmpeg's first six inputs out as we do.
func grid(scaling string) (filters string) {
	var names string
	var corners []string
	for seat := range 6 {
		p := picture(seat)
		filters += fmt.Sprintf("[%d]scale=%d:%d%s[t%[1]d];", seat, p.Dx(), p.Dy(), scaling)
		corner := p.Min.Sub(picture(0).Min)
		names, corners = names+fmt.Sprintf("[t%d]", seat), append(corners, fmt.Sprintf("%d_%d", corner.X, corner.Y))
	}
	return fmt.Sprintf("%s%sxstack=6:%s:fill=black,pad=1280:720:%d:%d",
		filters, names, strings.Join(corners, "|"), picture(0).Min.X, picture(0).Min.Y)
}

// ffmpeg makes the ladder as cheaply as a stock one will: on one thread, with the audio encoded once. It returns its CPU time.
func (c *contest) ffmpeg(preset string, rates [2]int, seconds int) time.Duration {
	args := "-y -v error -filter_complex_threads 1"
	for _, input := range slices.Concat(c.cameras, c.microphones) {
		args += fmt.Sprintf(" -threads 1 -t %d -i %s", seconds, input)
	}
	args += " -filter_complex " + grid("") + ",split[r0][low];[low]scale=640:360[r1];[6][7][8][9][10][11]amix=6:normalize=0,alimiter[sound]"
	for id, rate := range rates {
		args += fmt.Sprintf(" -map [r%d] -c:v libx264 -threads 1 -preset %s -tune "+
			"zerolatency -g 30 -sc_threshold 0 -b:v %d -maxrate %d -bufsize %[4]d out%[1]d.mp4",
			id, preset, rate, usualRoom.Ladder[id].BitRate)
	}
	_, took := c.run("ffmpeg", strings.Fields(args+" -map [sound] -ac 2 -c:a aac -b:a 64k out2.mp4")...)
	return took
}

// judge reports what one side takes and makes, and returns the bit rates of its video. Quality is that of the insides of the
// six pictures, against what the cameras' sensors saw. colour is the filter for any change that the side makes to that on purpose.
func (c *contest) judge(b *testing.B, colour string, side func() time.Duration) (rates [2]int) {
	var took time.Duration
	for b.Loop() {
		took += side()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(took.Seconds()/(showSeconds-1)/float64(b.N), "cores")
	var sources string
	for seat := range 6 {
		sources += " -i " + c.source(c.cast, seat)
	}
	ideal := c.make(fmt.Sprintf("%s-%.4s.mkv", c.cast, colour),
		sources+" -filter_complex "+grid(":flags=lanczos")+","+colour+" -c:v libx264 -preset ultrafast -qp 0")
	for id, rung := range usualRoom.Ladder {
		insides := func(name string) (filters string) {
			filters = fmt.Sprintf("scale=%d:%d:flags=lanczos,settb=1/30,setpts=N,split=6[%[3]s0][%[3]s1][%[3]s2][%[3]s3][%[3]s4][%[3]s5];",
				rung.Width, rung.Height, name)
			for seat := range 6 {
				p := picture(seat).Inset(10)
				p.Min, p.Max = p.Min.Div(id+1), p.Max.Div(id+1)
				filters += fmt.Sprintf("[%s%d]crop=%d:%d:%d:%d[in%[1]s%[2]d];", name, seat, p.Dx()&^7, p.Dy()&^7, p.Min.X&^1, p.Min.Y&^1)
			}
			return filters + fmt.Sprintf("[in%[1]s0][in%[1]s1][in%[1]s2][in%[1]s3][in%[1]s4][in%[1]s5]vstack=6", name)
		}
		log, _ := c.run("ffmpeg", "-i", fmt.Sprintf("out%d.mp4", id), "-i", ideal, "-filter_complex",
			"[0]"+insides("a")+"[got];[1]"+insides("b")+
				",split[want][again];[got][want]psnr=shortest=1[scored];[scored][again]ssim=shortest=1", "-an", "-f", "null", "-")
		number := func(pattern string) float64 {
			n, err := strconv.ParseFloat(cmp.Or(append(regexp.MustCompile(pattern).FindStringSubmatch(log), "", "")[1], log), 64)
			if err != nil {
				b.Fatal(err)
			}
			return n
		}
		kbps := number(`Video: h264.* (\d+) kb/s`)
		rates[id] = int(kbps * 1000)
		b.ReportMetric(kbps, fmt.Sprint(rung.Height, "p-kbit/s"))
		b.ReportMetric(number(`PSNR .*average:(\S+)`), fmt.Sprint(rung.Height, "p-dB"))
		b.ReportMetric(number(`SSIM .*All:(\S+)`), fmt.Sprint(rung.Height, "p-SSIM"))
	}
	return rates
}
