package fleet

import (
	"context"
	"errors"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// stop gives up a run that is bound to be invalid, unless it is to be played out. The other machines learn of that from this one's status.
func (p *part) stop(reason error) {
	if reason != nil && !p.PlayOut {
		p.stages.stopped.CompareAndSwap(nil, new(p.machine.Name+": "+reason.Error()))
	}
}

// awaitStop returns why some machine has stopped the run, or nil once ctx ends.
// The first machine asks all the others, and they ask only it.
func (s *stages) awaitStop(ctx context.Context, self *Machine) error {
	asked := s.plan.Machines[:1]
	if self == asked[0] {
		asked = s.plan.Machines[1:]
	}
	for clock.Sleep(ctx, time.Second) {
		for _, m := range asked {
			if answer, _ := s.ask(ctx, m); answer.Stopped != nil { // One that does not answer is asked again.
				s.stopped.CompareAndSwap(nil, answer.Stopped)
			}
		}
		if reason := s.stopped.Load(); reason != nil {
			return errors.New("the run was stopped by " + *reason)
		}
	}
	return nil
}
