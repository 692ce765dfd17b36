package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pion/webrtc/v4"
)

// devices has the speakers of two real rooms switch their video, while one mixer after another is killed or drained.
func devices(s *trial) error {
	rooms := s.talk(2)
	for i, r := range rooms {
		s.actors.Go(func() { r.fiddle(s.actors.ctx, rand.New(rand.NewPCG(*seed, uint64(i)))) })
	}
	for until := now() + *duration; now() < until && s.ctx.Err() == nil; s.wait(5 + 5*s.rng.Float64()) {
		s.hit(pickFrom(s, "kill", "drain"), false, s.carrier(pickFrom(s, rooms...), "mixer"))()
		s.well()
	}
	return nil
}

// fiddle tries each device in turn, and puts it back. A speaker whose video is off films on.
func (r *room) fiddle(ctx context.Context, rng *rand.Rand) {
	for step := rng.IntN(4); ctx.Err() == nil; step++ {
		v := r.log.Voices[rng.IntN(3)]
		switch step % 4 {
		case 0, 1:
			r.change(v.Speaker, []string{"video_off", "screen_on"}[step%4], v.Speaker)
			sleep(ctx, 7*time.Second)
			r.change(v.Speaker, "camera_on", v.Speaker)
		case 2:
			v.dark.Store(true)
			from := now()
			sleep(ctx, 9*time.Second)
			note(&v.Dark, span{from, now()})
			v.dark.Store(false)
		default: // The spotlight outranks a screen.
			other := r.log.Voices[v.Speaker%3].Speaker
			r.change(other, "screen_on", other)
			r.change(host, "spotlight", v.Speaker)
			sleep(ctx, 7*time.Second)
			r.change(other, "camera_on", other)
			r.change(host, "spotlight", 0)
		}
		sleep(ctx, time.Duration(rng.IntN(2000))*time.Millisecond)
	}
}

// encoders has speakers use WHIP and TCP and change their addresses, while any node but a relay has a fault.
func encoders(s *trial) error {
	whip, tcp, roams := link{Encoder: true}, link{Encoder: true, TCP: true}, link{Roams: true}
	for _, links := range [][3]link{{whip, tcp, {}}, {tcp, whip, roams}, {{}, roams, whip}} {
		for _, r := range s.openOn(links) {
			r.log.Whole = true
		}
	}
	s.wait(6)
	s.snapshot(s.nodes...)
	s.wait(3)
	s.rec.From = now()
	for range 3 {
		s.actors.Go(func() {
			for sleep(s.actors.ctx, rand.N(time.Second)) {
				s.trySessions()
			}
		})
	}
	s.inTurn("control", "control", "mixer", "store")
	return nil
}

// trySessions has a guest post two offers by WHIP and one to a relay, each to two nodes at once, and end both sessions.
func (s *trial) trySessions() {
	const guest = 2
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	r := s.aside(ctx, thinRoom)
	defer r.change(host, "end", 0)
	r.change(host, "invite", 0)
	offer := func(path string) (session string) {
		l, err := newLine(&voice{}, &camera{})
		if s.must(err); err != nil {
			return ""
		}
		defer func() { _, _ = l.peer.Close(), l.Close() }()
		body, err := describe(l.peer)
		if s.must(err); path == "/offers" {
			wrapped, _ := json.Marshal(map[string]string{"sdp": body}) // Strings always encode.
			body = string(wrapped)
		}
		var first sync.Once
		var want string
		over, done := context.WithCancel(ctx)
		defer done()
		resp := s.ask(r.request(guest, "POST", path, body), true, func(resp response) {
			got := fmt.Sprintf("%d %s %s", resp.status, resp.header.Get("Location"), resp.body)
			if first.Do(func() { want = got }); over.Err() == nil { // A later offer replaces this one.
				s.expect("one_offer", got == want && resp.status/100 == 2, "room %s: one key at %s got %q and %q", r.log.ID, path, want, got)
			}
		})
		s.wait(0.5)
		return strings.TrimPrefix(resp.header.Get("Location"), "/v1/rooms/"+r.log.ID)
	}
	seated := func(when string, version, speaker int) {
		state := stateOf(s.insist(r.request(host, "GET", "", "")))
		s.claim("sessions", fmt.Sprint("room ", r.log.ID, ": the version and the seat ", when),
			[]int{version, speaker}, []int{state.version, state.seats[1].Speaker})
	}
	old := offer("/whip")
	seated("after an offer", 2, guest)
	offer("/offers")
	latest := offer("/whip")
	seated("after a new offer", 2, guest)
	s.claim("sessions", "the end of a session that was replaced", 409, s.insist(r.request(guest, "DELETE", old, "")).status)
	seated("after the old session's end", 2, guest)
	s.claim("sessions", "the end of the latest session", 200, s.insist(r.request(guest, "DELETE", latest, "")).status)
	seated("after the latest session's end", 3, 0)
}

// late has no fault. A guest in each of two rooms is 700 ms away in both directions, which is late. The guests of a third have
// round trips of 600 and 700 ms, and must be in the feed. Two guests of a fourth have no codec in common.
func late(s *trial) error {
	const ms = time.Millisecond
	tooFar := [3]link{2: {Delay: 700 * ms, Return: 700 * ms}}
	rooms := slices.Concat(s.openOn(tooFar), s.openOn(tooFar))
	for _, r := range s.openOn([3]link{1: {Delay: 300 * ms, Return: 300 * ms}, 2: {Delay: 700 * ms}}) {
		r.log.Whole = true
	}
	apart := s.aside(s.actors.ctx, `{"engine":"synthetic"}`)
	s.actors.Go(func() {
		apart.steadyOn(s.actors.ctx, [3]link{1: {Codec: webrtc.MimeTypeH264}, 2: {Codec: webrtc.MimeTypeVP8}})
	})
	s.wait(10)
	s.rec.From = now()
	for _, r := range rooms {
		r.log.Whole = true
		r.awaitSignal(host, `{"speaker":3,"late":true}`)
		r.awaitSignal(3, `{"speaker":3,"late":true}`)
	}
	apart.awaitSignal(2, `{"speaker":2,"codec":"H264","unseen_by":[3]}`)
	apart.awaitSignal(3, `{"speaker":3,"codec":"VP8","unseen_by":[2]}`)
	sleep(s.ctx, s.rec.From+*duration-now())
	return nil
}

// awaitSignal wants a speaker told something by signaling.
func (r *room) awaitSignal(speaker int, want string) {
	told := r.firstSignal(speaker, rand.IntN(6), func(line string) bool { return strings.Contains(line, want) })
	r.expect("warned", told != "", "speaker %d of room %s was not told %s", speaker, r.log.ID, want)
}

// firstSignal follows the room at one node, and returns the first line that is wanted, or nothing if none comes in time.
func (r *room) firstSignal(speaker, node int, wanted func(line string) bool, headers ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	resp, err := r.request(speaker, "GET", "/signals", "").open(ctx, r.api(node), headers...)
	if err != nil {
		return ""
	}
	defer func() { _ = resp.Body.Close() }()
	for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
		if wanted(lines.Text()) {
			return lines.Text()
		}
	}
	return ""
}
