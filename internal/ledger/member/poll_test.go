package member

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// The members of these tests are called a, b, c and d, and a takes the decisions.
var three = ledger.Members{Cluster: "ours", Version: 1, Addrs: []string{"a", "b", "c"}}

func pollOf(list ledger.Members, statuses ...status) poll {
	p := poll{list, map[string]status{}}
	for i, s := range statuses {
		p.of[string(rune('a'+i))] = s
	}
	return p
}

func rosterOf(enrolments ...enrolment) roster {
	r := roster{}
	for i, e := range enrolments {
		if e.ID != 0 {
			r[string(rune('a'+i))] = e
		}
	}
	return r
}

func waiting(id, term, index uint64) status {
	return status{ID: id, Waiting: true, Log: position{term, index}, Members: three, HighWaterMark: ledger.HighWaterMark{Key: "mark", Rev: 1}}
}

func wiped(id uint64) status {
	return status{ID: id, Waiting: true, Members: ledger.Members{Addrs: three.Addrs}}
}

func damaged(s status) status {
	s.Damaged = true
	return s
}

func foreign(s status) status {
	s.Members.Cluster = "theirs"
	return s
}

func TestAnElectionIsGivenLessTimeOnlyIfTheAbsentHaveDied(t *testing.T) {
	m, e := &Member{streams: newStreams()}, &etcd{}
	p := poll{list: three, of: map[string]status{three.Addrs[0]: {ID: 1}, three.Addrs[1]: {ID: 2}}}
	m.streams.hear(time.Now(), three.Addrs[2], 0)
	for closed, want := range map[bool]time.Duration{false: ledger.MaxElection, true: ledger.MaxElection / 2} {
		if m.streams.setClosed(three.Addrs[2], closed); m.electionWait(p, e) != want {
			t.Errorf("with the third's port closed: %v, the wait is %v", closed, m.electionWait(p, e))
		}
	}
}

func TestCandidate(t *testing.T) {
	withdrawn := waiting(3, 9, 9)
	withdrawn.Withdrawn = three.Version + 1 + 2 + 3
	loner := wiped(3)
	loner.Members.Addrs = []string{"c"}
	for _, tc := range []struct {
		name        string
		before, now []status // Where now is nil, nothing has changed.
		forced      bool
		want, why   string
	}{
		{name: "a new cell", before: []status{wiped(1), wiped(2), wiped(3)}, want: "a"},
		{name: "a new cell with two lists", before: []status{wiped(1), wiped(2), loner}, why: "another --join"},
		{name: "the longest log", before: []status{wiped(1), waiting(2, 5, 90), waiting(3, 5, 80)}, want: "b"},
		{name: "a later term beats a longer log", before: []status{waiting(1, 5, 99), waiting(2, 5, 90), waiting(3, 6, 80)}, want: "c"},
		{name: "one is silent", before: []status{waiting(1, 5, 9), waiting(2, 5, 9), {}}, why: "force-quorum"},
		{name: "one still runs", before: []status{waiting(1, 5, 9), waiting(2, 5, 9), {ID: 3, Members: three}}, why: "still run"},
		{name: "one is damaged", before: []status{damaged(waiting(1, 0, 0)), waiting(2, 5, 9), waiting(3, 5, 9)}, want: "b"},
		{
			name: "most are damaged", before: []status{damaged(waiting(1, 0, 0)), damaged(waiting(2, 0, 0)), waiting(3, 5, 9)}, why: "a damaged log",
		},
		{name: "most are empty", before: []status{waiting(1, 5, 9), wiped(2), wiped(3)}, why: "an empty disk"},
		{name: "most are empty, and the operator insists", before: []status{wiped(1), waiting(2, 5, 9), wiped(3)}, forced: true, want: "b"},
		{name: "a foreign disk is the freshest", before: []status{waiting(1, 5, 8), waiting(2, 5, 9), foreign(waiting(3, 9, 9))}, want: "b"},
		{name: "one runs in another cell", before: []status{waiting(1, 5, 9), waiting(2, 5, 8), foreign(status{ID: 3})}, want: "a"},
		{name: "most are foreign", before: []status{waiting(1, 9, 9), foreign(waiting(2, 5, 9)), foreign(waiting(3, 5, 9))}, why: "another cell"},
		{name: "the freshest has withdrawn", before: []status{waiting(1, 5, 8), waiting(2, 5, 9), withdrawn}, want: "b"},
		{name: "it withdrew from another cold start", before: []status{waiting(1, 5, 8), waiting(7, 5, 9), withdrawn}, want: "c"},
		{name: "the first poll", now: []status{waiting(1, 5, 9), waiting(2, 5, 9), waiting(3, 5, 9)}, why: "restarted"},
		{
			name:   "one may have run between the polls",
			before: []status{waiting(1, 5, 9), waiting(2, 5, 8), waiting(3, 5, 8)},
			now:    []status{waiting(1, 5, 9), waiting(4, 5, 8), waiting(3, 5, 8)},
			why:    "restarted",
		},
	} {
		if tc.now == nil {
			tc.now = tc.before
		}
		list := pollOf(three, tc.now...).newestList("a")
		got, err := pollOf(list, tc.now...).candidate(pollOf(list, tc.before...), tc.forced)
		if got != tc.want || got == "" && !strings.Contains(err.Error(), tc.why) {
			t.Errorf("%s: got %q and %v, want %q or %q", tc.name, got, err, tc.want, tc.why)
		}
	}
}

func TestNewestList(t *testing.T) {
	newer := waiting(2, 5, 9)
	newer.Members = ledger.Members{Cluster: "ours", Version: 3, Addrs: []string{"a", "b", "d"}}
	alone := wiped(1)
	alone.Members.Addrs = []string{"a"}
	stranger := foreign(waiting(2, 5, 9))
	stranger.Members.Addrs = []string{"b"}
	for _, tc := range []struct {
		name      string
		own, peer status
		want      string
	}{
		{"a rewound disk", waiting(1, 5, 1), newer, "abd"},
		{"another cell's list is newer", waiting(1, 5, 1), foreign(newer), "abc"},
		{"an empty disk and a stale --join", wiped(1), newer, "abd"},
		{"a --join of itself, while the cell counts on it", alone, newer, "abd"},
		{"a --join of itself, and a stranger", alone, stranger, "a"},
	} {
		if got := strings.Join(pollOf(three, tc.own, tc.peer).newestList("a").Addrs, ""); got != tc.want {
			t.Errorf("%s: the list is %s, want %s", tc.name, got, tc.want)
		}
	}
}

func TestStranded(t *testing.T) {
	self := status{ID: 1}
	for _, tc := range []struct {
		name string
		b, c status
		want bool
	}{
		{"the others wait", wiped(2), wiped(3), true},
		{"one waits and one is as lost", wiped(2), status{ID: 3}, true},
		{"the silent one may be only cut off", wiped(2), status{}, false},
		{"an election is slow", status{ID: 2}, status{ID: 3}, false},
		{"a leader counts on it", status{ID: 2, Roster: rosterOf(enrolment{ID: 1}, enrolment{ID: 2})}, wiped(3), false},
		{"a leader has gone on without it", status{ID: 2, Roster: rosterOf(enrolment{}, enrolment{ID: 2}, enrolment{ID: 3})}, status{}, true},
		{"the leader is another cell's", foreign(status{ID: 2, Roster: rosterOf(enrolment{}, enrolment{ID: 2})}), status{}, false},
	} {
		if got := pollOf(three, self, tc.b, tc.c).stranded("a"); got != tc.want {
			t.Errorf("%s: stranded is %v", tc.name, got)
		}
	}
}

// A poll keeps the last status of a node that is not a member for answerTTL, though that node may have died.
func TestTheRosterOfAReplacedLeaderStrandsNobody(t *testing.T) {
	for newer, want := range map[bool]bool{false: false, true: true} {
		p := pollOf(three, status{ID: 1}, status{ID: 2}, status{})
		p.list.Version = 2
		outsider := status{ID: 4, Members: p.list, Roster: rosterOf(enrolment{}, enrolment{ID: 2})}
		if outsider.Members.Version = 1; newer {
			outsider.Members.Version = 3
		}
		if p.of["d"] = outsider; p.stranded("a") != want {
			t.Errorf("beside an outside leader with the list of version %d, stranded is not %v", outsider.Members.Version, want)
		}
	}
}

func TestActionFor(t *testing.T) {
	for _, tc := range []struct {
		name string
		e    enrolment
		s    status
		want action
	}{
		{"silence proves nothing", enrolment{ID: 1}, status{}, nothing},
		{"it has begun a new incarnation", enrolment{ID: 1}, wiped(2), remove},
		{"its place is free", enrolment{}, wiped(2), admit},
		{"it runs in a cluster that is gone", enrolment{}, status{ID: 2}, nothing},
		{"it is catching up", enrolment{ID: 2, Learner: true}, status{ID: 2}, nothing},
		{"it has caught up", enrolment{ID: 2, Learner: true}, status{ID: 2, CaughtUp: true}, promote},
		{"it votes", enrolment{ID: 2}, status{ID: 2, CaughtUp: true}, nothing},
	} {
		if got := pollOf(three, tc.s).actionFor("a", rosterOf(tc.e)); got != tc.want {
			t.Errorf("%s: got action %d, want %d", tc.name, got, tc.want)
		}
	}
}

// Each change is played to its end, one step at a time, with the leader's own decisions.
func TestAChangeOfTheListKeepsAQuorumAndNoVoterOutsideIt(t *testing.T) {
	for _, tc := range []struct{ members, dead, joining, leaving, want string }{
		{"a", "", "d", "", "ad"},
		{"a", "", "d", "a", "d"},
		{"ab", "", "", "b", "a"},
		{"ab", "", "d", "b", "ad"},
		{"abc", "", "d", "c", "abd"},
		{"abc", "c", "d", "c", "abd"},
		{"abc", "b", "d", "c", "abd"},
		{"abc", "c", "", "c", "ab"},
		{"abc", "b", "", "c", "abc"},
		{"abc", "d", "d", "c", "abc"},
	} {
		p, r := poll{
			ledger.Members{Addrs: strings.Split(tc.members, ""), Joining: tc.joining, Leaving: tc.leaving}, map[string]status{},
		}, roster{}
		for _, addr := range p.list.WithJoining() {
			if id := uint64(addr[0]); p.list.Has(addr) {
				r[addr], p.of[addr] = enrolment{ID: id}, status{ID: id, CaughtUp: true}
			} else {
				p.of[addr] = wiped(id)
			}
		}
		delete(p.of, tc.dead)
		for step := range 40 {
			addr := string("abcd"[step%4])
			switch id := p.of[addr].ID; p.actionFor(addr, r) {
			case remove:
				delete(r, addr)
			case admit:
				r[addr], p.of[addr] = enrolment{ID: id, Learner: true}, status{ID: id, CaughtUp: true}
			case promote:
				r[addr] = enrolment{ID: id}
			}
			if next, due := p.nextList(r); due {
				p.list = next
			}
			voters := slices.DeleteFunc(strings.Split("abcd", ""), func(addr string) bool { return !r.votes(addr, r[addr].ID) })
			if count(voters, p.list.Has) < len(voters) || 2*count(voters, func(addr string) bool { return addr != tc.dead }) <= len(voters) {
				t.Fatalf("%+v: the voters are %v under the list %v", tc, voters, p.list.Addrs)
			}
		}
		if got := strings.Join(p.list.Addrs, ""); got != tc.want || !r.hasMajority(p.list) {
			t.Errorf("%+v: it ends with the list %s and the roster %v", tc, got, r)
		}
	}
}

func TestSuccessor(t *testing.T) {
	const ms = time.Millisecond
	voters := rosterOf(enrolment{ID: 1}, enrolment{ID: 2}, enrolment{ID: 3})
	for _, tc := range []struct {
		name      string
		roster    roster
		own, peer latency // The second member is silent.
		want      string
	}{
		{"its disk is slow", voters, latency{100 * ms, 110 * ms}, latency{ms, 3 * ms}, "c"},
		{"one sync was slow", voters, latency{ms, 900 * ms}, latency{ms, ms}, ""},
		{"every disk is slow", voters, latency{100 * ms, 110 * ms}, latency{ms, 90 * ms}, ""},
		{"it is slower, but fast enough", voters, latency{10 * ms, 10 * ms}, latency{ms, ms}, ""},
		{"the fast one has no vote", rosterOf(enrolment{ID: 1}, enrolment{ID: 2},
			enrolment{ID: 3, Learner: true}), latency{100 * ms, 110 * ms}, latency{ms, ms}, ""},
	} {
		p := pollOf(three, status{ID: 1, Latency: tc.own, Roster: tc.roster}, status{}, status{ID: 3, Leader: 1, Latency: tc.peer})
		if got := p.successor("a"); got != tc.want {
			t.Errorf("%s: member %q succeeds, want %q", tc.name, got, tc.want)
		}
	}
}

func TestAStarvedLeaderHandsOverOnlyToAMemberWithCPUToSpare(t *testing.T) {
	const ms = time.Millisecond
	type three = [latencySamples]time.Duration
	leader := estimate(three{120 * ms, 160 * ms, 130 * ms}, three{25 * ms, 30 * ms, 25 * ms})
	if starved := estimate(three{5 * ms, 25 * ms, 5 * ms}, three{0, 0, 7 * ms}); starved.farBelow(leader) {
		t.Errorf("a starved follower, at %v, would take over from %v", starved, leader)
	}
	if idle := estimate(three{2 * ms, 8 * ms, 2 * ms}, three{0, ms / 4, 0}); !idle.farBelow(leader) {
		t.Errorf("an idle follower, at %v, would not take over from %v", idle, leader)
	}
}

// Member a leads, c is far from both others, and b has died.
func TestTheLeadGoesOnlyToAMemberThatStillAnswers(t *testing.T) {
	const ms = time.Millisecond
	slow, quick := latency{95 * ms, 99 * ms}, latency{ms, 2 * ms}
	own := status{ID: 1, Leader: 1, Latency: slow, Roster: rosterOf(enrolment{ID: 1}, enrolment{ID: 2}, enrolment{ID: 3})}
	for name, last := range map[string]answer{
		"it was the leader": {status{ID: 2, Leader: 2, Latency: quick}, time.Now()},
		"it was a follower": {status{ID: 2, Leader: 1, Latency: quick}, time.Now().Add(-latencySamples * sampleInterval)},
	} {
		c := contacts{answers: map[string]answer{"b": last}}
		c.heard("c", status{ID: 3, Leader: 1, Latency: slow})
		p := poll{three, c.latest()}
		if p.of["a"] = own; p.successor("a") != "" {
			t.Errorf("%s, and is handed the lead", name)
		}
	}
	if pollOf(three, own, status{}, status{ID: 3, Unreached: []string{"b"}}).dispensable("a", "c") {
		t.Error("the leader would fall silent, though nobody can be elected without it")
	}
	if !pollOf(three, own, status{}, status{ID: 3, Unreached: []string{"a"}}).dispensable("a", "c") {
		t.Error("a leader on a narrow link would not fall silent")
	}
}
