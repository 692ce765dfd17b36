package control_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/control"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

type kvFunc func(context.Context, ledger.Txn) (ledger.Result, error)

func (f kvFunc) Do(ctx context.Context, t ledger.Txn) (ledger.Result, error) { return f(ctx, t) }

// longestName takes the most bytes, since JSON spells each of its characters in six.
var longestName = strings.Repeat("<", 40)

// crowdAsks has n viewers ask for a seat, each from an address of their own, at a pace that the budgets allow.
func crowdAsks(w *World, id room.ID, n int) {
	var asks []*control.Request
	for i := range n {
		origin := room.Origin{Viewer: uint64(w.Now) + uint64(i), At: w.Now}
		asks = append(asks, &control.Request{
			Room: id, Key: "ask", Caller: control.Caller{Role: token.Audience, ID: origin.Viewer},
			Change: room.Change{Op: room.Ask, Name: longestName, Origin: origin},
		})
		if len(asks) == 200 || i == n-1 {
			w.Ask(asks...)
			asks, w.Now = nil, w.Now.Add(3*time.Minute)
		}
	}
}

func keysUnder(w *World, prefix string) int {
	return len(w.Do(ledger.Txn{Then: []ledger.Op{ledger.GetPrefix(prefix)}}).Ops[0].Entries)
}

func TestACopyOfARequestChangesNothingHoweverLateItComes(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	unmute := w.Changing(id, room.Unmute, 2)
	held := *unmute
	w.Ask(unmute)
	w.Now = w.Now.Add(24 * time.Hour)
	crowdAsks(w, id, 3*ledger.AnswersKept)
	for range ledger.AnswersKept - 1 {
		w.Now = w.Now.Add(time.Second)
		w.Ask(w.Changing(id, room.Mute, 2))
	}
	w.Ask(&held)
	if r, _ := w.Mirror.Room(id); r.Seats.Seat[1].Live() || held.Event != unmute.Event {
		t.Errorf("the unmute was %+v, its copy was %+v, and the seat is %+v", unmute.Event, held.Event, r.Seats.Seat[1])
	}
}

func TestACopyOfARequestChangesNothingAfterAnyNumberOfOthers(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	unmute := w.Changing(id, room.Unmute, 2)
	held := *unmute
	w.Ask(unmute)
	for range 2 * ledger.AnswersKept {
		w.Now = w.Now.Add(time.Second)
		w.Ask(w.Changing(id, room.Mute, 2))
	}
	if w.Ask(&held); held.Event != unmute.Event {
		t.Errorf("the unmute was %+v, and its copy %+v", unmute.Event, held.Event)
	}
}

// by turns a request of the host's into a guest's.
func by(who room.Speaker, r *control.Request) *control.Request {
	r.Change.By, r.Caller.Role = who, token.Guest
	return r
}

func TestAViewersRequestWhoseAnswerWasForgottenDoesNotHappenAgain(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	asking := func(key string) *control.Request {
		ask := room.Change{Op: room.Ask, Origin: room.Origin{Viewer: 7, At: w.Now}}
		return &control.Request{Room: id, Key: key, Caller: control.Caller{Role: token.Audience, ID: 7}, Change: ask}
	}
	ask := asking("old")
	w.Ask(ask)
	early := by(ask.Event.Speaker, w.Changing(id, room.Join, ask.Event.Speaker))
	held := *early
	w.Ask(early, w.Changing(id, room.Accept, ask.Event.Speaker))
	crowdAsks(w, id, 3*ledger.AnswersKept)
	w.Now = w.Now.Add(time.Hour)

	before, _ := w.Mirror.Room(id)
	again := asking("old")
	w.Ask(again, &held)
	after, _ := w.Mirror.Room(id)
	if CodeOf(again) != api.KeyReused || CodeOf(&held) != api.KeyReused || after.Seats.Version != before.Seats.Version {
		t.Errorf("the copy of the ask gets %v, and that of the refused join %v", again.Refusal, held.Refusal)
	}
	fresh, join := asking("new"), by(ask.Event.Speaker, w.Changing(id, room.Join, ask.Event.Speaker))
	if w.Ask(fresh, join); fresh.Refusal != nil || join.Refusal != nil {
		t.Errorf("under new keys, the ask gets %v and the join %v", fresh.Refusal, join.Refusal)
	}
}

// keysInFirstShard returns keys of a caller that would meet in a filter of 512 shards.
func keysInFirstShard(caller string, n int) (keys []string) {
	for i := 0; len(keys) < n; i++ {
		if key := fmt.Sprint(i); xxhash.Sum64String(fmt.Sprintf("%s.%x", caller, xxhash.Sum64String(key)))>>48%512 == 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestAskersCannotGetAGuestsNewKeyRefused(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	crowdAsks(w, id, 2*ledger.AnswersKept)
	for range 400 {
		crowdAsks(w, id, 1)
		r, _ := w.Mirror.Room(id)
		asker := r.Seats.Asking[len(r.Seats.Asking)-1].Speaker
		for _, key := range keysInFirstShard(fmt.Sprintf("%d.0", asker), 7) {
			join := by(asker, w.Changing(id, room.Join, asker))
			join.Key = key
			w.Ask(join)
		}
	}
	for _, key := range keysInFirstShard("2.0", 10) {
		mute := by(2, w.Changing(id, room.Mute, 2))
		mute.Key = key
		if w.Ask(mute); mute.Refusal != nil {
			t.Errorf("the guest's mute gets %v", mute.Refusal)
		}
	}
	prefix := "answers/" + string(id) + "/filter/"
	if all, crowd := keysUnder(w, prefix), keysUnder(w, prefix+"0:"); all-crowd > room.MaxAsking || crowd > 4096 {
		t.Errorf("the traces have %d keys, of which %d are the crowd's", all, crowd)
	}
}

func TestACallerWhoHasFilledTheirQuotaIsRefusedAloneAndNeverARevocation(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, api.NewRoom{Engine: room.Synthetic, Speakers: 4})[0]
	fill := func(request func() *control.Request, perMinute, most int) {
		for made := 0; ; made += perMinute {
			round := make([]*control.Request, perMinute)
			for i := range round {
				round[i] = request()
			}
			w.Now = w.Now.Add(2 * time.Minute)
			if w.Ask(round...); CodeOf(round[perMinute-1]) == api.Full {
				return
			} else if made > most {
				t.Fatalf("the room has taken %d changes of one caller", made)
			}
		}
	}
	expect := func(want api.Code, requests ...*control.Request) {
		t.Helper()
		for _, r := range requests {
			if w.Ask(r); CodeOf(r) != want {
				t.Errorf("%+v gets %v, want %q", r.Change, r.Refusal, want)
			}
		}
	}
	fill(func() *control.Request { return by(2, w.Changing(id, room.MicOn, 2)) }, 64, 2*ledger.AnswersKept)
	expect("", by(3, w.Changing(id, room.MicOff, 3)), by(2, w.Changing(id, room.Mute, 2)), by(2, w.Changing(id, room.Leave, 2)))
	expect(api.Full, by(2, w.Changing(id, room.Join, 2)))

	fill(func() *control.Request { return w.Changing(id, room.Spotlight, 99) }, 100, 8*ledger.AnswersKept)
	operators := w.Changing(id, room.Invite, 0)
	operators.Caller = control.Caller{Role: token.Operator, ID: 1}
	expect("", operators, by(3, w.Changing(id, room.MicOn, 3)), w.Changing(id, room.Mute, 3), w.Changing(id, room.Kick, 4))
	expect(api.RateLimited, w.Changing(id, room.Mute, 3))
	expect("", w.Changing(id, room.End, 0))

	if err := ledger.TrimAnswers(t.Context(), w.KV, id); err != nil || keysUnder(w, "answers/") > ledger.AnswersKept {
		t.Errorf("%d keys are left for the move to the catalog (%v)", keysUnder(w, "answers/"), err)
	}
}

func TestARoomsAnswersAreBoundedAndLeaveWithIt(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	crowdAsks(w, id, 5*ledger.AnswersKept-500)
	shards := keysUnder(w, "answers/"+string(id)+"/filter/0:")
	if n := keysUnder(w, "answers/") - shards; n > 3*ledger.AnswersKept || shards > 4096 { // two generations, and the accounts of one
		t.Errorf("the room has %d keys, and %d for the crowd's traces", n, shards)
	}
	w.Do(ledger.Retire(id))
	feeds, err := ledger.Feeds(t.Context(), w.KV)
	if err == nil {
		err = ledger.MoveToCatalog(t.Context(), w.KV, feeds, ledger.Catalog{}, feed.Ref{}, feed.PackID{})
	}
	if n := keysUnder(w, "answers/"); err != nil || n > 0 {
		t.Errorf("after its move to the catalog, the room has %d keys (%v)", n, err)
	}
}

func TestARefusalWritesAFewHundredBytesWhateverItsRoomRemembers(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	crowdAsks(w, id, 1000)
	join, written := w.Changing(id, room.Join, 4_000_000_000), 0
	join.Change.Name = strings.Repeat(longestName, 100)
	kv := kvFunc(func(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
		if txn.Writes() {
			written += txn.Size()
		}
		return w.KV.Do(ctx, txn)
	})
	err := w.Batcher.Decide(t.Context(), kv, w.Clock, []*control.Request{join})
	if err != nil || CodeOf(join) != api.BadRequest || written > 1000 {
		t.Errorf("the join got %v (%v), and wrote %d bytes", join.Refusal, err, written)
	}
}

func TestARoundOfTheLargestRoomsFitsInATransaction(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 1, 1)
	var round []*control.Request
	for _, id := range w.Open(ledger.RoomsPerTxn, Pairs) {
		w.Do(ledger.Txn{Then: []ledger.Op{ledger.PutJSON(ledger.SeatsKey(id), largestSeats())}})
		round = append(round, w.Changing(id, room.Kick, 2))
	}
	kv := kvFunc(func(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
		if txn.Size() > ledger.MaxBytes {
			t.Errorf("a transaction has %d bytes", txn.Size())
		}
		return w.KV.Do(ctx, txn)
	})
	w.HearRelays()
	if err := w.Batcher.Decide(t.Context(), kv, w.Clock, round); err != nil || !round[0].Answered || round[0].Refusal != nil {
		t.Errorf("the first kick is %+v (%v)", round[0], err)
	}
}

// largestSeats has the longest names in all seats, asks and events.
func largestSeats() (s room.Seats) {
	apply := func(c room.Change) { s, _, _ = s.Apply(c) }
	for who := room.Host; who <= room.MaxSeats; who++ {
		apply(room.Change{Op: room.Invite, By: room.Host})
		apply(room.Change{Op: room.Join, Speaker: who, By: who, Name: longestName})
	}
	for range room.Remembered {
		s.Asking = nil
		apply(room.Change{Op: room.Ask, Name: strings.Repeat("😀", 40)})
	}
	for len(s.Asking) < room.MaxAsking {
		s.Asking = append(s.Asking, room.Asker{Speaker: 1000, Name: longestName})
	}
	return s
}

func TestARoundMayBeSharedAmongRoomsInAnyWay(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 1, 1)
	ids := w.Open(ledger.RoomsPerTxn, Pairs)
	for _, rooms := range []int{1, 50, 90, ledger.RoomsPerTxn} {
		var round []*control.Request
		for i := range ledger.RoomsPerTxn {
			r := w.Changing(ids[max(0, rooms-1-i)], room.Invite, 0)
			r.Caller.ID = uint64(i)
			round = append(round, r)
		}
		rev := w.Do(ledger.Txn{}).Rev
		if w.Ask(round...); w.Do(ledger.Txn{}).Rev != rev+1 {
			t.Errorf("the requests of %d rooms took more than one write", rooms)
		}
		w.Now = w.Now.Add(2 * room.AnswerLife)
	}
}

func TestOnlyTheRoomAtFaultFailsInARoundThatTheLedgerRefuses(t *testing.T) {
	w := NewWorld(t, Config{Off: true}, 1, 1)
	ids := w.Open(9, Pairs)
	unreadable, unwritable := ids[2], ids[7]
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put("answers/"+string(unreadable), []byte("not JSON"))}})
	// It grows when it is written again.
	huge := fmt.Appendf(nil, `{"seats":[{"speaker":1,"name":%q}]}`, strings.Repeat("<", ledger.MaxBytes/5))
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.SeatsKey(unwritable), huge)}})
	var round []*control.Request
	for _, id := range ids {
		round = append(round, w.Changing(id, room.Invite, 0))
	}
	w.Ask(round...)
	for _, r := range round {
		if atFault := r.Room == unreadable || r.Room == unwritable; atFault && CodeOf(r) != api.Unavailable || !atFault && r.Refusal != nil {
			t.Errorf("%s got %v", r.Room, r.Refusal)
		}
	}
}

func TestARequestThatWasAbandonedDuringTheReadIsNotWritten(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id, read := w.Open(1, Pairs)[0], false
	late, timely := w.Changing(id, room.Invite, 0), w.Changing(id, room.Mute, 2)
	late.Abandoned = func() bool { return read }
	before, _ := w.Mirror.Room(id)
	kv := kvFunc(func(ctx context.Context, txn ledger.Txn) (ledger.Result, error) {
		read = true
		return w.KV.Do(ctx, txn)
	})
	w.HearRelays()
	err := w.Batcher.Decide(t.Context(), kv, w.Clock, []*control.Request{late, timely})
	if err != nil || late.Answered || timely.Event.Version != before.Seats.Version+1 {
		t.Errorf("the late request is %+v, and the other %+v (%v)", late, timely, err)
	}
}

func TestTheAnswersOfFormat2AreStillGiven(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	join, kick, other := w.Changing(id, room.Join, 9), w.Changing(id, room.Kick, 8), w.Changing(id, room.Mute, 2)
	join.Change.Name, other.Key = "Ann", kick.Key
	w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put("answers/"+string(id), fmt.Appendf(nil, `[
		{"key":%d,"at":1,"class":"host","event":{"version":7,"op":"join","speaker":9,"by":1,"seat":3,"name":"Ann"}},
		{"key":%d,"at":1,"class":"host","event":{"version":0,"op":"kick","speaker":8,"by":1,"seat":0},"code":"full","reason":"why"}]`,
		xxhash.Sum64String(join.Key), xxhash.Sum64String(kick.Key)))}})
	w.Ask(join, kick, other)
	want := (room.Event{Version: 7, Op: room.Join, Speaker: 9, By: 1, Seat: 3, Name: "Ann"})
	if join.Event != want || CodeOf(kick) != api.Full || CodeOf(other) != api.KeyReused {
		t.Errorf("the join got %+v, the kick %v, and another change under its key %v", join.Event, kick.Refusal, other.Refusal)
	}
}

func TestARefusedOpeningsKeyDoesNotAnswerForOtherTerms(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	refused := w.Opening(api.NewRoom{Engine: room.Synthetic, Relay: "nobody"})
	same, other := *refused, *refused
	other.Open = &Pairs
	w.Ask(refused)
	if w.Ask(&same, &other); CodeOf(&same) != api.BadRequest || CodeOf(&other) != api.KeyReused {
		t.Errorf("the same terms got %v, and others %v", same.Refusal, other.Refusal)
	}
}

func TestAnEndedRoomsKeyIsSpentThoughNobodyRetiresIt(t *testing.T) {
	for name, then := range map[string]func(*World, room.ID){
		"its recording is deleted": func(w *World, id room.ID) { w.Do(ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), nil)}}) },
		"a minute passes":          func(w *World, _ room.ID) { w.Now = w.Now.Add(room.AnswerLife + time.Second) },
	} {
		w := NewWorld(t, Config{}, 1, 1)
		first := w.Opening(Pairs)
		timely, late := *first, *first
		w.Ask(first)
		w.Now = w.Now.Add(2 * room.AnswerLife)
		w.Ask(w.Changing(first.Room, room.End, 0), &timely)
		then(w, first.Room)
		if w.Ask(&late); timely.Refusal != nil || CodeOf(&late) != api.KeyReused {
			t.Errorf("the key gets %v, and after %s %v", timely.Refusal, name, late.Refusal)
		}
	}
}

func TestViewersCannotGetAnothersNewKeyRefused(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	crowdAsks(w, id, 2*ledger.AnswersKept)
	// asks returns a viewer's asks under new keys, which would meet in the first shard of the crowd's filter if it had no salt.
	asks := func(viewer uint64, n int) (asks []*control.Request) {
		for _, key := range keysInFirstShard(fmt.Sprintf("%d.%x", room.Nobody, viewer), n) {
			ask := room.Change{Op: room.Ask, Origin: room.Origin{Viewer: viewer, At: w.Now}}
			asks = append(asks, &control.Request{Room: id, Key: key, Caller: control.Caller{Role: token.Audience, ID: viewer}, Change: ask})
		}
		return asks
	}
	for round := range slices.Chunk(asks(7, 2800), 32) {
		w.Now = w.Now.Add(2 * time.Minute)
		w.Ask(round...)
	}
	honest := asks(8, 10)
	w.Ask(honest...)
	if refused := slices.DeleteFunc(honest, func(r *control.Request) bool { return CodeOf(r) != api.KeyReused }); len(refused) > 2 {
		t.Errorf("%d of another viewer's 10 new keys are refused as used", len(refused))
	}
}

func TestAViewersShardOfTheFilterDependsOnTheSalts(t *testing.T) {
	shards := map[string]bool{}
	for _, salts := range []ledger.Salts{"one", "two", "three"} {
		w := NewWorld(t, Config{}, 1, 1)
		w.Batcher.Salts = func(context.Context) (ledger.Salts, error) { return salts, nil }
		id := w.Open(1, Pairs)[0]
		crowdAsks(w, id, 1)
		shards[w.Do(ledger.Txn{Then: []ledger.Op{ledger.GetPrefix("answers/" + string(id) + "/filter/")}}).Ops[0].Entry().Key] = true
	}
	if len(shards) != 3 {
		t.Errorf("under three salts, one ask is in %v", shards)
	}
}

func TestAHostWhoHasFilledTheirQuotaCanDeclineAnAsker(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	for made := 0; made < 8*ledger.AnswersKept; made += 100 {
		var round []*control.Request
		for range 100 {
			round = append(round, w.Changing(id, room.Spotlight, 99))
		}
		w.Now = w.Now.Add(2 * time.Minute)
		w.Ask(round...)
	}
	w.Now = w.Now.Add(time.Hour)
	crowdAsks(w, id, 1)
	r, _ := w.Mirror.Room(id)
	decline := w.Changing(id, room.Kick, r.Seats.Asking[0].Speaker)
	again, late := *decline, *decline
	if w.Ask(decline); decline.Refusal != nil {
		t.Errorf("after an hour's rest, the decline gets %v", decline.Refusal)
	}
	if w.Ask(&again); again.Refusal != nil || again.Event != decline.Event {
		t.Errorf("the decline was %+v, and its copy %+v (%v)", decline.Event, again.Event, again.Refusal)
	}
	crowdAsks(w, id, 3*ledger.AnswersKept)
	before, _ := w.Mirror.Room(id)
	invite := w.Changing(id, room.Invite, 0)
	w.Ask(&late, invite)
	after, _ := w.Mirror.Room(id)
	if after.Seats.Version != before.Seats.Version || CodeOf(&late) != api.RateLimited || CodeOf(invite) != api.Full {
		t.Errorf("once the answer is dropped, its copy gets %v, and an invitation %v", late.Refusal, invite.Refusal)
	}
}
