package control_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/control"
	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func inviteUser(w *World, id room.ID, user string, moderator bool) room.Speaker {
	r := w.Changing(id, room.Invite, room.Nobody)
	r.Change.User, r.Change.Moderator = room.User{ID: user, Name: user, Metadata: strings.Repeat("m", room.MaxUserMetadata)}, moderator
	w.Now = w.Now.Add(time.Second)
	if w.Ask(r); r.Refusal != nil {
		w.Fatal(r.Refusal)
	}
	return r.Event.Speaker
}

func TestOneRoundCanBanEverybody(t *testing.T) {
	t.Parallel()
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	var bans []*control.Request
	for n := range room.MaxInvited - 1 {
		if who := inviteUser(w, id, fmt.Sprint(n/room.MaxPerUser), false); n%room.MaxPerUser == 0 {
			bans = append(bans, w.Changing(id, room.BanUser, who))
		}
	}
	w.HearRelays()
	w.Ask(bans...)
	if r, _ := w.Mirror.Room(id); len(r.Seats.Invited) != 1 || len(r.Details) > len(bans)+room.Remembered {
		t.Errorf("%d guests and %d details are left: %v", len(r.Seats.Invited), len(r.Details), bans[0].Refusal)
	}
}

func TestAModeratorWhoFloodsCanStillBanAndLimitsNoHost(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	moderator, troll := inviteUser(w, id, "mo", true), inviteUser(w, id, "troll", false)
	do := func(by room.Speaker, op room.Op, who room.Speaker) *api.Error {
		r := w.Changing(id, op, who)
		r.Change.By = by
		w.HearRelays()
		w.Ask(r)
		return r.Refusal
	}
	const host = 2
	if refusal := do(room.Host, room.HandOver, host); refusal != nil {
		t.Fatal(refusal)
	}
	w.Now = w.Now.Add(2 * room.AnswerLife)
	for _, c := range []struct {
		by     room.Speaker
		budget int
	}{{moderator, 192}, {host, 384}} {
		for n := range c.budget + 1 {
			if refusal := do(c.by, room.Unmute, room.Host); (refusal != nil) != (n == c.budget) {
				t.Fatalf("change %d of speaker %d gets %v", n, c.by, refusal)
			}
		}
	}
	if ban, demotion := do(moderator, room.BanUser, troll), do(host, room.Demote, moderator); ban != nil || demotion != nil {
		t.Errorf("past the budgets, a ban gets %v and a demotion %v", ban, demotion)
	}
}

// BenchmarkAChange decides, writes and mirrors one change in a room of six, on a ledger in memory.
func BenchmarkAChange(b *testing.B) {
	for _, kind := range []string{"anonymous", "users"} {
		b.Run(kind, func(b *testing.B) {
			w := NewWorld(b, Config{}, 1, 1)
			id := w.Open(1, Pairs)[0]
			for n := range 4 {
				if kind == "users" {
					w.Ask(w.Changing(id, room.Join, inviteUser(w, id, fmt.Sprint("user-", n), false)))
				} else {
					w.Seat(id)
				}
			}
			b.ReportAllocs()
			for b.Loop() {
				w.Now = w.Now.Add(time.Second)
				r := w.Changing(id, room.Unmute, 3)
				if w.Ask(r); r.Refusal != nil {
					b.Fatal(r.Refusal)
				}
			}
		})
	}
}

func TestANodeWhoseMirrorIsBehindStillKnowsEachUser(t *testing.T) {
	w := NewWorld(t, Config{}, 1, 1)
	id := w.Open(1, Pairs)[0]
	invite, ban := w.Changing(id, room.Invite, room.Nobody), w.Changing(id, room.BanUser, 3)
	invite.Change.User.ID = "troll"
	for _, r := range []*control.Request{invite, ban} {
		if err := w.Batcher.Decide(t.Context(), w.KV, w.Clock, []*control.Request{r}); err != nil || r.Event.User.ID != "troll" {
			t.Fatalf("the %s gets %+v, %v, %v", r.Change.Op, r.Event, r.Refusal, err)
		}
	}
}
