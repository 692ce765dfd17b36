package control_test

import (
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A sender makes one caller's requests in a room whose feed saves each message at once.
type sender struct {
	*World
	id     room.ID
	by     room.Speaker
	caller control.Caller
}

// senders are the callers who may send messages.
var senders = map[string]func(*World, room.ID) sender{
	"the host": func(w *World, id room.ID) sender { return sender{w, id, room.Host, control.Caller{}} },
	"the operator": func(w *World, id room.ID) sender {
		return sender{w, id, room.Host, control.Caller{Role: token.Operator, ID: 1}}
	},
	"a later host": func(w *World, id room.ID) sender {
		w.Ask(w.Changing(id, room.HandOver, 2))
		return sender{w, id, 2, control.Caller{}}
	},
}

func newSender(t *testing.T, config Config, name string) sender {
	w := NewWorld(t, config, 1, 1)
	id := w.Open(1, Pairs)[0]
	saved := feed.Head{Profile: feed.Standard, Messaged: api.RecoveredVersion}
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), saved.Encode())}})
	return senders[name](w, id)
}

func (s sender) request(op room.Op) *control.Request {
	r := s.Changing(s.id, op, 0)
	if r.Change.By, r.Caller = s.by, s.caller; op == room.SendMessage {
		r.Change.Message = "a rose"
	}
	return r
}

func (s sender) expect(want api.Code, r *control.Request) {
	s.Helper()
	if s.Ask(r); CodeOf(r) != want {
		s.Fatalf("%+v gets %v, want %q", r.Change, r.Refusal, want)
	}
}

// send sends some messages at once, and returns the code that the last one gets.
func (s sender) send(count int) api.Code {
	round := make([]*control.Request, count)
	for i := range round {
		round[i] = s.request(room.SendMessage)
	}
	s.Ask(round...)
	return CodeOf(round[count-1])
}

func (s sender) expectShowToRun() {
	s.Helper()
	layout := s.request(room.SetLayout)
	layout.Change.Layout = &room.LayoutChange{Kind: room.Grid}
	s.expect("", layout)
	s.expect("", s.request(room.Invite))
}

func TestAFloodOfMessagesIsRefusedAndTheShowRunsOn(t *testing.T) {
	t.Parallel()
	for name := range senders {
		for _, webhook := range []bool{false, true} { // Its receiver never answers.
			s := newSender(t, Config{Webhook: webhook}, name)
			for minute := 0; minute == 0 || webhook && minute < 30; minute++ {
				s.Now = s.Now.Add(61 * time.Second)
				sent := 0
				for sent < 1000 && s.send(room.MaxUnsavedMessages) == "" {
					sent += room.MaxUnsavedMessages
				}
				s.expect(api.RateLimited, s.request(room.SendMessage))
				if minute == 0 && sent < 300 {
					t.Errorf("%s may send only %d messages in a minute", name, sent)
				}
				s.expectShowToRun()
			}
		}
	}
}

func TestARoomTakesFiveMessagesASecondForEightHours(t *testing.T) {
	t.Parallel()
	s := newSender(t, Config{}, "the operator")
	first := s.request(room.SendMessage)
	oldest, recent := *first, control.Request{}
	s.expect("", first)
	const step = 6 * time.Second
	round := make([]*control.Request, 5*step/time.Second)
	length := 8 * time.Hour
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		length = 2 * time.Hour // The detector makes it ten times slower. This too is past a caller's quota, and through eight generations.
	}
	for range length / step {
		for i := range round {
			round[i] = s.request(room.SendMessage)
		}
		recent, s.Now = *round[0], s.Now.Add(step)
		if s.Ask(round...); CodeOf(round[len(round)-1]) != "" {
			t.Fatalf("after %v, a message gets %v", s.Now, round[len(round)-1].Refusal)
		}
	}
	s.expectShowToRun()
	s.expect(api.KeyReused, &oldest)
	reused := s.request(room.Invite)
	reused.Key = recent.Key
	s.expect(api.KeyReused, reused)
	if s.expect("", &recent); recent.Event != round[0].Event {
		t.Errorf("a message was answered %+v, and its copy %+v", round[0].Event, recent.Event)
	}
	entries, size := s.Do(ledger.Txn{Then: []ledger.Op{ledger.GetPrefix("answers/")}}).Ops[0].Entries, 0
	for _, e := range entries {
		size += len(e.Key) + len(e.Value)
	}
	if len(entries) > 12_400 || size > 4<<20 {
		t.Errorf("the room's answers are %d keys, of %d bytes", len(entries), size)
	}
}
