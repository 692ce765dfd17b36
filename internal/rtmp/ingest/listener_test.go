package ingest

import (
	"context"
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/problem"
	"kiteline.dev/kiteline/internal/wire/token"
)

func TestAnEncoderHearsOnceOfItsOwnProblemsAndOfItsOwnLeave(t *testing.T) {
	s := newSession(t.Context(), nil, nil, token.StreamKey{Speaker: 2})
	s.joined = 5
	l := newListener(s)
	presence := api.Signal{
		Presence: &api.Presence{Problems: []problem.Problem{{Speaker: 1, Message: "late"}, {Speaker: 2, Message: "B-frames"}}},
	}
	for _, signal := range []api.Signal{
		{Seats: &room.Seats{Version: 3}}, // from a node that is behind
		{Event: &room.Event{Version: 4, Op: room.Leave, Speaker: 2}},
		{Event: &room.Event{Version: 6, Op: room.Kick, Speaker: 3}},
		presence, presence,
	} {
		l.Told(signal, epoch)
	}
	if len(l.warnings) != 1 || <-l.warnings != "B-frames" || s.seated.Err() != nil {
		t.Errorf("it has %d more warnings, and has ended with %v", len(l.warnings), context.Cause(s.seated))
	}
	l.Told(api.Signal{Event: &room.Event{Version: 7, Op: room.Leave, Speaker: 2}}, epoch)
	if err := context.Cause(s.seated); !errors.Is(err, errUnseated) {
		t.Errorf("after its leave: %v", err)
	}
}

func TestAnEncoderCountsAsReplacedWhenAnotherClientGivesItsSeatUp(t *testing.T) {
	s := newSession(t.Context(), nil, nil, token.StreamKey{Speaker: 2})
	newListener(s).Told(api.Signal{Event: &room.Event{Version: 7, Op: room.Leave, Speaker: 2, By: 2}}, epoch)
	if err := context.Cause(s.seated); !errors.Is(err, errReplaced) {
		t.Errorf("it has ended with %v", err)
	}
}
