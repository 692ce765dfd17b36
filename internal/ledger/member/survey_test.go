package member

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func waiting(id, term, index uint64) standing {
	return standing{ID: id, Waiting: true, Log: position{term, index}}
}

func damaged(s standing) standing {
	s.Damaged = true
	return s
}

func TestFounder(t *testing.T) {
	for _, tc := range []struct {
		name        string
		before, now survey // Where now is nil, nothing has changed.
		want        int
	}{
		{name: "a new cell", before: survey{waiting(1, 0, 0), waiting(2, 0, 0), waiting(3, 0, 0)}, want: 0},
		{name: "the longest log", before: survey{waiting(1, 0, 0), waiting(2, 5, 90), waiting(3, 5, 80)}, want: 1},
		{name: "a later term beats a longer log", before: survey{waiting(1, 5, 99), waiting(2, 5, 90), waiting(3, 6, 80)}, want: 2},
		{name: "one is silent", before: survey{waiting(1, 5, 9), waiting(2, 5, 9), {}}, want: -1},
		{name: "one still runs", before: survey{waiting(1, 5, 9), waiting(2, 5, 9), {ID: 3}}, want: -1},
		{name: "one is damaged", before: survey{damaged(waiting(1, 0, 0)), waiting(2, 5, 9), waiting(3, 5, 9)}, want: 1},
		{name: "most are damaged", before: survey{damaged(waiting(1, 0, 0)), damaged(waiting(2, 0, 0)), waiting(3, 5, 9)}, want: -1},
		{name: "the first survey", now: survey{waiting(1, 5, 9)}, want: -1},
		{
			name:   "one may have run between the surveys",
			before: survey{waiting(1, 5, 9), waiting(2, 5, 8), waiting(3, 5, 8)},
			now:    survey{waiting(1, 5, 9), waiting(4, 5, 8), waiting(3, 5, 8)},
			want:   -1,
		},
	} {
		if tc.now == nil {
			tc.now = tc.before
		}
		if got := tc.now.founder(tc.before); got != tc.want {
			t.Errorf("%s: member %d founds, want %d", tc.name, got, tc.want)
		}
	}
}

func TestStranded(t *testing.T) {
	self := standing{ID: 1}
	for _, tc := range []struct {
		name string
		s    survey
		want bool
	}{
		{"the others wait", survey{self, waiting(2, 0, 0), waiting(3, 0, 0)}, true},
		{"one waits and one is as lost", survey{self, waiting(2, 0, 0), {ID: 3}}, true},
		{"the silent one may be only cut off", survey{self, waiting(2, 0, 0), {}}, false},
		{"an election is slow", survey{self, {ID: 2}, {ID: 3}}, false},
		{"a leader counts on it", survey{self, {ID: 2, Roster: roster{{ID: 1}, {ID: 2}, {}}}, waiting(3, 0, 0)}, false},
		{"a leader has gone on without it", survey{self, {ID: 2, Roster: roster{{}, {ID: 2}, {ID: 3}}}, {}}, true},
	} {
		if got := tc.s.stranded(0); got != tc.want {
			t.Errorf("%s: stranded is %v", tc.name, got)
		}
	}
}

func TestChoreFor(t *testing.T) {
	for _, tc := range []struct {
		name string
		e    enrolment
		m    standing
		want chore
	}{
		{"silence proves nothing", enrolment{ID: 1}, standing{}, nothing},
		{"it has begun a new life", enrolment{ID: 1}, waiting(2, 0, 0), remove},
		{"its place is free", enrolment{}, waiting(2, 0, 0), admit},
		{"it runs in a cluster that is gone", enrolment{}, standing{ID: 2}, nothing},
		{"it is catching up", enrolment{ID: 2, Learner: true}, standing{ID: 2}, nothing},
		{"it has caught up", enrolment{ID: 2, Learner: true}, standing{ID: 2, CaughtUp: true}, promote},
		{"it votes", enrolment{ID: 2}, standing{ID: 2, CaughtUp: true}, nothing},
	} {
		if got := choreFor(tc.e, tc.m); got != tc.want {
			t.Errorf("%s: got chore %d, want %d", tc.name, got, tc.want)
		}
	}
}

func TestSuccessor(t *testing.T) {
	const ms = time.Millisecond
	voters := roster{{ID: 1}, {ID: 2}, {ID: 3}}
	for _, tc := range []struct {
		name      string
		roster    roster
		own, peer pace // The second member is silent.
		want      int
	}{
		{"its disk is slow", voters, pace{100 * ms, 110 * ms}, pace{ms, 3 * ms}, 2},
		{"one sync was slow", voters, pace{ms, 900 * ms}, pace{ms, ms}, -1},
		{"every disk is slow", voters, pace{100 * ms, 110 * ms}, pace{ms, 90 * ms}, -1},
		{"it is slower, but fast enough", voters, pace{10 * ms, 10 * ms}, pace{ms, ms}, -1},
		{"the fast one has no vote", roster{{ID: 1}, {ID: 2}, {ID: 3, Learner: true}}, pace{100 * ms, 110 * ms}, pace{ms, ms}, -1},
	} {
		s := survey{{ID: 1, Pace: tc.own, Roster: tc.roster}, {}, {ID: 3, Pace: tc.peer}}
		if got := s.successor(0); got != tc.want {
			t.Errorf("%s: member %d succeeds, want %d", tc.name, got, tc.want)
		}
	}
}

func TestAMemberIsOutrunForAWhileAfterAnotherWasFarQuicker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		quick, slow := pace{ms, 3 * ms}, pace{300 * ms, 500 * ms}
		m := &Member{peers: make([]string, 3), answers: make([]atomic.Pointer[answer], 3)}
		for _, step := range []struct {
			what      string
			after     time.Duration
			own, peer pace // A zero peer says nothing.
			outrun    bool
		}{
			{"all are quick", 0, quick, quick, false},
			{"all are slow", 0, slow, slow, false},
			{"it alone is slow", 0, slow, quick, true},
			{"it takes new samples after a handover", answerLife - ms, pace{}, pace{}, true},
			{"it has long heard nobody", ms, slow, pace{}, false},
		} {
			time.Sleep(step.after)
			if step.peer != (pace{}) {
				m.answers[2].Store(&answer{standing{ID: 3, Pace: step.peer}, time.Now()})
			}
			if m.setPace(step.own); m.Outrun() != step.outrun {
				t.Errorf("when %s, outrun is %v", step.what, m.Outrun())
			}
		}
	})
}
