package speaker

import (
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// An Encoder is a source of real media, which a speaker sends in place of synthetic media. Such a speaker has slots only
// for a [Listener], and sends whatever its seat's state, as a WHIP encoder does. Unlike that, it moves between the room's relays.
type Encoder struct {
	// Client is the name under which the seat was taken, and Seated when that was. [Pool.Speak] returns the refusal
	// [api.Seated] once a younger client has the seat.
	Client string
	Seated time.Time
	// Delay is the longest that a sample of either kind takes from its capture to Samples, unless its link stalls.
	Delay   time.Duration
	Samples <-chan Sample
	// Epoch, unless it is zero, is the instant from which the samples' timestamps count to their capture. Delay is then not needed.
	Epoch time.Time
	// PromptAudio says that Delay holds only for the video.
	PromptAudio bool
	// Counted says that the timestamps may only count frames, and so stand still while the source does.
	Counted bool
	// Finish, if set, is given what [Pool.Speak] is about to return. Samples are still sent until it returns.
	Finish func(error)

	timeline  timeline
	wantsTrip atomic.Bool
	keyDueBy  clock.Time // when a planned move stops waiting for the next keyframe

	captured captureClock

	playheads [room.Slots][rtc.Kinds]playhead // of its Listener
}

// WantsRoundTrip reports whether a [Sample.RoundTrip] would tell a pause from a queue. It may be called from any goroutine.
func (e *Encoder) WantsRoundTrip() bool { return e.wantsTrip.Load() }

// take returns a sample's media time, and whether the sender reports have stepped.
func (e *Encoder) take(now clock.Time, sample Sample) (at time.Duration, stepped bool) {
	if !e.Epoch.IsZero() {
		return sample.DTS, e.captured.take(now, sample.DTS)
	}
	line := &e.timeline
	audio, video := &line.tracks[rtc.Audio], &line.tracks[rtc.Video]
	steps := func() [3]time.Duration { return [...]time.Duration{audio.moved, video.moved, line.sync.trim} }
	before := steps()
	at = line.place(now, sample.Kind, sample.DTS)
	if !e.Counted {
		return at, false
	}
	if line.catchUp(sample.Kind, sample.Paced); sample.RoundTrip > 0 {
		line.ruleOutQueue(sample.RoundTrip)
	}
	if audio.epoch != 0 && video.epoch != 0 {
		if line.sync.began == 0 {
			line.alignStarts()
		}
		line.sync.take(now, video.epoch.Sub(audio.epoch))
	}
	e.wantsTrip.Store(audio.mayHavePaused() || video.mayHavePaused())
	return at, steps() != before
}

// A Sample is one frame of Opus or H.264, as the payloads of its RTP packets.
type Sample struct {
	Kind     rtc.Kind
	DTS, PTS time.Duration
	Payloads [][]byte
	// Key marks a keyframe of an encoder that cannot be asked for one.
	Key bool
	// Paced says that the sample was held until its turn, so that later ones will be as late.
	Paced bool
	// RoundTrip is that of a question which the encoder answered just ahead of this sample, or 0.
	RoundTrip time.Duration
}

const (
	// encoderHistory is a second of packets at the relay's limit.
	encoderHistory = 1500
	// packetsPerTurn spreads a backlog out, so that it overruns neither the relay's socket nor that history.
	packetsPerTurn = 40
	// maxKeyInterval is the longest between two keyframes for which a planned move waits.
	maxKeyInterval = 4500 * time.Millisecond
)

var encoderClient = func() client {
	c := app
	c.formats.AudioCodec, c.formats.Media[rtc.Audio], c.formats.RED, c.formats.SlotVideo = rtc.Opus, 111, 0, rtc.VideoFormats{}
	return c
}()

func encoderTicks(kind rtc.Kind, t time.Duration) uint32 {
	const opusClockRate = 48000
	return uint32(t.Microseconds() * [rtc.Kinds]int64{opusClockRate, media.VideoClockRate}[kind] / 1e6)
}

// forward sends the samples that have come. It is due again at the loop's next turn.
func (s *speaker) forward(now clock.Time) clock.Time {
	e := s.Encoder
	for sent := 0; sent < packetsPerTurn && len(e.Samples) > 0; {
		sample := <-e.Samples
		sent += len(sample.Payloads)
		if sample.Key {
			e.keyDueBy = 0
			s.chooseRelay(now)
			e.keyDueBy = now.Add(maxKeyInterval)
		}
		at, stepped := e.take(now, sample)
		s.active.uplink.shownAt = now
		first := s.active.uplink.streams[sample.Kind].packets == 0
		if stepped || first {
			// The relay dates samples by our reports, so one goes ahead of them, and is soon repeated.
			s.active.uplink.reportAt, s.active.uplink.reportGap = now, s.client.reportGap
			s.active.report(now)
		}
		if ticks := encoderTicks(sample.Kind, at+sample.PTS-sample.DTS); sample.Kind == rtc.Video {
			s.active.sendVideo(ticks, sample.Payloads)
		} else {
			s.active.sendMedia(rtc.Audio, rtc.Header{Type: s.client.formats.Media[rtc.Audio], Time: ticks}, sample.Payloads[0])
		}
	}
	// Only RTP tells a relay that we listen there, and the application may write nothing for a long time.
	if u := &s.active.uplink; s.Listener != nil && now.Sub(u.shownAt) >= silence/3 {
		u.shownAt = now
		s.active.sendBeacon()
	}
	s.listen(now)
	return now
}

// awaitsKeyframe reports whether to stay with a relay that still serves, since another could show nothing until the next keyframe.
func (s *speaker) awaitsKeyframe(now clock.Time) bool {
	return s.Encoder != nil && now < s.Encoder.keyDueBy && now < s.silentAt()
}

// reading returns what the speaker's clocks show now. An encoder's are its timestamps, so they are unknown until its first sample.
func (s *speaker) reading(kind rtc.Kind, now clock.Time) (_ rtc.Reading, known bool) {
	e := s.Encoder
	if e == nil {
		return s.studio.reading(kind, now), true
	} else if !e.Epoch.IsZero() {
		return e.captured.reading(kind, now), true
	}
	age := e.timeline.reading(kind, now)
	written := clock.At(e.Seated).Add(age + e.timeline.toSender(kind))
	return rtc.Reading{NTP: rtc.NTPAt(written), Time: encoderTicks(kind, age)}, e.timeline.origin != 0
}

// history returns how many packets of each kind can be retransmitted.
func (s *speaker) history() int {
	if s.Encoder != nil {
		return encoderHistory
	}
	return paces[s.Profile].history
}

// offerTo returns the request that has an SDP offer for a relay. It may be called from any goroutine.
func (s *speaker) offerTo(relay, sdp string) api.Offer {
	offer := api.Offer{Relay: relay, SDP: sdp, EncodingMS: new(int64)}
	if e := s.Encoder; e != nil {
		offer.Client, offer.AgeMS = e.Client, time.Since(e.Seated).Milliseconds()
		*offer.EncodingMS, offer.Muxed = e.Delay.Milliseconds(), true
		if !e.Epoch.IsZero() {
			*offer.EncodingMS = 0 // The reports date the capture itself.
		}
		if e.PromptAudio {
			offer.SDP = rtc.WithPromptAudio(sdp)
		}
	}
	return offer
}
