package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// A set has a bit for each speaker, or for each user.
type set uint64

func (s set) has(i int) bool { return s>>i&1 != 0 }

func (s *set) put(i int, in bool) {
	if *s &^= 1 << i; in {
		*s |= 1 << i
	}
}

type user struct{ ID string }

// userOf returns who a speaker of a show is. Each user but the first host has two devices: speakers 2 and 3, 4 and 5, and so on.
func userOf(speaker int) user { return user{fmt.Sprint("u", speaker/2)} }

// A cast is all that docs/guides/users.md and docs/guides/backstage.md say of a room.
type cast struct {
	version, named, host               int
	seats                              [9]int
	known, moderators, backstage       set
	videoMuted, videoMutedByOperator   set
	bannedUsers, usersBannedByOperator set
	rehearsal, ended                   bool
}

var firstCast = cast{named: host, host: host, known: 1 << host, rehearsal: true}

func (s cast) String() string {
	return fmt.Sprintf("%d %d %v %b %b %b %b %v", s.version, s.host, s.seats, s.known, s.moderators, s.backstage, s.videoMuted, s.rehearsal)
}

func (s cast) seat(who int) int { return slices.Index(s.seats[:], who) }

func (s cast) inCrew(who int) bool { return who == s.host || s.moderators.has(who) }

func (s cast) onAir(who int) bool { return s.seat(who) >= 0 && !s.backstage.has(who) && !s.rehearsal }

// forbids returns the codes with which a request must be refused for its author's sake, if any.
func (s cast) forbids(c change) (codes string) {
	is := func(ops string) bool { return slices.Contains(strings.Fields(ops), c.Op) }
	plain := !s.inCrew(c.Speaker) && !s.inCrew(c.Speaker^1)
	switch {
	case s.ended && (c.By == operator || s.known.has(c.By) || isRead(c.Op)):
		return "ended"
	case s.ended:
		return "not_invited"
	case c.By == operator || c.By == s.host:
	case s.bannedUsers.has(c.By/2) && isRead(c.Op):
		return "banned"
	case !s.known.has(c.By):
		return "not_invited forbidden"
	case is("read"), is("join leave") && c.By == c.Speaker:
	case !s.moderators.has(c.By):
		return "forbidden"
	case is("read_bans"), is("backstage on_stage") && c.By == c.Speaker:
	case !plain || !is("kick ban unban backstage on_stage mute_video unmute_video"):
		return "forbidden"
	}
	return ""
}

// refuses returns the codes with which a request must be refused for its subject's sake, if any.
func (s cast) refuses(c change) (codes string) {
	who, when := c.Speaker, func(refused bool, codes string) string { return map[bool]string{true: codes + " "}[refused] }
	switch c.Op {
	case "invite", "invite_backstage":
		return when(s.bannedUsers.has((s.named+1)/2), "banned")
	case "read_pass":
		return when(s.bannedUsers.has(who/2), "banned")
	case "join":
		guests := slices.DeleteFunc(slices.Clone(s.seats[:]), func(seated int) bool { return seated == 0 || seated == s.host })
		return when(!s.known.has(who), "not_invited") + when(s.seat(who) >= 0, "seated") + when(who != s.host && len(guests) >= 8, "full")
	case "leave":
		return when(s.seat(who) < 0, "not_seated")
	case "ban":
		return when(who/2 == s.host/2, "forbidden")
	case "unban":
		return when(c.By != operator && s.usersBannedByOperator.has(who/2), "forbidden")
	case "kick", "promote", "demote", "hand_over":
		seatless := c.Op == "hand_over" && s.seat(who) < 0 && s.seat(0) < 0
		return when(!s.known.has(who), "not_invited") + when(who == s.host, "forbidden") + when(seatless, "full")
	case "backstage", "on_stage", "mute_video", "unmute_video":
		locked := c.Op == "unmute_video" && c.By != operator && s.videoMutedByOperator.has(who)
		return when(!s.known.has(who), "not_invited") + when(locked, "forbidden")
	}
	return ""
}

// apply returns the state after a change that is not refused, and its events. The last one is the answer.
func (s cast) apply(c change) (_ cast, events []event) {
	tell := func(op string, who int) {
		s.version++
		e := event{Version: s.version, Op: op, By: s.host, Seat: -1, Operator: c.By == operator}
		if who != 0 {
			e.Speaker, e.Seat, e.User = who, s.seat(who), userOf(who)
		}
		if !e.Operator {
			e.By, e.Actor = c.By, userOf(c.By)
		}
		events = append(events, e)
	}
	unseat := func(op string, who int) {
		if tell(op, who); s.seat(who) >= 0 {
			s.seats[s.seat(who)] = 0
		}
		for _, of := range []*set{&s.known, &s.moderators, &s.backstage, &s.videoMuted, &s.videoMutedByOperator} {
			of.put(who, op == "leave" && of.has(who))
		}
	}
	switch who := c.Speaker; c.Op {
	case "invite", "invite_backstage":
		s.named++
		s.known.put(s.named, true)
		s.backstage.put(s.named, c.Op != "invite")
		tell("invite", s.named)
	case "join":
		free := 1 + slices.Index(s.seats[1:], 0)
		if who == s.host {
			free = s.seat(0)
		}
		s.seats[free] = who
		tell(c.Op, who)
	case "leave", "kick":
		unseat(c.Op, who)
	case "ban", "unban":
		for _, device := range []int{who &^ 1, who | 1} {
			if c.Op == "ban" && s.known.has(device) {
				unseat("kick", device)
			}
		}
		s.bannedUsers.put(who/2, c.Op == "ban")
		if c.By == operator {
			s.usersBannedByOperator.put(who/2, c.Op == "ban")
		}
		tell(c.Op, 0)
		events[len(events)-1].User = userOf(who)
	case "promote", "demote":
		if c.Op == "demote" && s.moderators.has(who^1) {
			s.moderators.put(who^1, false)
			tell(c.Op, who^1)
		}
		s.moderators.put(who, c.Op == "promote")
		tell(c.Op, who)
	case "hand_over":
		tell(c.Op, who)
		s.moderators.put(who, false)
		s.host = who
	case "backstage", "on_stage":
		s.backstage.put(who, c.Op == "backstage")
		tell(c.Op, who)
	case "mute_video", "unmute_video":
		if s.videoMuted.put(who, c.Op == "mute_video"); c.By == operator {
			s.videoMutedByOperator.put(who, c.Op == "mute_video")
		}
		tell(c.Op, who)
	default:
		s.rehearsal, s.ended = s.rehearsal && c.Op != "go_live", c.Op == "end"
		tell(c.Op, 0)
	}
	return s, events
}

// showModel is the order of a show's changes and reads.
var showModel = porcupine.Model{
	Init: func() any { return firstCast },
	Step: func(state, input, _ any) (bool, any) {
		s, c := state.(cast), input.(change)
		a := c.Answers[0]
		codes := s.forbids(c)
		if codes == "" {
			codes = s.refuses(c)
		}
		if _, code, _ := strings.Cut(a.Refusal, " "); codes != "" || code != "" {
			return slices.Contains(strings.Fields(codes), code), s
		}
		if isRead(c.Op) {
			return c.Op != "read" || a.State == s.String(), s
		}
		next, events := s.apply(c)
		return a.Event == events[len(events)-1], next
	},
}

// replay visits a show's acknowledged changes in their order, each with its events and the state after it.
func (room *roomRecord) replay(visit func(change, cast, []event)) {
	done := slices.DeleteFunc(slices.Clone(room.Changes), func(c change) bool { return !c.done() })
	slices.SortFunc(done, func(a, b change) int { return a.Answers[0].Event.Version - b.Answers[0].Event.Version })
	state := firstCast
	for _, c := range done {
		var events []event
		state, events = state.apply(c)
		visit(c, state, events)
	}
}

// while returns the times for which something held of a show beyond doubt. It relies on the changes being asked one at a time.
func (room *roomRecord) while(holds func(cast) bool) (spans []span) {
	held := false
	room.replay(func(c change, s cast, _ []event) {
		if holds(s) && !held {
			spans = append(spans, span{c.Return, never})
		} else if !holds(s) && held {
			spans[len(spans)-1].To = c.Call
		}
		held = holds(s)
	})
	return spans
}

// showStretches is stretches for a show.
func showStretches(room *roomRecord) (all []stretch) {
	for _, v := range room.Voices {
		for _, onAir := range []bool{true, false} {
			for _, s := range room.while(func(s cast) bool {
				return onAir == (s.onAir(v.Speaker) && (!room.ofVideo || !s.videoMuted.has(v.Speaker)))
			}) {
				if onAir {
					s.To = min(s.To, v.To)
				}
				all = append(all, stretch{voice: v, onAir: onAir, from: s.From, to: s.To})
			}
		}
	}
	return all
}

// upset reports whether a node of one of the roles had a fault at some moment of a span.
func (r *record) upset(during span, roles ...string) bool {
	return slices.ContainsFunc(r.Faults, func(f fault) bool {
		return f.From <= during.To && f.To >= during.From &&
			slices.ContainsFunc(f.Blows, func(b blow) bool { return slices.Contains(roles, b.Role) })
	})
}

// checkOverheard wants nothing of backstage at a guest on stage, and no muted video at anyone.
// Only a relay that had a fault at the acknowledgement may have missed the change.
func checkOverheard(rec *record, room *roomRecord, v *result) {
	for _, speaker := range room.Voices {
		for _, listener := range room.Voices {
			var pictures []packet
			for _, p := range listener.Seen {
				pictures = append(pictures, p.packet)
			}
			denied := func(what string, got []packet, holds func(cast) bool) {
				for _, s := range room.while(holds) {
					if speaker == listener || rec.upset(span{s.From - time.Second, s.From}, "relay") {
						continue
					}
					leaked := slices.DeleteFunc(slices.Clone(got), func(p packet) bool {
						return p.Tone != speaker.Tone || p.Sent < s.From || p.Sent >= s.To-onItsWay
					})
					v.require(len(leaked) == 0, "speaker %d got %d packets of speaker %d, who was %s from %s: first %v",
						listener.Speaker, len(leaked), speaker.Speaker, what, clock(s.From), leaked[:min(1, len(leaked))])
				}
			}
			denied("without video", pictures, func(s cast) bool { return s.videoMuted.has(speaker.Speaker) })
			denied("backstage", slices.Concat(listener.Heard, pictures), func(s cast) bool {
				return s.backstage.has(speaker.Speaker) && !s.backstage.has(listener.Speaker) && !s.inCrew(listener.Speaker)
			})
		}
	}
}

// checkFirstSegment wants a show's feed to start less than half a second before go_live.
func checkFirstSegment(_ *record, room *roomRecord, v *result) {
	if i := slices.IndexFunc(room.Changes, func(c change) bool { return c.Op == "go_live" && c.done() }); i >= 0 && room.Segments != nil {
		c, at := room.Changes[i], room.Segments[0].Captured
		v.require(at > c.Call-500*time.Millisecond && at <= c.Return, "it went live between %s and %s, and segment 0 is dated %s",
			clock(c.Call), clock(c.Return), clock(at))
	}
}

// eachShow has a check judge only the shows.
func eachShow(check func(*record, *roomRecord, *result)) func(*record, *result) {
	return eachRoom(func(rec *record, room *roomRecord, v *result) {
		if room.Show {
			check(rec, room, v)
		}
	})
}
