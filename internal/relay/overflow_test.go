package relay

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// These are the figures of a real loop with about 470 speakers. See journal/falling-behind.md.
const (
	modelBuffer            = 32 << 20
	audioPerMs, videoPerMs = 13, 22     // datagrams; the audio includes RTCP
	audioRoom, videoRoom   = 1100, 2300 // what each takes of the buffer
	datagramCost           = 5500 * time.Nanosecond
)

// A starvedLoop is a loop's reading side on a model of Linux's socket, in virtual time. It works as fast as its share of a core allows.
type starvedLoop struct {
	*loop
	cpu   float64
	stall time.Duration // of the next read
	flood int           // datagrams from strangers in each millisecond
	// burst draws for how long the host lets the loop run, and for how long it then takes the core. It is nil on a quiet host.
	burst   func() (runs, stolen time.Duration)
	burstAt time.Time

	filledTo       time.Time
	waiting        []queued
	taken, unfreed int // bytes of the buffer, and those of them that have been read
	lots           int

	drops                uint32
	audioLost, videoShed int
	allShedAt            float64 // the fill when all video was first shed
	sentAt               clock.Time
	longestSilence       time.Duration // between two steps that sent
}

type queued struct {
	at    time.Time
	bytes int
}

func withStarvedLoop(t *testing.T, test func(*testing.T, *starvedLoop)) {
	synctest.Test(t, func(t *testing.T) {
		m := &starvedLoop{filledTo: time.Now()}
		m.loop = &loop{core: newCell(t).relays[primary].core, clock: clock.New(), incoming: m, batch: new(rtc.Batch), sources: replySources{}}
		m.readUpTo, m.sentAt = m.clock.Now(), m.clock.Now()
		m.runFor(time.Second, 1)
		test(t, m)
	})
}

// arrive queues all that has been sent by now.
func (m *starvedLoop) arrive() {
	offer := func(bytes int) (refused int) {
		if m.taken+bytes > modelBuffer {
			m.drops++
			return 1
		}
		m.taken, m.waiting = m.taken+bytes, append(m.waiting, queued{m.filledTo, bytes})
		return 0
	}
	for ; m.filledTo.Before(time.Now()); m.filledTo = m.filledTo.Add(ms) {
		shed := videoPerMs * m.lots / rtc.Lots
		m.drops, m.videoShed = m.drops+uint32(shed), m.videoShed+shed
		for range videoPerMs - shed + m.flood {
			offer(videoRoom)
		}
		for range audioPerMs {
			m.audioLost += offer(audioRoom)
		}
	}
}

func (m *starvedLoop) Queue() rtc.Queue {
	m.arrive()
	return rtc.Queue{Fill: float64(m.taken) / modelBuffer, Drops: m.drops}
}

func (m *starvedLoop) DropVideo(_ *rtc.PayloadTypes, lots int, _ uint32) error {
	m.arrive()
	if m.lots = lots; lots == rtc.Lots && m.allShedAt == 0 {
		m.allShedAt = m.Queue().Fill
	}
	return nil
}

func (m *starvedLoop) Read(b *rtc.Batch) []rtc.Datagram {
	time.Sleep(m.stall)
	m.stall = 0
	m.arrive()
	batch := m.waiting[:min(readBatch, len(m.waiting))]
	m.waiting = m.waiting[len(batch):]
	for _, q := range batch {
		m.unfreed += q.bytes
	}
	if len(m.waiting) == 0 || m.unfreed >= modelBuffer/4 {
		m.taken, m.unfreed = m.taken-m.unfreed, 0
	}
	m.work(time.Duration(len(batch)) * datagramCost)
	b.Taken = time.Now()
	datagrams, garbage := make([]rtc.Datagram, len(batch)), []byte{0xff}
	for i, q := range batch {
		datagrams[i] = rtc.Datagram{Data: garbage, Waited: b.Taken.Sub(q.at)}
	}
	return datagrams
}

func (m *starvedLoop) work(cost time.Duration) {
	time.Sleep(time.Duration(float64(cost) / m.cpu))
	for m.burst != nil && !time.Now().Before(m.burstAt) {
		runs, stolen := m.burst()
		time.Sleep(stolen)
		m.burstAt = m.burstAt.Add(stolen + runs)
	}
}

// runFor takes steps as [loop.run] does. Sending takes a tenth of a core, and at most one tick of each room is due at a time.
func (m *starvedLoop) runFor(d time.Duration, cpu float64) {
	m.cpu = cpu
	for began, end := m.clock.Now(), m.clock.Now().Add(d); m.clock.Now() < end; {
		backlog := m.read(began)
		if now := m.clock.Now(); now.Sub(began) <= longPause {
			m.shed(now, backlog)
			m.work(min(now.Sub(m.sentAt), longTick) / 10)
			m.sentAt, m.longestSilence = now, max(m.longestSilence, now.Sub(m.sentAt))
		}
		time.Sleep(stepEvery - m.clock.Now().Sub(began))
		paused := began
		if began = m.clock.Now(); began.Sub(paused) > longPause {
			m.resume(paused)
		}
	}
}

// expectRecovery gives the loop its core back, and checks that it has counted every drop, and an overflow only if there was one.
func (m *starvedLoop) expectRecovery(t *testing.T) {
	t.Helper()
	if m.runFor(5*time.Second, 1); m.core.shedder.behind() || m.lots > 0 {
		t.Errorf("5 s after its CPU came back, the loop has a backlog of %v and drops %d lots", m.core.shedder.backlog, m.lots)
	}
	overflowed, filtered := int(m.core.counts[countOverflowed]), int(m.core.counts[countFiltered])
	if lost := m.audioLost > 0; overflowed < m.audioLost || overflowed > 0 != lost || m.core.shedder.overflows > 0 != lost {
		t.Errorf("%d datagrams of audio were lost, and the loop counted %d in %d overflows", m.audioLost, overflowed, m.core.shedder.overflows)
	}
	if overflowed+filtered != int(m.drops) {
		t.Errorf("the kernel dropped %d datagrams, and the loop counted %d", m.drops, overflowed+filtered)
	}
}

func TestAStarvedLoopLosesNoSpeech(t *testing.T) {
	for _, cpu := range []float64{0.5, 0.25, 0.15, 0.1, 0.08} {
		withStarvedLoop(t, func(t *testing.T, m *starvedLoop) {
			if m.runFor(30*time.Second, cpu); m.audioLost > 0 {
				t.Errorf("with %g of a core, %d datagrams of audio were lost", cpu, m.audioLost)
			}
			if m.allShedAt > 2*crowdedFill {
				t.Errorf("with %g of a core, video came until the socket was %.0f%% full", cpu, 100*m.allShedAt)
			}
			if cpu >= 0.25 && m.longestSilence > 3*maxLateness || cpu >= 0.5 && m.videoShed > 0 {
				t.Errorf("with %g of a core, it sent nothing for %v, and shed %d datagrams", cpu, m.longestSilence, m.videoShed)
			}
			m.expectRecovery(t)
		})
	}
}

func TestAStallThatTheSocketHoldsCostsNoVideo(t *testing.T) {
	for stall := 50 * ms; stall <= 450*ms; stall += 50 * ms {
		withStarvedLoop(t, func(t *testing.T, m *starvedLoop) {
			time.Sleep(stall)
			m.runFor(time.Second, 1)
			m.stall = stall
			if m.runFor(time.Second, 1); m.drops > 0 {
				t.Errorf("stalls of %v between and within steps cost %d datagrams", stall, m.drops)
			}
		})
	}
}

// steal has the host take a share of the core, in bursts of random lengths.
func (m *starvedLoop) steal(share float64, longest time.Duration) {
	random := rand.New(rand.NewPCG(1, 2))
	m.burstAt, m.burst = time.Now(), func() (runs, stolen time.Duration) {
		mean := float64(longest) / 2 * (1 - share) / share
		return time.Duration(random.ExpFloat64() * mean), time.Duration(random.Float64() * float64(longest))
	}
}

// Two long bursts in a row fill a third of a full loop's socket, and look like the start of an overload.
func TestAFullLoopShedsNoVideoOnAHostThatStealsAFifth(t *testing.T) {
	t.Parallel()
	bug := knownbug.Expect(t, "A full relay on a host that steals can drop a moment of video")
	withStarvedLoop(t, func(t *testing.T, m *starvedLoop) {
		const lasts = time.Minute
		m.steal(0.2, 200*ms)
		m.runFor(lasts, 1)
		m.burst = nil
		if m.expectRecovery(t); m.audioLost > 0 {
			t.Errorf("%d datagrams of audio were lost", m.audioLost)
		}
		bug.Measure("the percentage of video that was shed", 100*float64(m.videoShed)/float64(videoPerMs*lasts/ms), 0, 0.2)
	})
}

// Linux makes room only once a quarter of the buffer has been read. From then on, the room must go to audio.
func TestAnOverflowEndsSoonAfterAPause(t *testing.T) {
	const quarter = modelBuffer / 4 * (audioPerMs + videoPerMs) / (audioPerMs*audioRoom + videoPerMs*videoRoom) * datagramCost
	for _, cpu := range []float64{1, 0.25, 0.15} {
		withStarvedLoop(t, func(t *testing.T, m *starvedLoop) {
			paused := m.clock.Now()
			time.Sleep(2 * time.Second)
			m.arrive()
			inPause := m.audioLost
			m.cpu = cpu
			m.resume(paused)
			m.runFor(2*time.Second, cpu)
			if after := time.Duration(m.audioLost-inPause) * ms / audioPerMs; after > time.Duration(float64(quarter)/cpu)+stepEvery {
				t.Errorf("with %g of a core, %v of everyone's audio was lost after the pause", cpu, after)
			}
			m.expectRecovery(t)
		})
	}
}

func TestAFloodDoesNotKeepALoopFromSending(t *testing.T) {
	withStarvedLoop(t, func(t *testing.T, m *starvedLoop) {
		m.flood = 400
		m.runFor(3*time.Second, 1)
		m.flood = 0
		if m.expectRecovery(t); m.longestSilence > 4*maxLateness {
			t.Errorf("it sent nothing for %v", m.longestSilence)
		}
	})
}

func TestALoopWithATwentiethOfACoreLosesNoSpeech(t *testing.T) {
	bug := knownbug.Expect(t, "A relay that cannot even read its audio loses speech")
	withStarvedLoop(t, func(t *testing.T, m *starvedLoop) {
		const starved = 8 * time.Second
		m.runFor(starved, 0.05)
		m.expectRecovery(t)
		bug.Measure("the percentage of audio that was lost", 100*float64(m.audioLost)/float64(audioPerMs*starved/ms), 0, 20)
	})
}
