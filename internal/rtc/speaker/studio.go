package speaker

import (
	"math/rand/v2"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// meanSpurt is how long someone talks before a pause, on average.
	meanSpurt = 2 * time.Second
	// airLead is how long after an unmute its keyframe is taken, counted from the
	// news of it. A relay drops what may have been captured before it knew.
	airLead = 50 * time.Millisecond
)

// A studio is a speaker's camera and microphone, and the wrong clock that they run on.
type studio struct {
	camera     *synthetic.Camera
	microphone synthetic.Microphone
	frameRate  time.Duration
	packetTime time.Duration
	audio      []byte
	videoAt    clock.Time // when the next frame is due
	keyAt      clock.Time // the first frame from then on is a keyframe

	// The speaker's clock read began+offset at began, and runs speed times too fast.
	began  clock.Time
	offset time.Duration
	speed  float64
	// rtpStart is each kind's RTP time at began.
	rtpStart [rtc.Kinds]uint32

	// frames and packets count the moments of capture so far, used or not.
	videos, packets time.Duration

	// Talk has a source of its own, so that it does not depend on how the run goes.
	random  *rand.Rand
	share   float64
	talking bool
	turnAt  time.Duration // when talking next changes
}

func newStudio(cfg Config, seed uint64) studio {
	source := Source(cfg.Room, cfg.Speaker)
	offset, ppm := cfg.Link.Clock()
	random := rand.New(rand.NewPCG(seed, 0))
	st := studio{
		camera: synthetic.NewCamera(cfg.Profile, source), microphone: synthetic.NewMicrophone(cfg.Profile, source),
		frameRate: time.Duration(cfg.Profile.FrameRate()), packetTime: synthetic.PacketTime(cfg.Profile),
		offset: offset, speed: 1 + ppm/1e6, rtpStart: [rtc.Kinds]uint32{random.Uint32(), random.Uint32()},
		random: random, share: cfg.Talking, talking: random.Float64() >= cfg.Talking,
	}
	st.turn()
	return st
}

func (st *studio) start(now clock.Time) { st.began = now }

// trueTime returns when the speaker's clock has run for age.
func (st *studio) trueTime(age time.Duration) clock.Time {
	return st.began.Add(time.Duration(float64(age) / st.speed))
}

func (st *studio) rtpTime(kind rtc.Kind, age time.Duration) uint32 {
	rate := [rtc.Kinds]float64{synthetic.SampleRate, media.VideoClockRate}[kind]
	return st.rtpStart[kind] + uint32(int64(age.Seconds()*rate+0.5))
}

// reading returns what the speaker's clocks show now.
func (st *studio) reading(kind rtc.Kind, now clock.Time) rtc.Reading {
	age := time.Duration(float64(now.Sub(st.began)) * st.speed)
	return rtc.Reading{NTP: rtc.NTPAt(st.began.Add(st.offset + age)), Time: st.rtpTime(kind, age)}
}

// turn ends a talk spurt or a pause, and draws the length of what follows.
func (st *studio) turn() {
	const forever = 100 * 365 * 24 * time.Hour
	st.talking = !st.talking
	mean := float64(meanSpurt)
	if !st.talking {
		mean *= (1 - st.share) / st.share
	}
	st.turnAt += time.Duration(min(st.random.ExpFloat64()*mean, float64(forever)))
}

// capture sends every frame that is due, and returns when the next is.
func (s *speaker) capture(now clock.Time) clock.Time {
	if s.Encoder != nil {
		return s.forward(now)
	}
	return min(s.captureVideo(now), s.captureAudio(now))
}

func (s *speaker) captureVideo(now clock.Time) clock.Time {
	for st := &s.studio; ; st.videos++ {
		age := st.videos * time.Second / st.frameRate
		captured := st.trueTime(age)
		if captured > now {
			st.videoAt = captured
			return captured
		}
		if captured >= st.keyAt {
			st.keyAt = never
			st.camera.RequestKeyframe()
		}
		if s.Stubborn || s.live() {
			shot, payloads := st.camera.Capture(int64(captured))
			s.loop.fate = fate{}
			s.active.sendVideo(st.rtpTime(rtc.Video, age), payloads)
			s.sent(Frame{s.Speaker, rtc.Video, shot.Index}, captured)
		}
	}
}

func (s *speaker) captureAudio(now clock.Time) clock.Time {
	for st := &s.studio; ; st.packets++ {
		age := st.packets * st.packetTime
		captured := st.trueTime(age)
		for st.turnAt <= age && captured <= now {
			st.turn()
		}
		if captured > now && !st.talking {
			return max(captured, st.trueTime(st.turnAt)) // a pause needs no waking
		}
		if captured > now {
			return captured
		}
		if st.talking && (s.Stubborn || s.live()) {
			st.audio = st.microphone.Capture(st.audio[:0], uint32(st.packets), int64(captured))
			s.loop.fate = fate{}
			s.active.sendAudio(st.rtpTime(rtc.Audio, age), st.audio)
			s.sent(Frame{s.Speaker, rtc.Audio, uint32(st.packets)}, captured)
		}
	}
}
