package browsers

import (
	"math"
	"slices"
	"time"
)

// A Report is the outcome of one run.
type Report struct {
	Case   string `json:"case"`
	Seed   uint64 `json:"seed"`
	Camera string `json:"camera"`
	// Invalid lists the reasons why the machine was too slow for the figures to count.
	Invalid []string      `json:"invalid"`
	Machine Machine       `json:"machine"`
	Moves   int           `json:"moves"` // between relays, by all speakers
	Phases  []PhaseReport `json:"phases"`
	// RecoverySeconds is the time from the end of a cap until the first speaker's video has its full quality again.
	RecoverySeconds Figure `json:"recovery_s"`
	// Timeline has an entry for each second of the phases, as the first speaker received it.
	Timeline []Second `json:"timeline"`
}

// A PhaseReport holds the figures of one phase.
type PhaseReport struct {
	Name      string     `json:"name"`
	Seconds   float64    `json:"seconds"`
	Listeners []Listener `json:"listeners"`
	Senders   []Sender   `json:"senders"`
}

// A Listener is what one speaker received from all the others.
type Listener struct {
	Speaker          int    `json:"speaker"`
	MouthToEar       Delays `json:"mouth_to_ear"`
	ConcealedPercent Figure `json:"concealed_percent"`
	GlassToGlass     Delays `json:"glass_to_glass"`
	// VoiceAheadMs is how much sooner speech is heard than the lips are seen, by the two medians.
	VoiceAheadMs Figure `json:"voice_ahead_ms"`
	// FrozenPerMinute and FPS are those of the worst picture.
	FrozenPerMinute Figure `json:"frozen_s_per_minute"`
	FPS             Figure `json:"fps"`
	// Kbps is all that the relays sent toward the listener, with IP headers, repair and probes.
	Kbps  Figure  `json:"kbps"`
	Audio []Audio `json:"audio"`
	Video []Video `json:"video"`
}

// JitterBuffer holds the means that getStats gives for one, in milliseconds. Needed is what the network alone
// calls for. Target adds what lip sync and the application ask for.
type JitterBuffer struct {
	Held   Figure `json:"held_ms"`
	Target Figure `json:"target_ms"`
	Needed Figure `json:"needed_ms"`
}

// Audio is one speaker's audio at one listener. All but MouthToEar is from getStats.
type Audio struct {
	From             int          `json:"from"`
	MouthToEar       Delays       `json:"mouth_to_ear"`
	ConcealedPercent Figure       `json:"concealed_percent"`
	StretchedPercent Figure       `json:"stretched_percent"` // samples that were added or removed to steer the buffer
	Buffer           JitterBuffer `json:"jitter_buffer"`
	Kbps             Figure       `json:"kbps"`
	Lost             Figure       `json:"packets_lost"`
	NACKs            Figure       `json:"nacks"`
}

// Video is one speaker's video at one listener. From Buffer on, it is from getStats.
type Video struct {
	From            int          `json:"from"`
	GlassToGlass    Delays       `json:"glass_to_glass"`
	FrozenPerMinute Figure       `json:"frozen_s_per_minute"`
	FPS             Figure       `json:"fps"`
	Height          Figure       `json:"median_height"`
	Buffer          JitterBuffer `json:"jitter_buffer"`
	AssemblyMs      Figure       `json:"assembly_ms"` // from a frame's first packet to its last, which is part of Buffer.Held
	DecodeMs        Figure       `json:"decode_ms"`
	Kbps            Figure       `json:"kbps"`
	FECPackets      Figure       `json:"fec_packets"`
	NACKs           Figure       `json:"nacks"`
	PLIs            Figure       `json:"plis"`
}

// A Sender is what one speaker sent, over all layers. All but Kbps is from getStats.
type Sender struct {
	Speaker    int    `json:"speaker"`
	Kbps       Figure `json:"kbps"` // with IP headers and repair
	VideoKbps  Figure `json:"video_kbps"`
	TargetKbps Figure `json:"video_target_kbps"`
	EncodeMs   Figure `json:"encode_ms"`
	PacerMs    Figure `json:"pacer_ms"`
	RTTMs      Figure `json:"rtt_ms"`
	Keyframes  Figure `json:"keyframes"`
}

// A Second is one second at one listener. Its lists have an entry for each other speaker.
type Second struct {
	Kbps       Figure `json:"kbps"`
	MouthToEar Delays `json:"mouth_to_ear"`
	Frames     []int  `json:"frames"`
	Heights    []int  `json:"heights"` // of the last frame
	pixels     float64
}

// A pair is all that one listener got from one speaker.
type pair struct {
	from         int
	audio, video []delay
	shown        []frame
}

func (t *talk) report(seed uint64) *Report {
	r := &Report{Case: t.Name, Seed: seed, Camera: t.Camera.String(), RecoverySeconds: Figure(math.NaN())}
	r.Machine, r.Invalid = t.judgeMachine()
	pairs := make([][]pair, t.Listeners)
	for listener := range pairs {
		pairs[listener] = t.pairsOf(listener)
	}
	for _, p := range t.people {
		r.Moves += p.record.Moves
	}
	for i, end := range t.readings[1:] {
		r.Timeline = append(r.Timeline, second(pairs[0], t.readings[i], end))
	}
	first := 0
	for _, phase := range t.Phases {
		last := first + int(phase.For/time.Second)
		report := PhaseReport{Name: phase.Name, Seconds: phase.For.Seconds()}
		for i := range t.people {
			report.Senders = append(report.Senders, t.sender(i, t.readings[first], t.readings[last]))
		}
		for i := range pairs {
			report.Listeners = append(report.Listeners, t.listener(i, pairs[i], t.readings[first], t.readings[last]))
		}
		if phase.Kbps > 0 {
			r.RecoverySeconds = recovery(r.Timeline[:first], r.Timeline[last:])
		}
		r.Phases, first = append(r.Phases, report), last
	}
	return r
}

func (t *talk) pairsOf(listener int) (pairs []pair) {
	w, got := window{t.readings[0].at, t.readings[len(t.readings)-1].at}, t.people[listener].record
	for from, p := range t.people {
		if from != listener {
			audio, video := mouthToEar(p.record.Audio[from], got.Audio[from], w), glassToGlass(p.record.Video[from], got.Video[from], w)
			pairs = append(pairs, pair{from, audio, video, distinct(got.Video[from])})
		}
	}
	return pairs
}

func (t *talk) listener(i int, pairs []pair, start, end reading) Listener {
	w, all := window{start.at, end.at}, stats(t.people[i].record.Stats)
	audioStats, videoStats := all.of("inbound-rtp", "audio", w), all.of("inbound-rtp", "video", w)
	l := Listener{
		Speaker: i, ConcealedPercent: concealedPercent(audioStats), FPS: Figure(math.Inf(1)),
		Kbps: Figure(8 * float64(end.down[i].bytes-start.down[i].bytes) / w.ms()),
	}
	var audio, video []delay
	for _, p := range pairs {
		audio, video = append(audio, p.audio...), append(video, p.video...)
		v := p.videoReport(videoStats.from(p.from), w)
		l.Audio, l.Video = append(l.Audio, p.audioReport(audioStats.from(p.from), w)), append(l.Video, v)
		l.FrozenPerMinute, l.FPS = max(l.FrozenPerMinute, v.FrozenPerMinute), min(l.FPS, v.FPS)
	}
	l.MouthToEar, l.GlassToGlass = summarize(audio, w), summarize(video, w)
	l.VoiceAheadMs = l.GlassToGlass.P50 - l.MouthToEar.P50
	return l
}

func concealedPercent(s stats) Figure {
	return 100 * s.grown("concealedSamples") / s.grown("totalSamplesReceived")
}

func jitterBuffer(s stats) JitterBuffer {
	const count = "jitterBufferEmittedCount"
	return JitterBuffer{
		s.meanMs("jitterBufferDelay", count), s.meanMs("jitterBufferTargetDelay", count), s.meanMs("jitterBufferMinimumDelay", count),
	}
}

func (p pair) audioReport(s stats, w window) Audio {
	stretched := s.grown("insertedSamplesForDeceleration") + s.grown("removedSamplesForAcceleration")
	return Audio{
		From: p.from, MouthToEar: summarize(p.audio, w), ConcealedPercent: concealedPercent(s),
		StretchedPercent: 100 * stretched / s.grown("totalSamplesReceived"), Buffer: jitterBuffer(s),
		Kbps: s.kbps("bytesReceived", w), Lost: s.grown("packetsLost"), NACKs: s.grown("nackCount"),
	}
}

func (p pair) videoReport(s stats, w window) Video {
	var heights []float64
	for _, f := range framesIn(p.shown, w) {
		heights = append(heights, float64(f.Height))
	}
	return Video{
		From: p.from, GlassToGlass: summarize(p.video, w), FrozenPerMinute: Figure(60 * frozenMs(p.shown, w) / w.ms()),
		FPS: Figure(1000 * float64(len(heights)) / w.ms()), Height: percentile(heights, 0.5), Buffer: jitterBuffer(s),
		AssemblyMs: s.meanMs("totalAssemblyTime", "framesAssembledFromMultiplePackets"), DecodeMs: s.meanMs("totalDecodeTime", "framesDecoded"),
		Kbps: s.kbps("bytesReceived", w), FECPackets: s.grown("fecPacketsReceived"), NACKs: s.grown("nackCount"), PLIs: s.grown("pliCount"),
	}
}

func (t *talk) sender(i int, start, end reading) Sender {
	w, all := window{start.at, end.at}, stats(t.people[i].record.Stats)
	video := all.of("outbound-rtp", "video", w)
	target := 0.0
	for _, s := range video { // Each layer has one sample a second.
		target += s.Now["targetBitrate"] / w.ms()
	}
	return Sender{
		Speaker: i, Kbps: Figure(8 * float64(end.up[i].bytes-start.up[i].bytes) / w.ms()),
		VideoKbps: video.kbps("bytesSent", w) - video.kbps("retransmittedBytesSent", w), TargetKbps: Figure(target),
		EncodeMs: video.meanMs("totalEncodeTime", "framesEncoded"), PacerMs: video.meanMs("totalPacketSendDelay", "packetsSent"),
		RTTMs: all.of("candidate-pair", "", w).meanMs("totalRoundTripTime", "responsesReceived"), Keyframes: video.grown("keyFramesEncoded"),
	}
}

func second(pairs []pair, start, end reading) Second {
	w := window{start.at, end.at}
	s := Second{Kbps: Figure(8 * float64(end.down[0].bytes-start.down[0].bytes) / w.ms())}
	var audio []delay
	for _, p := range pairs {
		frames, height := framesIn(p.shown, w), 0
		for _, f := range frames {
			s.pixels, height = s.pixels+float64(f.Width*f.Height), f.Height
		}
		s.Frames, s.Heights, audio = append(s.Frames, len(frames)), append(s.Heights, height), append(audio, p.audio...)
	}
	s.MouthToEar = summarize(audio, w)
	return s
}

// recovery returns how many seconds after a cap the listener again displays, for three seconds in a row, 85% of the
// pixels of a median second before it.
func recovery(before, after []Second) Figure {
	var pixels []float64
	for _, s := range before {
		pixels = append(pixels, s.pixels)
	}
	full := 0.85 * float64(percentile(pixels, 0.5))
	for i := 0; i+3 <= len(after); i++ {
		if !slices.ContainsFunc(after[i:i+3], func(s Second) bool { return s.pixels < full }) {
			return Figure(i)
		}
	}
	return Figure(math.Inf(1))
}
