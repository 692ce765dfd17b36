package main

import (
	"fmt"
	"strings"
	"time"
)

// limits tries the API's limits that need no fault: tokens' lives, keys, the queue of asks, and the timeouts.
func limits(s *trial) error {
	s.talk(1) // A relay that receives nobody times nobody out.
	s.tryExpiry()
	s.tryAsks()
	s.tryResumes()
	s.tryTimeouts()
	return nil
}

func (s *trial) tryExpiry() {
	const life = 4 * time.Second
	token, err := s.command("token", "operator", fmt.Sprint("--life=", life))
	s.must(err)
	for _, want := range []int{200, 401} {
		for node := range 3 {
			s.claim("expires", "a token that lives for 4 s", want, s.settle(request{method: "GET", path: "/rooms", token: token}, node).status)
		}
		sleep(s.ctx, life+time.Second)
	}
}

// tryAsks fills the queue with named viewers, and uses a key for two bodies.
func (s *trial) tryAsks() {
	const places = 16
	r := s.roomOf(s.insist(request{method: "POST", path: "/rooms", token: s.admin, body: thinRoom}))
	for i := range places + 1 {
		viewer := decode[struct{ Token string }](s.insist(r.request(operator, "POST", "/tokens", fmt.Sprintf(`{"speaker":0,"viewer":"v%d"}`, i))))
		ask := r.request(host, "POST", "/asks", `{"name":"a"}`)
		ask.token = viewer.Token
		s.claim("asks", fmt.Sprint("ask ", i+1), map[bool]string{true: "full"}[i == places], decode[refusal](s.insist(ask)).Code)
	}
	for i, want := range []string{"", "key_reused"} {
		q := r.request(host, "POST", "/changes", fmt.Sprintf(`{"op":"accept","speaker":%d}`, 2+i))
		q.key = r.log.ID
		s.claim("one_body", "a key's first body, and then another", want, decode[refusal](s.insist(q)).Code)
	}
}

// tryResumes has followers resume at each node, 64 events behind and 65. The first gets the next event, and the second the state.
func (s *trial) tryResumes() {
	const events = 70
	r := s.roomOf(s.insist(request{method: "POST", path: "/rooms", token: s.admin, body: thinRoom}))
	for range events {
		r.change(host, "invite", 0)
	}
	s.wait(1)
	for i := range 6 {
		last, want := events-64, fmt.Sprintf(`{"event":{"version":%d,`, events-63)
		if i%2 == 1 {
			last, want = last-1, fmt.Sprintf(`{"seats":{"version":%d,`, events)
		}
		got := r.firstSignal(host, i, func(line string) bool {
			return strings.Contains(line, `{"event"`) || strings.Contains(line, `{"seats"`)
		}, "Last-Event-ID", fmt.Sprint(last))
		s.expect("told", strings.Contains(got, want), "a follower at version %d of %d was told %.80q", last, events, got)
	}
}

// tryTimeouts seats a host who never connects. The seat must be freed and the room ended, and neither too soon.
func (s *trial) tryTimeouts() {
	const seatTimeout, roomTimeout = 8 * time.Second, 15 * time.Second
	opened := now()
	r := s.roomOf(s.insist(request{method: "POST", path: "/rooms", token: s.admin, body: thinRoom}))
	r.change(host, "join", host)
	read := func() response {
		s.wait(0.3) // within the host's rate limit
		return s.insist(r.request(host, "GET", "", ""))
	}
	joined := now()
	listed := r.firstSignal(host, 0, func(line string) bool { return strings.Contains(line, `"disconnected":[1]`) }) != ""
	s.expect("times_out", listed && now()-joined <= 4*time.Second, "a silent host was listed as disconnected: %v, after %s",
		listed, clock(now()-joined))
	freed := eventually(func() bool { return stateOf(read()).seats[0].Speaker == 0 })
	s.expect("times_out", freed && now()-opened >= seatTimeout, "a silent host's seat was freed: %v, after %s", freed, clock(now()-opened))
	ended := eventually(func() bool { return decode[refusal](read()).Code == "ended" })
	s.expect("times_out", ended && now()-opened >= roomTimeout, "an empty room has ended: %v, after %s", ended, clock(now()-opened))
}
