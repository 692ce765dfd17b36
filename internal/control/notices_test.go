package control

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/presence"
)

func TestAChangeIsAcknowledgedOnlyOnceTheNodesThatNeedItHaveIt(t *testing.T) {
	for _, c := range []struct {
		op    room.Op
		deaf  ledger.Role
		waits bool
	}{
		{room.Kick, ledger.Relay, true},
		{room.Unmute, ledger.Relay, true},
		{room.Unmute, ledger.Mixer, true},
		{room.Kick, ledger.Mixer, false},
	} {
		f := newFront(t, Config{})
		id, _ := f.show(1)
		var healed atomic.Bool
		s := f.servers[0]
		s.sendSeats = func(_ context.Context, _ string, to room.Assignment, _ *ledger.Room) error {
			if strings.HasPrefix(to.Node, string(c.deaf)) && !healed.Load() {
				return errors.New("no route")
			}
			return nil
		}
		try := func(patience time.Duration) *api.Error {
			r := &Request{Room: id, Key: "key", Change: room.Change{Op: c.op, Speaker: 2, By: room.Host}}
			if refusal := s.queue.submit(t.Context(), r); refusal != nil {
				t.Fatal(refusal)
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			return s.notify(ctx, r)
		}
		for i := 0; c.waits && i < 2; i++ {
			refusal := try(3 * noticeInterval)
			if refusal == nil || refusal.Code != api.Unavailable || !strings.Contains(refusal.Reason, "has not heard") {
				t.Errorf("try %d of a %s that the %s has not heard of gets %v", i+1, c.op, c.deaf, refusal)
			}
		}
		healed.Store(c.waits)
		if refusal := try(time.Minute); refusal != nil {
			t.Errorf("a %s gets %v", c.op, refusal)
		}
	}
}

func TestEveryNodeOfARoomIsSentWhatChangesItsFeed(t *testing.T) {
	f := newFront(t, Config{})
	id, _ := f.show(2)
	s, sent := f.servers[0], make(chan string, 16)
	s.sendSeats = func(_ context.Context, _ string, to room.Assignment, _ *ledger.Room) error {
		sent <- to.Node
		return nil
	}
	s.queue.notify = s.notify
	expectSends := func(what any) {
		for got := map[string]bool{}; len(got) < 2; {
			select {
			case node := <-sent:
				got[node] = true
			case <-time.After(10 * time.Second):
				t.Fatalf("%v is sent only to %v", what, got)
			}
		}
	}
	for _, c := range []room.Change{{Op: room.Leave, Speaker: 2}, {Op: room.Kick, Speaker: 2}, {Op: room.Spotlight}} {
		must(f.operator.Change(t.Context(), id, c.Op, c.Speaker))
		expectSends(c)
	}
	timeout := room.Change{Op: room.Leave, Speaker: 3, Timeout: room.Disconnected}
	err := s.applyTimeouts(t.Context(), []presence.Expiry{
		{Room: must(ledger.ReadRoom(t.Context(), f.kv, id)).Room, Changes: []room.Change{timeout}},
	})
	if err != nil {
		t.Fatal(err)
	}
	expectSends(timeout)
}

// The relay that loses its assignment meanwhile may be cut off, and go on taking packets that the cutoff covers.
func TestARevocationThatARelayHasMissedIsAcknowledgedOnlyAfterItsCutoff(t *testing.T) {
	f := newFront(t, Config{})
	id, _ := f.show(1)
	s := f.servers[0]
	s.sendSeats = func(context.Context, string, room.Assignment, *ledger.Room) error { return nil }
	r := &Request{Room: id, Key: "key", Change: room.Change{Op: room.Kick, Speaker: 2, By: room.Host}}
	if refusal := s.queue.submit(t.Context(), r); refusal != nil {
		t.Fatal(refusal)
	}
	p, cutoff := &r.State.Placement, r.State.Seats.Revocations.Latest[0].Cutoff
	if !cutoff.Covers(p.SourceOf(p.Relay.Node, p.Relay.Run), cutoff.At) {
		t.Fatalf("the cutoff %+v does not cover the room's relay", cutoff)
	}
	p.Relay.Run++ // No heartbeat says how far the clock of this run has got.
	p.Sources = []room.Source{{ID: cutoff.Sources[0], Node: p.Relay.Node, Run: p.Relay.Run}}
	confirmed := notice{server: s, event: r.Event, state: r.State, progress: map[recipient]*progress{}}
	confirmed.progressOf(p.Relay).arrived, confirmed.progressOf(p.Standby).arrived = true, true
	if confirmed.beforeCutoff(time.Now()) {
		t.Error("a kick waits although its relays have confirmed it")
	}
	p.Relay = room.Assignment{}
	if refusal := s.notify(t.Context(), r); refusal != nil || s.clock.Now() < cutoff.At {
		t.Errorf("%v before its cutoff, the kick gets %v", cutoff.At.Sub(s.clock.Now()), refusal)
	}
}

// The clock of a relay that was not heard may be behind the one that dated the revocation.
func TestAnEstimatedCutoffIsOutwaitedByAnyErrorOfTheClocks(t *testing.T) {
	f := newFront(t, Config{})
	id, _ := f.show(1)
	s, r := f.servers[0], &Request{Room: id, Key: "key", Change: room.Change{Op: room.Kick, Speaker: 2, By: room.Host}}
	s.sendSeats = func(context.Context, string, room.Assignment, *ledger.Room) error { return nil }
	if refusal := s.queue.submit(t.Context(), r); refusal != nil {
		t.Fatal(refusal)
	}
	p, decided := &r.State.Placement, s.clock.Now()
	placeRevocations(&r.State.Seats, 0, p, room.Position{}, decided)
	p.Relay, p.Standby, p.Sources = room.Assignment{}, room.Assignment{}, nil
	if refusal := s.notify(t.Context(), r); refusal != nil || s.clock.Now().Sub(decided) < room.NoticeTime+room.MaxClockError {
		t.Errorf("%v after its decision, the kick gets %v", s.clock.Now().Sub(decided), refusal)
	}
}
