package control

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/presence"
)

// showInLog opens a room that a log of mixer-0 has claimed. Only the questions that go by way of one node reach that mixer.
func (f *front) showInLog(way string) (_ room.ID, isOpen func() bool, confirmed <-chan commitlog.Question) {
	ctx, s, questions := f.Context(), f.servers[0], make(chan commitlog.Question, 64)
	id, _ := f.show(1)
	mixer, _ := s.mirror.Node("mixer-0")
	log := must(ledger.OpenLog(ctx, f.kv, ledger.LogID{Writer: 1, Term: 1}, ledger.Holder{Node: mixer.Name, Run: mixer.Run}))
	head := must(ledger.Heads(ctx, f.kv, []room.ID{id}))[0]
	must(ledger.ClaimInLog(ctx, f.kv, &log, []ledger.LogClaim{{Room: id, From: head.Rev, Head: head.Head, Slot: 1}}))
	s.sendSeats = func(context.Context, string, room.Assignment, *ledger.Room) error { return nil }
	s.askMixer = func(_ context.Context, via, to string, q commitlog.Question) error {
		if via != way || to != mixer.Name {
			return errors.New("no route")
		}
		questions <- q
		return nil
	}
	return id, func() bool { return must(ledger.ReadLogs(ctx, f.kv)).Logs.Of(log.ID).IsOpen() }, questions
}

func TestAKickIsAcknowledgedOnceItsMixerHasConfirmedOrItsLogIsClosed(t *testing.T) {
	for way, reached := range map[string]bool{"mixer-0": true, "relay-0": true, "nowhere": false} {
		f := newFront(t, Config{})
		id, isOpen, confirmed := f.showInLog(way)
		s, r := f.servers[0], &Request{Room: id, Key: "key", Change: room.Change{Op: room.Kick, Speaker: 2, By: room.Host}}
		if refusal := s.queue.submit(t.Context(), r); refusal != nil {
			t.Fatal(refusal)
		}
		if !reached {
			ctx, cancel := context.WithTimeout(t.Context(), noticeInterval)
			if refusal := s.awaitMixer(ctx, &r.State); refusal == nil || !strings.Contains(refusal.Reason, "has not confirmed") {
				t.Errorf("a kick that runs out of time gets %v", refusal)
			}
			cancel()
		}
		if refusal := s.notify(t.Context(), r); refusal != nil || isOpen() != reached || (len(confirmed) > 0) != reached {
			t.Fatalf("by way of %s, the kick gets %v after %d confirmations; the log is open: %v", way, refusal, len(confirmed), isOpen())
		}
		if reached && (<-confirmed).SeatsRev != r.State.SeatsRev {
			t.Errorf("by way of %s, the mixer has confirmed other seats", way)
		}
	}
}

func TestAMixerIsAskedToConfirmASeatThatATimeoutHasVacated(t *testing.T) {
	f := newFront(t, Config{})
	id, _, confirmed := f.showInLog("mixer-0")
	s, timeout := f.servers[0], room.Change{Op: room.Leave, Speaker: 2, Timeout: room.Disconnected}
	s.queue.notify = s.notify
	expired := presence.Expiry{Room: must(ledger.ReadRoom(t.Context(), f.kv, id)).Room, Changes: []room.Change{timeout}}
	if err := s.applyTimeouts(t.Context(), []presence.Expiry{expired}); err != nil {
		t.Fatal(err)
	}
	select {
	case q := <-confirmed:
		if want := must(ledger.ReadRoom(t.Context(), f.kv, id)).SeatsRev; q.SeatsRev != want {
			t.Errorf("the question is about revision %d, want %d", q.SeatsRev, want)
		}
	case <-time.After(10 * time.Second):
		t.Error("the mixer is not asked")
	}
}
