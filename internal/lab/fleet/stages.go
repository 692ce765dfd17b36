package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// A stage is how far a machine has got after the judged time. These steps take no fixed time, so they can't go by the clock.
type stage int32

const (
	loadEnded stage = iota + 1
	killed
	restarted
	readBack
)

const (
	stageLimit = 90 * time.Second // that a machine waits for the others at one stage
	pollEvery  = 250 * time.Millisecond
)

// A status is all that one machine can learn from another.
type status struct {
	Stage   stage
	Time    time.Time
	Stopped *string `json:",omitempty"` // by which machine the run was, and why
}

// stages serves this machine's status, and reads those of the others.
type stages struct {
	plan    *Plan
	reached atomic.Int32
	stopped atomic.Pointer[string]
	server  *http.Server
}

func (p *Plan) statusAddr(m *Machine) string {
	return netip.AddrPortFrom(m.Addr, uint16(p.Port)).String()
}

func serveStages(plan *Plan, m *Machine) (*stages, error) {
	listener, err := net.Listen("tcp", plan.statusAddr(m))
	if err != nil {
		return nil, fmt.Errorf("is an earlier run still going on this machine? %w", err)
	}
	s := &stages{plan: plan}
	s.server = &http.Server{ReadHeaderTimeout: stageLimit, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(status{stage(s.reached.Load()), time.Now(), s.stopped.Load()}) // A reader that has gone asks again.
	})}
	go func() { _ = s.server.Serve(listener) }() // It returns when it is closed.
	return s, nil
}

func (s *stages) close() { _ = s.server.Close() }

func (s *stages) ask(ctx context.Context, m *Machine) (answer status, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	text, err := fetch.Get(ctx, direct, "http://"+s.plan.statusAddr(m))
	if err == nil {
		err = json.Unmarshal(text, &answer)
	}
	return answer, err
}

// pass announces that this machine has reached a stage, and waits until every other one has, or has left the run.
func (s *stages) pass(ctx context.Context, reached stage, limit time.Duration) error {
	s.reached.Store(int32(reached))
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for _, m := range s.plan.Machines {
		for {
			answer, err := s.ask(ctx, m)
			if answer.Stage >= reached || errors.Is(err, syscall.ECONNREFUSED) {
				break
			}
			if !clock.Sleep(ctx, pollEvery) {
				return fmt.Errorf("%s had not got there within %v", m.Name, limit)
			}
		}
	}
	return nil
}

// clockError returns the most by which this machine's clock can differ from the first machine's, or zero if that does
// not answer. The other clock was read between our question and its answer, so the tightest of a few tries counts.
func (s *stages) clockError(ctx context.Context) (bound time.Duration) {
	for range 5 {
		asked := time.Now()
		if answer, err := s.ask(ctx, s.plan.Machines[0]); err == nil {
			if most := max(answer.Time.Sub(asked).Abs(), time.Since(answer.Time).Abs()); bound == 0 || most < bound {
				bound = most
			}
		}
	}
	return bound
}
