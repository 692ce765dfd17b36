package speaker

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

const ms = time.Millisecond

// moves writes down where a speaker goes, and when.
type moves struct {
	Unobserved
	log []string
}

func (m *moves) Moved(relay string, at time.Time) {
	m.log = append(m.log, fmt.Sprint(relay, " at ", at.Sub(epoch.UTC())))
}

// choices runs a speaker's choice between relays a and b for 8 s of virtual time,
// with an RTT of 0. The world says which of them can be reached, and which is primary.
func choices(world func(t time.Duration) (reachable, primary string)) string {
	return choicesOf(false, world)
}

func choicesOf(stock bool, world func(t time.Duration) (reachable, primary string)) string {
	return choicesWith(stock, nil, func(_ *speaker, t time.Duration) (string, string) { return world(t) })
}

func TestAnEncodersPlannedMoveWaitsForItsKeyframe(t *testing.T) {
	for reachable, want := range map[string]string{"ab": "a at 0s, b at 2.5s", "b": "a at 0s, b at 1.3s"} {
		e := new(Encoder)
		got := choicesWith(false, e, func(_ *speaker, t time.Duration) (string, string) {
			if t <= time.Second {
				return "ab", "a"
			}
			e.keyDueBy = epoch.Add(2500 * ms)
			return reachable, "b"
		})
		if got != want {
			t.Errorf("with %q in reach it moves to %s, want %s", reachable, got, want)
		}
	}
}

// Its first packets at the standby would have no date, and a muted speaker's would go to the quarantine.
func TestASpeakerWhoKnowsOfTheRoomsEndDoesNotLeaveARelayThatFallsSilent(t *testing.T) {
	for ended, want := range map[bool]string{false: "a at 0s, b at 3.3s", true: "a at 0s"} {
		got := choicesWith(false, nil, func(s *speaker, t time.Duration) (string, string) {
			if s.seats.Ended = ended && t > time.Second; t > time.Second+room.MoveTime {
				return "b", "a"
			}
			return "ab", "a"
		})
		if got != want {
			t.Errorf("in a room that has ended: %v, it moves to %s, want %s", ended, got, want)
		}
	}
}

func choicesWith(stock bool, encoder *Encoder, world func(s *speaker, t time.Duration) (reachable, primary string)) string {
	var m moves
	l := &loop{wakes: []clock.Time{never}}
	s := newSpeaker(context.Background(), nil, l, Config{
		Control: []string{"unused"}, Profile: feed.Standard, Link: perfect{}, Observer: &m, Stock: stock, Encoder: encoder,
	})
	for t := time.Duration(0); t < 8*time.Second; t += 10 * ms {
		l.now, l.wall = epoch.Add(t), epoch.Add(t).UTC()
		reachable, primary := world(s, t)
		s.place(l.now, api.Relays{Primary: room.Assignment{Node: primary}, Standby: room.Assignment{Node: strings.Trim("ab", primary)}})
		for _, c := range s.conns {
			c.handshake, c.cipher = new(rtc.Handshake), new(rtc.Cipher)
			up := strings.Contains(reachable, c.assignment.Node)
			if c.checkAt <= l.now {
				if c.checkAt = l.now.Add(probeInterval); up {
					c.checked(l.now, l.now)
				}
			}
			if up && c == s.active {
				c.heard, c.fed = l.now, l.now
			}
		}
		s.chooseRelay(l.now)
	}
	return strings.Join(m.log, ", ")
}

func TestWhichRelayASpeakerSendsTo(t *testing.T) {
	between := func(from, to time.Duration, reachable, primary string) func(time.Duration) (string, string) {
		return func(t time.Duration) (string, string) {
			if t > from*ms && t <= to*ms {
				return reachable, primary
			}
			return "ab", "a"
		}
	}
	swapped := func(t time.Duration) (string, string) {
		switch {
		case t < 100*ms:
			return "", "a"
		case t < 400*ms:
			return "", "b"
		case t < 1600*ms:
			return "a", "b"
		}
		return "ab", "b"
	}
	for name, c := range map[string]struct{ got, want string }{
		"a short silence is sat out":  {choices(between(1000, 1280, "b", "a")), "a at 0s"},
		"a dead primary":              {choices(between(1000, 9000, "b", "a")), "a at 0s, b at 1.3s"},
		"a primary that returns":      {choices(between(1000, 3000, "b", "a")), "a at 0s, b at 1.3s, a at 5.11s"},
		"our own outage":              {choices(between(1000, 3000, "", "a")), "a at 0s, b at 1.3s, a at 5.11s"},
		"a drain swaps them at once":  {choices(between(1000, 9000, "ab", "b")), "a at 0s, b at 1.01s"},
		"a swap while we connect":     {choices(swapped), "a at 400ms, b at 1.7s"},
		"a primary that never worked": {choices(between(-1, 9000, "b", "a")), "b at 2.01s"},
	} {
		if c.got != c.want {
			t.Errorf("%s: %s; want %s", name, c.got, c.want)
		}
	}
}

// A route is how a relay looks to a speaker who joins: how long its answer to the offer
// takes, how long after that it answers a check, and how long the handshake then lasts.
type route struct{ offer, check, handshake time.Duration }

// joins runs a join to the primary a and the standby b in virtual time, and returns where
// it starts and when. The speaker chooses only when it has asked to, or something has come.
func joins(seed uint64, trip time.Duration, a, b route) (relay string, at time.Duration) {
	l := &loop{wakes: []clock.Time{never}}
	s := newSpeaker(context.Background(), nil, l, Config{
		Control: []string{"unused"}, Profile: feed.Standard, Link: perfect{}, Observer: Unobserved{}, Seed: seed,
	})
	s.place(epoch, api.Relays{Primary: room.Assignment{Node: "a"}, Standby: room.Assignment{Node: "b"}})
	var offered [2]clock.Time
	for next := epoch; s.active == nil; at += ms {
		l.now = epoch.Add(at)
		for i, r := range [...]route{a, b} {
			switch c, since := s.conns[i], l.now.Sub(offered[i]); {
			case c.offerAt != never:
			case since == r.offer:
				c.bound, c.heard, c.steadySince, next = true, l.now, l.now, l.now
			case since == r.offer+r.check:
				c.handshake, c.rtt, c.heard, next = new(rtc.Handshake), trip, l.now, l.now
			case since == r.offer+r.check+r.handshake:
				c.cipher, c.heard, next = new(rtc.Cipher), l.now, l.now
			}
		}
		if next <= l.now {
			next = s.chooseRelay(l.now)
		}
		for i, c := range s.conns {
			if c.offerAt <= l.now {
				c.offerAt, offered[i] = never, l.now
			}
		}
	}
	return s.active.assignment.Node, at - ms
}

func TestAJoinTakesTheStandbyEarlyOnlyIfThePrimaryIsOutOfReach(t *testing.T) {
	for seed := range uint64(50) {
		for _, trip := range []time.Duration{2 * ms, 80 * ms, 120 * ms, 340 * ms, 500 * ms} {
			clean := route{2 * trip, trip, 2 * trip}
			limit := clean.offer + silence + 5*trip
			if relay, at := joins(seed, trip, route{clean.offer, time.Hour, 0}, clean); relay != "b" || at > limit {
				t.Errorf("seed %d, round trip %v, a primary out of reach: %s at %v; want b by %v", seed, trip, relay, at, limit)
			}
			spare := probation - 3*trip
			for name, slow := range map[string]route{
				"a late answer":    {clean.offer + spare, trip, clean.handshake},
				"four lost checks": {clean.offer, trip + 4*firstChecks, clean.handshake},
				"a slow handshake": {clean.offer, trip, clean.handshake + spare},
			} {
				if relay, at := joins(seed, trip, slow, clean); relay != "a" {
					t.Errorf("seed %d, round trip %v, %s: %s at %v; want a", seed, trip, name, relay, at)
				}
			}
		}
	}
}

func TestSpeakersOfferInTurnsWithTheMutedLast(t *testing.T) {
	a, b := room.Assignment{Node: "a"}, room.Assignment{Node: "b"}
	for who, turn := range map[room.Speaker]time.Duration{2: 0, 3: 1, 1: 2} {
		l := &loop{wakes: []clock.Time{never}, now: epoch}
		s := newSpeaker(context.Background(), nil, l, Config{
			Control: []string{"unused"}, Profile: feed.Standard, Link: perfect{}, Observer: Unobserved{}, Speaker: who,
		})
		s.hear(api.Signal{Seats: &room.Seats{Seat: [room.MaxSeats]room.Seat{{Speaker: 1, MutedBy: 1}, {Speaker: 2}, {}, {Speaker: 3}}}})
		s.place(epoch, api.Relays{Primary: a})
		s.active = s.conns[0]
		expect := func(when string, length time.Duration) {
			if wait := s.connection(b).offerAt.Sub(epoch); wait < turn*length || wait > (turn+1)*length {
				t.Errorf("%s, speaker %d offers after %v; want turn %d, of %v each", when, who, wait, turn, length)
			}
		}
		s.place(epoch, api.Relays{Primary: a, Standby: b, TurnMS: 4000})
		expect("to a new standby", 4*time.Second)
		s.chooseRelay(epoch)
		expect("with the primary silent", silence*3/2)
		s.place(epoch, api.Relays{Primary: b, TurnMS: 10})
		expect("with the standby promoted", 10*ms)
	}
}
