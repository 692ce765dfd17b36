package bwe

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	speechRate, cameraRate = 90e3, 1.7e6
	oneWay                 = 40 * time.Millisecond
)

// An uplinkModel is a browser that obeys our limit, behind a bottleneck with a queue. It runs in steps of a millisecond.
type uplinkModel struct {
	Uplink
	random       *rand.Rand
	now          clock.Time
	capacity     float64 // 0 for none
	depth, extra time.Duration
	jitter       time.Duration
	loss         float64
	run3, losing bool // losses come in runs of three, and one has begun

	free           clock.Time
	obeyed         float64
	frames         int
	paced, credit  float64 // bytes of video that wait in the sender, and that its pacer may send
	events         map[clock.Time][]func()
	expected, lost int64
	gap            int64 // losses that the next arrival will show

	lateSpeech time.Duration // that was lost, or queued for over 250 ms
	video      float64       // bits that have arrived
}

func newUplinkModel(seed uint64) *uplinkModel {
	return &uplinkModel{
		random: rand.New(rand.NewPCG(seed, 1)), now: 1e18, depth: time.Second, obeyed: startLimit, events: map[clock.Time][]func(){},
	}
}

func (m *uplinkModel) after(d time.Duration, f func()) {
	at := m.now.Add(d.Truncate(time.Millisecond) + time.Millisecond)
	m.events[at] = append(m.events[at], f)
}

func (m *uplinkModel) send(size int, video bool) {
	sent, queue := m.now, max(0, m.free.Sub(m.now))
	if !video && queue > min(m.depth, 250*time.Millisecond) {
		m.lateSpeech += 20 * time.Millisecond
	}
	chance := m.loss
	if m.run3 {
		chance = map[bool]float64{true: 2.0 / 3, false: m.loss / 3}[m.losing]
	}
	if m.losing = m.random.Float64() < chance; m.losing || queue > m.depth {
		m.after(queue+oneWay, func() { m.gap++ })
		return
	}
	if m.capacity > 0 {
		queue += time.Duration(float64(8*size) / m.capacity * float64(time.Second))
		m.free = m.now.Add(queue)
	}
	m.after(queue+oneWay+m.extra+time.Duration(m.random.Float64()*float64(m.jitter)), func() {
		if m.expected, m.lost, m.gap = m.expected+1+m.gap, m.lost+m.gap, 0; video {
			m.video += float64(8 * size)
		}
		m.Arrived(m.now, sent, size, video, 2*oneWay)
	})
}

// run returns the video's bitrate and the late speech of a span of time.
func (m *uplinkModel) run(span time.Duration) (video float64, lateSpeech time.Duration) {
	m.video, m.lateSpeech = 0, 0
	for range span / time.Millisecond {
		m.now = m.now.Add(time.Millisecond)
		millis := int64(m.now) / 1e6
		for _, f := range m.events[m.now] {
			f()
		}
		delete(m.events, m.now)
		if millis%20 == 0 {
			m.send(speechRate/8/50, false)
			m.Update(m.now, m.expected, m.lost, 2*oneWay)
			if limit := m.Limit(); m.Started() {
				m.after(oneWay, func() { m.obeyed = limit })
			}
		}
		if millis%33 == 0 {
			m.frames++
			m.paced += min(m.obeyed, cameraRate) / 8 / 30 * cmp.Or(map[int]float64{0: 5}[m.frames%60], 0.93)
		}
		if m.obeyed == pauseLimit {
			m.paced = 0
		}
		for m.credit = min(m.credit, 0) + 2.5*m.obeyed/8e3; m.credit > 0 && m.paced >= 1; {
			size := min(m.paced, 1200)
			m.send(int(size), true)
			m.paced, m.credit = m.paced-size, m.credit-size
		}
	}
	return m.video / span.Seconds(), m.lateSpeech
}

func TestAnUplinkWithRoomReachesItsFullRateAndKeepsIt(t *testing.T) {
	for seed := range uint64(20) {
		for _, loss := range []float64{0, 0.05, 0.15} {
			m := newUplinkModel(seed)
			m.loss, m.jitter = loss, time.Duration(400*loss)*time.Millisecond
			if m.run(2 * time.Second); m.Limit() < cameraRate && loss < 0.1 {
				t.Errorf("seed %d, loss %v: the limit is %.0f after 2 s", seed, loss, m.Limit())
			}
			if video, _ := m.run(time.Minute); video < (0.97-loss*2)*cameraRate {
				t.Errorf("seed %d, loss %v: the video has %.0f bit/s", seed, loss, video)
			}
		}
	}
}

func TestRunsOfLossAreNotTakenForAFullUplink(t *testing.T) {
	cuts := 0
	for seed := range uint64(20) {
		m := newUplinkModel(seed)
		m.loss, m.run3, m.jitter = 0.05, true, 20*time.Millisecond
		m.run(3 * time.Second)
		for range 600 {
			before := m.Limit()
			if m.run(100 * time.Millisecond); m.Limit() < before {
				cuts++
			}
		}
	}
	if t.Logf("%d cuts in 20 minutes", cuts); cuts > 4 {
		t.Fail()
	}
}

func TestVideoGivesWayToSpeechWhenAnUplinkNarrows(t *testing.T) {
	for _, depth := range []time.Duration{time.Second, 200 * time.Millisecond, 30 * time.Millisecond} {
		for _, loss := range []float64{0, 0.05} {
			var late []time.Duration
			for seed := range uint64(20) {
				m := newUplinkModel(seed)
				m.depth, m.loss, m.jitter = depth, loss, time.Duration(400*loss)*time.Millisecond
				m.run(5*time.Second + time.Duration(seed)*100*time.Millisecond)
				m.capacity = (cameraRate + speechRate) / 4
				video, speech := m.run(8 * time.Second)
				if late = append(late, speech); video < m.capacity/3 {
					t.Errorf("queue of %v, loss %v, seed %d: the video has only %.0f bit/s in the dip", depth, loss, seed, video)
				}
				m.capacity = 0
				if m.run(10 * time.Second); m.Limit() < cameraRate {
					t.Errorf("queue of %v, loss %v, seed %d: the limit is %.0f 10 s after the dip", depth, loss, seed, m.Limit())
				}
			}
			slices.Sort(late)
			t.Logf("queue of %v, loss %v: %v of speech is late at the median, and %v at worst", depth, loss, late[10], late[19])
			if late[19] > 1500*time.Millisecond {
				t.Error("that is over 1.5 s")
			}
		}
	}
}

func TestASenderThatStartsOnANarrowUplinkUsesMostOfIt(t *testing.T) {
	for _, capacity := range []float64{300e3, 600e3, 1200e3} {
		m := newUplinkModel(1)
		m.capacity = capacity
		video, late := m.run(time.Minute)
		t.Logf("of %.0f bit/s the video has %.0f, and %v of speech is late", capacity, video, late)
		if video < 0.65*(capacity-speechRate) || late > 1500*time.Millisecond {
			t.Fail()
		}
	}
}

func TestALongerRouteOrAStallDoesNotHoldVideoBack(t *testing.T) {
	for name, change := range map[string]func(*uplinkModel){
		"a route that is 80 ms longer":  func(m *uplinkModel) { m.extra = 80 * time.Millisecond },
		"a route that is 300 ms longer": func(m *uplinkModel) { m.extra = 300 * time.Millisecond },
		"a sleep of the sender's clock": func(m *uplinkModel) { m.queue.minDelay -= 20 * time.Second },
		"a stall":                       func(m *uplinkModel) { m.free = m.now.Add(400 * time.Millisecond) },
		"an outage":                     func(m *uplinkModel) { m.loss = 1; m.after(2*time.Second, func() { m.loss = 0 }) },
	} {
		m := newUplinkModel(1)
		m.run(5 * time.Second)
		change(m)
		m.run(2 * time.Second)
		if video, _ := m.run(6 * time.Second); video < 0.8*cameraRate {
			t.Errorf("after %s the video has %.0f bit/s", name, video)
		}
	}
}
