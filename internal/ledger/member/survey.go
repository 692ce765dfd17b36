package member

import (
	"cmp"
	"slices"
)

// standing is what a member tells the others about itself. It is zero for a
// member that did not answer.
type standing struct {
	// ID is the member's identity in this life. It is never used in another.
	ID uint64
	// Waiting says that etcd has not been started in this life. Until it is, Log
	// and Damaged do not change.
	Waiting bool
	// Log is the end of the freshest log on the member's disk.
	Log position
	// Damaged says that the disk also holds a log that cannot be used.
	Damaged bool
	// Full says that the disk has no space in which to start etcd. Its log is intact.
	Full bool
	// CaughtUp says that etcd has applied all that was committed when it was admitted.
	CaughtUp bool
	Pace     pace
	// Roster is the cluster's membership, if this member leads it.
	Roster roster
}

// position is the last entry of a log. By Raft's own argument, a log that ends
// no earlier than one that holds a committed entry holds that entry too.
type position struct{ Term, Index uint64 }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// roster holds, for each member, the identity by which etcd knows it, if any.
type roster []enrolment

type enrolment struct {
	ID      uint64
	Learner bool
}

func (r roster) voters() (n int) {
	for _, e := range r {
		if e.ID != 0 && !e.Learner {
			n++
		}
	}
	return n
}

// trusts reports whether a member may answer clients: it votes, and so do enough
// others that whatever is committed is on a majority of the members' disks.
func (r roster) trusts(member int, id uint64) bool {
	return r[member] == enrolment{ID: id} && r.voters() >= majority(len(r))
}

// survey holds the standing of every member. Its methods are all the decisions
// that a member takes.
type survey []standing

func majority(members int) int { return members/2 + 1 }

// invitation returns the roster of a leader that has enrolled self in this life.
func (s survey) invitation(self int) roster {
	for _, peer := range s {
		if len(peer.Roster) == len(s) && peer.Roster[self].ID == s[self].ID {
			return peer.Roster
		}
	}
	return nil
}

// founder returns the member that must found the cluster anew, or -1 if that is
// not known yet. Every member must have been waiting, in the same life, in two
// surveys in a row: then there was a moment between them when nothing ran
// anywhere, and the logs that they report are all that there is.
func (s survey) founder(before survey) int {
	freshest, damaged := 0, 0
	for i, m := range s {
		if !m.Waiting || len(before) != len(s) || before[i].ID != m.ID {
			return -1
		}
		if m.Damaged {
			damaged++
		}
		if order := m.Log.compare(s[freshest].Log); order > 0 || order == 0 && s[freshest].Full {
			freshest = i
		}
	}
	if damaged >= majority(len(s)) {
		return -1 // A write may be on the damaged disks alone.
	}
	return freshest
}

// stranded reports whether self, which runs but has long had no leader, should
// stop. It is always safe to. It is of use when the cluster has gone on without
// self, or when the others are waiting for self so as to found it anew.
func (s survey) stranded(self int) bool {
	if slices.ContainsFunc(s, func(m standing) bool { return m.Roster != nil }) {
		return s.invitation(self) == nil
	}
	return !slices.ContainsFunc(s, func(m standing) bool { return m.ID == 0 }) &&
		slices.ContainsFunc(s, func(m standing) bool { return m.Waiting })
}

// A chore is the next change that a leader should make to one member's enrolment.
type chore int

const (
	nothing chore = iota
	remove
	admit
	promote
)

// choreFor compares a member's enrolment with its standing, which must have
// been heard after the enrolment was read. Then an identity that differs from
// the member's is one that it has left for good.
func choreFor(e enrolment, m standing) chore {
	switch {
	case m.ID == 0:
		return nothing
	case e.ID != 0 && e.ID != m.ID:
		return remove
	case e.ID == 0 && m.Waiting && !m.Full:
		return admit
	case e.Learner && m.CaughtUp:
		return promote
	default:
		return nothing
	}
}
