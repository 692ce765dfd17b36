package sim

import "time"

// timeSlice is the longest that a server works before it looks at its host's speed again.
const timeSlice = 20 * time.Millisecond

// A server is a CPU or a disk: it does one job at a time, in order of arrival, at its host's speed.
//
// Its queue has no bound and nothing is ever taken out of it, so a request costs its full time even
// if its sender has given up or has sent it again. That is what lets an overload feed itself.
type server struct {
	owner *process
	queue []job
}

type job struct {
	cost time.Duration // The time that it still needs at full speed.
	done func()
}

// submit calls done once the job has been served. In a world where work is free, that is at once.
func (s *server) submit(cost time.Duration, done func()) {
	if !s.owner.world.workTakesTime {
		done()
		return
	}
	if s.queue = append(s.queue, job{cost, done}); len(s.queue) == 1 {
		s.serve()
	}
}

// charge makes later jobs wait for work whose result has been used already.
func (s *server) charge(cost time.Duration) { s.submit(cost, func() {}) }

func (s *server) serve() {
	speed := s.owner.host.speed()
	work := min(s.queue[0].cost, time.Duration(float64(timeSlice)*speed))
	s.owner.after(time.Duration(float64(work)/speed), func() {
		head := &s.queue[0]
		if head.cost -= work; head.cost == 0 {
			head.done()
			s.queue = s.queue[1:]
		}
		if len(s.queue) > 0 {
			s.serve()
		}
	})
}

// compute blocks until the task's process has spent this much CPU time on it.
func (t *task) compute(cost time.Duration) {
	if t.world.workTakesTime {
		t.await(time.Hour, func(done func()) { t.cpu.submit(cost, done) })
	}
}
