package bwe

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// This file runs one listener of three simulcast speakers in virtual time. Packets pass a bottleneck and then
// the lab's link, and pion's recorder writes the feedback.

const (
	ms    = time.Millisecond
	epoch = clock.Time(1_800_000_000e9)

	audioSize, audioEvery = 200, 20 * ms
	frameEvery, keyFactor = 33 * ms, 6
	feedbackEvery         = 100 * ms
	topLayer              = 2
)

var layerRates = [MaxLayers]float64{150e3, 450e3, 1200e3}

// A shape is a downlink, and how the relay serves it.
type shape struct {
	scenario.Link
	queue time.Duration // of the bottleneck
	tick  time.Duration
}

type sim struct {
	shape
	capacity float64       // of the bottleneck; 0 for none
	detour   time.Duration // extra delay
	step     time.Duration // of the receiver's clock
	stalled  clock.Time    // nothing arrives before this

	now      clock.Time
	random   *rand.Rand
	link     *link.Link
	free     clock.Time // when the bottleneck is empty
	events   map[clock.Time][]func()
	recorder *twcc.Recorder

	e     Estimator
	seq   rtc.Seq
	audio int // packets that wait for the tick
	slots [3]simSlot
	tally
}

type simSlot struct {
	target, layer int
	keyAt         clock.Time // when the target's keyframe comes
	waiting       []simPacket
}

type simPacket struct {
	size     int
	captured clock.Time
	last     bool
}

// A tally is what happened since the last call of run.
type tally struct {
	audioQueue   []time.Duration // a packet that the bottleneck dropped counts as an hour
	frames       [3]int          // that left the bottleneck within 500 ms
	switches     int
	degraded     time.Duration // with a slot below its top layer
	lastDegraded time.Duration // since the call
	padding      int
}

func newSim(sh shape, seed uint64) *sim {
	s := &sim{
		shape: sh, now: epoch, random: rand.New(rand.NewPCG(seed, 99)), link: link.New(sh.Link, seed, epoch.UTC()),
		events: map[clock.Time][]func(){}, recorder: twcc.NewRecorder(1),
	}
	for i := range s.slots {
		s.slots[i] = simSlot{target: topLayer, layer: topLayer}
	}
	return s
}

func (s *sim) after(d time.Duration, f func()) {
	at := s.now.Add(d.Truncate(ms) + ms)
	s.events[at] = append(s.events[at], f)
}

func (s *sim) run(d time.Duration) tally {
	s.tally = tally{}
	for elapsed := ms; elapsed <= d; elapsed += ms {
		s.now = s.now.Add(ms)
		for _, f := range s.events[s.now] {
			f()
		}
		delete(s.events, s.now)
		age := s.now.Sub(epoch)
		for i := range s.slots {
			s.capture(&s.slots[i], age+time.Duration(i)*7*ms)
		}
		if age%(250*ms) == 0 {
			s.allocate()
		}
		if age%s.tick == 0 {
			s.deliver()
		}
		if age%feedbackEvery == 0 {
			s.report()
		}
		if slices.ContainsFunc(s.slots[:], func(slot simSlot) bool { return slot.layer != topLayer }) {
			s.degraded, s.lastDegraded = s.degraded+ms, elapsed
		}
	}
	slices.Sort(s.audioQueue)
	return s.tally
}

func (t tally) audioQuantile(q float64) time.Duration {
	return t.audioQueue[int(q*float64(len(t.audioQueue)-1))]
}

func (s *sim) capture(slot *simSlot, age time.Duration) {
	if age%audioEvery == 0 {
		s.audio++
	}
	if age%frameEvery != 0 {
		return
	}
	factor := 0.6 + 0.8*s.random.Float64()
	if slot.layer != slot.target && s.now >= slot.keyAt {
		slot.layer, slot.waiting, factor = slot.target, nil, keyFactor
	}
	if slot.layer == Paused {
		return
	}
	size := int(factor * layerRates[slot.layer] / 8 * frameEvery.Seconds())
	for n, i := 1+size/1200, 0; i < n; i++ {
		slot.waiting = append(slot.waiting, simPacket{size / n, s.now, i == n-1})
	}
}

func (s *sim) allocate() {
	var videos [len(s.slots)]Video
	for i := range videos {
		videos[i] = Video{Rates: layerRates, Layer: s.slots[i].target}
	}
	s.e.Allocate(bitrate(3*audioSize, audioEvery), math.Inf(1), videos[:])
	for i, v := range videos {
		if slot := &s.slots[i]; v.Layer != slot.target {
			if s.switches++; v.Layer < slot.layer {
				slot.layer, slot.waiting = Paused, nil
			}
			slot.target, slot.keyAt = v.Layer, s.now.Add(200*ms+time.Duration(s.random.IntN(1500))*ms)
		}
	}
}

// deliver sends a tick's packets in one burst, video first as the relay's outbox does.
func (s *sim) deliver() {
	budget := s.e.VideoBudget(s.now, s.tick) - s.audio*audioSize
	for i := range s.slots {
		for slot := &s.slots[i]; budget > 0 && len(slot.waiting) > 0; slot.waiting = slot.waiting[1:] {
			p := slot.waiting[0]
			budget -= p.size
			if queued := s.send(p.size); p.last && s.now.Sub(p.captured)+queued < 500*ms {
				s.frames[i]++
			}
		}
	}
	for ; s.audio > 0; s.audio-- {
		s.audioQueue = append(s.audioQueue, s.send(audioSize))
	}
	for s.e.Padding(s.now, s.tick) > 0 {
		s.send(320)
		s.padding += 320
	}
}

// send returns how long the bottleneck held the packet.
func (s *sim) send(size int) (queued time.Duration) {
	s.seq++
	s.e.Sent(s.now, s.seq, size)
	if s.capacity > 0 {
		if s.free.Sub(s.now) > s.queue {
			return time.Hour
		}
		s.free = max(s.free, s.now).Add(time.Duration(float64(8*size) / s.capacity * 1e9))
		queued = s.free.Sub(s.now)
	}
	delays, n := s.link.Down.Pass(s.now.UTC(), size)
	for _, delay := range delays[:n] {
		seq := uint16(s.seq)
		s.after(max(queued+delay+s.detour, s.stalled.Sub(s.now)), func() {
			theirClock := float64(s.now.Sub(epoch).Microseconds()) * (1 + s.ClockPPM/1e6)
			s.recorder.Record(2, seq, int64(theirClock)+1e9+s.step.Microseconds())
		})
	}
	return queued
}

func (s *sim) report() {
	raw, _ := rtcp.Marshal(s.recorder.BuildFeedbackPacket())
	delays, n := s.link.Up.Pass(s.now.UTC(), len(raw))
	for _, delay := range delays[:n] {
		s.after(delay, func() {
			for m := range rtc.Messages(raw) {
				f, _ := rtc.ParseTransportFeedback(m.Body)
				s.e.Feedback(s.now, f)
			}
		})
	}
}
