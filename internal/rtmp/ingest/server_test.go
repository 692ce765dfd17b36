package ingest

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/wire/token"
)

func TestNoKeyCanFillAnEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{Config: Config{MaxEncoders: 2}}
		var sessions []*session
		connect := func(who room.Speaker, want error) {
			t.Helper()
			added := newSession(t.Context(), s, nil, token.StreamKey{Speaker: who})
			if err := s.enter(added); !errors.Is(err, want) {
				t.Errorf("speaker %d: %v, want %v", who, err, want)
			} else if err == nil {
				sessions = append(sessions, added)
			}
		}
		for range startBurst {
			connect(1, nil)
		}
		connect(1, errTooOften)
		connect(2, nil)
		connect(3, errFull)
		time.Sleep(startInterval)
		connect(1, errCrowded)
		s.exit(sessions[0])
		sessions = sessions[1:]
		connect(1, nil)

		s.complain(sessions[0], errTooFast)
		for _, each := range sessions {
			s.exit(each)
		}
		if time.Sleep(complaintLife - 1); len(s.Problems()) != 1 {
			t.Error("the complaint is gone too soon")
		}
		if time.Sleep(time.Nanosecond); len(s.Problems())+len(s.seats)+s.sessions > 0 {
			t.Errorf("an idle edge remembers %v", s.seats)
		}
	})
}

// It would connect again, and so take the seat from a later one.
func TestNoFurtherConnectionMakesAnEdgeHangUpOnAReplacedEncoder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Server{Config: Config{MaxEncoders: 16}}
		replaced := newSession(t.Context(), s, nil, token.StreamKey{})
		if err := s.enter(replaced); err != nil {
			t.Fatal(err)
		}
		for range 2 * perSeat {
			time.Sleep(startInterval)
			_ = s.enter(newSession(t.Context(), s, nil, token.StreamKey{}))
		}
		if err := context.Cause(replaced.connected); err != nil {
			t.Errorf("it is told that %v", err)
		}
	})
}

func TestSilentStrangersAreBoundedAndDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, strangers, dropped := new(Server), connlimit.NewPool(2), make(chan bool, 5)
		for range cap(dropped) {
			ours, theirs := net.Pipe()
			go s.serve(t.Context(), ours, strangers)
			go func() { _, _ = io.Copy(io.Discard, theirs); dropped <- true }()
			synctest.Wait()
		}
		evicted := len(dropped)
		if time.Sleep(rtmp.Timeout + 1); evicted != 3 || len(dropped) != 5 || strangers.Len() > 0 {
			t.Errorf("of 5 strangers, %d were evicted, and %d dropped in all", evicted, len(dropped))
		}
	})
}

func TestAPanicInAReaderEndsOnlyItsSession(t *testing.T) {
	s := newSession(t.Context(), new(Server), nil, token.StreamKey{})
	if s.read(nil); !errors.Is(context.Cause(s.connected), errFault) {
		t.Errorf("it ends with %v", context.Cause(s.connected))
	}
}
