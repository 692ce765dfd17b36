package member

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
)

// status is what a member tells the others about itself. It is zero for a member that did
// not answer.
type status struct {
	// ID is the etcd ID of the member's current incarnation. It is never used in another.
	ID uint64
	// Members is the list in the member's database or on its disk. A member that has no list
	// reports its seeds, with no Cluster.
	Members ledger.Members
	// HighWaterMark is a write that the member's node has seen acknowledged. It is zero if the node's
	// folder has no superblock.
	HighWaterMark ledger.HighWaterMark `json:"Mark"`
	// Format is that of the ledger, by the node's superblock.
	Format int

	// Waiting says that this incarnation has not joined or bootstrapped a cluster. Until it
	// does, Log, Damaged and Full do not change.
	Waiting bool
	// Log is the end of the freshest log on the member's disk.
	Log position
	// Damaged says that the disk also holds a log that cannot be used.
	Damaged bool
	// Full says that the disk has no space in which to start etcd. Its log is intact.
	Full bool
	// Unbroken says that the member's process has written that log itself, so that it cannot be an old copy.
	Unbroken bool
	// Promised is the last era to which the member has promised itself.
	Promised uint64 `json:"Pledged"`
	// Withdrawn is the fingerprint of a cold start in which the member's log proved to lack
	// what a majority of the disks have seen.
	Withdrawn uint64

	// CaughtUp says that etcd has applied all that was committed when it was admitted.
	CaughtUp bool
	// Backlog is how many committed entries etcd has yet to apply.
	Backlog uint64
	// Voting says that the member votes and answers clients.
	Voting  bool
	Latency latency
	// Sync is how long the member's last fsync took.
	Sync time.Duration
	// Leader is the ID of the leader that the member follows, or 0.
	Leader uint64
	// CutOff says that it has long had none, while another member has.
	CutOff bool
	// Unreached holds the addresses that have long given the member no answer.
	Unreached []string

	// Roster is etcd's own membership, and EtcdCluster its cluster's ID, if this member leads.
	// Each bootstrap draws a new ID.
	Roster      roster
	EtcdCluster uint64
	// Refused holds, by ID, why this leader does not admit a member.
	Refused map[uint64]string

	rtt time.Duration // How long this answer took to come.
}

func (s status) silent() bool { return s.ID == 0 }

func (s status) hasLog() bool { return s.Log != position{} }

// empty reports whether a member waits on a disk that shows no sign of any ledger.
func (s status) empty() bool {
	return s.Waiting && !s.hasLog() && !s.Damaged && s.HighWaterMark == ledger.HighWaterMark{}
}

// foreignTo reports whether the member's disk belongs to another cell than list does.
func (s status) foreignTo(list ledger.Members) bool {
	return s.Members.Cluster != "" && s.Members.Cluster != list.Cluster
}

// position is the last entry of a log. By Raft's own argument, a log that ends
// no earlier than one that holds a committed entry holds that entry too.
type position struct{ Term, Index uint64 }

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// roster holds, by address, the incarnations that etcd counts as its members.
type roster map[string]enrolment

type enrolment struct {
	ID      uint64
	Learner bool
}

// votes reports whether the incarnation id of the member at addr is a voter.
func (r roster) votes(addr string, id uint64) bool { return id != 0 && r[addr] == enrolment{ID: id} }

// hasMajority reports whether a majority of list's members vote, and a commit reaches as many disks.
func (r roster) hasMajority(list ledger.Members) bool {
	return count(list.Addrs, func(addr string) bool { return r.votes(addr, r[addr].ID) }) >= list.Majority() &&
		quorumOf(r.voters()) >= list.Majority()
}

// A poll is one round of asking for statuses. Its methods, here and in coldstart.go and
// reconcile.go, are all the decisions that a member takes.
type poll struct {
	// list is the member list under which the poll was made. The statuses of its members were
	// all given during the poll. Those of other nodes may be up to answerTTL old.
	list ledger.Members
	of   map[string]status
}

// where returns the members whose status satisfies holds.
func (p poll) where(holds func(status) bool) []string {
	return slices.DeleteFunc(slices.Clone(p.list.Addrs), func(addr string) bool { return !holds(p.of[addr]) })
}

func (p poll) foreign(s status) bool { return s.foreignTo(p.list) }

// invitation returns the status of a leader that has enrolled self's current incarnation.
func (p poll) invitation(self string) (leader status, ok bool) {
	for _, peer := range p.of {
		if peer.Roster[self].ID == p.of[self].ID {
			return peer, true
		}
	}
	return status{}, false
}

// refusal returns why a leader does not admit self, or "".
func (p poll) refusal(self string) string {
	for _, addr := range slices.Sorted(maps.Keys(p.of)) {
		if why := p.of[addr].Refused[p.of[self].ID]; why != "" {
			return why
		}
	}
	return ""
}

// newestList returns the latest member list of self's cell that the poll has shown. A member
// whose disk has no list takes one from a seed, or from any node that counts it as a member.
//
// The result is not kept from one poll to the next, and is not passed on, so that a disk
// which was mounted by mistake has no effect once it is gone.
func (p poll) newestList(self string) ledger.Members {
	own := p.of[self]
	newest := own
	for _, addr := range slices.Sorted(maps.Keys(p.of)) {
		switch peer := p.of[addr]; {
		case peer.Members.Cluster == "":
		case newest.Members.Cluster == "":
			if own.Members.Has(addr) || peer.Members.Has(self) {
				newest = peer
			}
		case !peer.foreignTo(newest.Members) &&
			cmp.Or(cmp.Compare(peer.Members.Version, newest.Members.Version), peer.Log.compare(newest.Log)) > 0:
			newest = peer
		}
	}
	return newest.Members
}

// newerFormat returns an error if a member of this cell holds a ledger that this build cannot read.
func (p poll) newerFormat() error {
	for _, addr := range p.where(func(s status) bool { return !p.foreign(s) }) {
		if err := format.Check("the ledger at "+addr, p.of[addr].Format); err != nil {
			return err
		}
	}
	return nil
}

// claimed returns an error if most of the seeds belong to another cell, which counts self as a
// member. The operator meant this node for that cell, so the disk is the mistake. A cold start
// sees that by itself, unless the disk's own list lacks the seeds.
func (p poll) claimed(self string, seeds []string) error {
	claims := func(addr string) bool { return p.foreign(p.of[addr]) && p.of[addr].Members.Has(self) }
	if p.list.Cluster == "" || 2*count(seeds, claims) <= len(seeds) {
		return nil
	}
	return errors.New("this disk belongs to another cell than the control nodes of --join; " +
		"restart this node on its own disk or on an empty one")
}

// led reports whether a member of this cell has a leader.
func (p poll) led() bool {
	return len(p.where(func(s status) bool { return s.Leader != 0 && s.Voting && !p.foreign(s) })) > 0
}

// stranded reports whether self, which runs but has long had no leader, should stop. Stopping
// is always safe. It helps when the cluster has gone on without self, or when the others are
// waiting for self so that they can start cold.
func (p poll) stranded(self string) bool {
	for addr, peer := range p.of {
		replaced := !p.list.Has(addr) && peer.Members.Version < p.list.Version // Its status may be from before its death.
		if peer.Roster != nil && !p.foreign(peer) && !replaced {
			_, invited := p.invitation(self)
			return !invited
		}
	}
	return len(p.where(status.silent)) == 0 && len(p.where(func(s status) bool { return s.Waiting || p.foreign(s) })) > 0
}

func count[T any](items []T, holds func(T) bool) (n int) {
	for _, item := range items {
		if holds(item) {
			n++
		}
	}
	return n
}
