package browsers

import (
	"fmt"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"kiteline.dev/kiteline/internal/lab/proc"
)

// A run is invalid if the machine misses one of these limits, because its figures then describe the machine.
const (
	maxBusyPercent  = 90
	maxStealPercent = 10
	maxLatePercent  = 1  // of the links' datagrams
	minAudioPercent = 99 // of the time, for which each microphone must give audio
	minVideoPercent = 95 // of its frames, which each camera must give
)

// A reading is the state of the machine and the links at one time.
type reading struct {
	at          float64
	idle, steal float64   // seconds, summed over the cores that we may use
	up, down    []traffic // by speaker
}

func (t *talk) read() reading {
	r := reading{at: float64(time.Now().UnixMicro()) / 1000}
	cores, _ := proc.Cores() // A system that cannot name its cores has no /proc either.
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat()
		for _, core := range cores {
			times := stat.CPU[int64(core)]
			r.idle, r.steal = r.idle+times.Idle+times.Iowait, r.steal+times.Steal
		}
	}
	for _, p := range t.people {
		r.up, r.down = append(r.up, p.gateway.up.carried()), append(r.down, p.gateway.down.carried())
	}
	return r
}

// Machine says how well the machine kept up.
type Machine struct {
	Cores             int    `json:"cores"`
	BusyPercent       Figure `json:"busy_percent"`
	StealPercent      Figure `json:"steal_percent"`
	WorstStealPercent Figure `json:"worst_second_steal_percent"`
	LatePercent       Figure `json:"late_datagrams_percent"`
}

// judgeMachine returns the machine's figures, and each reason why it was too slow.
func (t *talk) judgeMachine() (m Machine, reasons []string) {
	m.Cores = runtime.NumCPU()
	percent := func(seconds float64, from, to reading) Figure {
		return Figure(100 * seconds / float64(m.Cores) / ((to.at - from.at) / 1000))
	}
	first, last := t.readings[0], t.readings[len(t.readings)-1]
	m.BusyPercent, m.StealPercent = 100-percent(last.idle-first.idle, first, last), percent(last.steal-first.steal, first, last)
	for i, r := range t.readings[1:] {
		m.WorstStealPercent = max(m.WorstStealPercent, percent(r.steal-t.readings[i].steal, t.readings[i], r))
	}
	late, delivered := 0, 0
	for i := range t.people {
		late += last.up[i].late - first.up[i].late + last.down[i].late - first.down[i].late
		delivered += last.up[i].delivered - first.up[i].delivered + last.down[i].delivered - first.down[i].delivered
	}
	m.LatePercent = Figure(100 * float64(late) / float64(delivered))

	check := func(failed bool, format string, args ...any) {
		if failed {
			reasons = append(reasons, fmt.Sprintf(format, args...))
		}
	}
	check(m.BusyPercent > maxBusyPercent, "the cores were %.0f%% busy", m.BusyPercent)
	check(m.StealPercent > maxStealPercent, "the host stole %.0f%% of the cores", m.StealPercent)
	check(m.LatePercent > maxLatePercent, "the links delivered %.1f%% of their datagrams over %v late", m.LatePercent, lateAfter)
	w := window{first.at, last.at}
	for i, p := range t.people {
		audio := 100 * p.record.Audio[i].coverage(w)
		video := 100 * float64(len(framesIn(p.record.Video[i], w))) / (float64(t.Camera.FPS) * w.ms() / 1000)
		limited := stats(p.record.Stats).of("outbound-rtp", "video", w).grown("cpuLimited")
		check(audio < minAudioPercent, "speaker %d's microphone gave only %.1f%% of its audio", i, audio)
		check(video < minVideoPercent, "speaker %d's camera gave only %.0f%% of its frames", i, video)
		check(limited > 0, "speaker %d's encoder lowered its quality for lack of CPU", i)
	}
	return m, reasons
}
