package control_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

const smallestDisk = 256 << 20

// A meteredLedger counts the bytes of the transactions that write.
type meteredLedger struct {
	ledger.KV
	bytes int
}

func (m *meteredLedger) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) {
	if writes(t) {
		m.bytes += t.Size()
	}
	return m.KV.Do(ctx, t)
}

func writes(t ledger.Txn) bool {
	return slices.ContainsFunc(t.Then, func(op ledger.Op) bool { return op.Value != nil || op.Txn != nil && writes(*op.Txn) })
}

func setLedgerDisk(w *World, free int64) {
	report := &w.Node("control-0").Report
	report.DiskSize, report.DiskFree = smallestDisk, free
	w.Pass(time.Second)
}

// The message is small, and the record that it rewrites is large.
func TestTheBudgetCountsWhatAChangeWritesAndLetsAKickThrough(t *testing.T) {
	const seconds = 10
	w := NewWorld(t, Config{}, 1, 1)
	ids, kv := w.Open(20, Pairs), &meteredLedger{KV: w.KV}
	setLedgerDisk(w, smallestDisk/2)
	message := func(id room.ID, size int) *control.Request {
		r := w.Changing(id, room.SendMessage, 0)
		r.Change.Message = strings.Repeat("x", size)
		return r
	}
	var waiting []*control.Request
	answers := map[api.Code]int{}
	for step := range seconds * time.Second / PlanInterval {
		for _, id := range ids {
			if slices.ContainsFunc(waiting, func(r *control.Request) bool { return r.Room == id }) {
				continue
			} else if step < 30 {
				waiting = append(waiting, message(id, room.MaxMessage))
			} else {
				waiting = append(waiting, w.Changing(id, room.Spotlight, 0))
			}
		}
		if err := w.Batcher.Decide(t.Context(), kv, w.Clock, waiting); err != nil {
			t.Fatal(err)
		}
		waiting = slices.DeleteFunc(waiting, func(r *control.Request) bool {
			if r.Answered {
				answers[CodeOf(r)]++
			}
			return r.Answered
		})
		w.Pass(PlanInterval)
	}
	if most := 3 << 20; kv.bytes > most || kv.bytes < most/2 || answers[api.RateLimited] == 0 {
		t.Errorf("%d bytes were written in %d s, with the answers %v", kv.bytes, seconds, answers)
	}
	kick := w.Changing(ids[0], room.Kick, 2)
	w.HearRelays()
	if err := w.Batcher.Decide(t.Context(), kv, w.Clock, []*control.Request{kick}); err != nil || !kick.Answered || kick.Refusal != nil {
		t.Errorf("in its first round, a kick gets %v and %v", err, kick.Refusal)
	}
}

func TestWhileTheDisksAreTightOnlyARoomThatKeepsMoreThanItsShareIsRefused(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	ids := w.Open(10, Pairs)
	setLedgerDisk(w, smallestDisk/2)
	ask := func(id room.ID, op room.Op, who room.Speaker) *control.Request {
		r := w.Changing(id, op, who)
		if op == room.SetMetadata {
			r.Change.Metadata = strings.Repeat("<", room.MaxRoomMetadata)
		}
		w.Pass(200 * time.Millisecond)
		w.Ask(r)
		return r
	}
	for range 50 {
		if r := ask(ids[0], room.SetMetadata, 0); r.Refusal != nil {
			t.Fatalf("with space to spare, a change gets %v", r.Refusal)
		}
	}
	setLedgerDisk(w, smallestDisk/8)
	refused := ask(ids[0], room.Invite, 0)
	if CodeOf(refused) != api.RateLimited {
		t.Errorf("the room that keeps most gets %v", refused.Refusal)
	}
	for _, r := range []*control.Request{ask(ids[1], room.Invite, 0), ask(ids[0], room.Mute, 2), ask(ids[0], room.Kick, 2)} {
		if r.Refusal != nil {
			t.Errorf("%s in %s gets %v", r.Change.Op, r.Room, r.Refusal)
		}
	}
	setLedgerDisk(w, smallestDisk/2)
	again := &control.Request{Room: refused.Room, Key: refused.Key, Change: refused.Change}
	if w.Ask(again); again.Refusal != nil {
		t.Errorf("once there is space again, the same key gets %v", again.Refusal)
	}
}

func TestTimedMessagesLeaveARoomSomeOfItsShareOfTightDisks(t *testing.T) {
	s := newSender(t, Config{}, "the host")
	s.Open(29, Pairs)
	setLedgerDisk(s.World, smallestDisk/8)
	for sent := 0; ; sent++ {
		r := s.request(room.SendMessage)
		s.Pass(200 * time.Millisecond)
		if s.Ask(r); CodeOf(r) == api.RateLimited {
			break
		} else if sent > 2000 {
			t.Fatalf("no message is refused, and the last gets %v", r.Refusal)
		}
	}
	s.expect("", s.request(room.Invite))
}
