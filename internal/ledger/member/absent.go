package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"kiteline.dev/kiteline/internal/ledger"
)

// A cold start can do without an absent member if two things are proved, whichever minority of
// the disks may be old. journal/bugs/two-of-three-did-not-serve.md has the argument.
//
//   - The freshest log holds all that its own etcd cluster committed. The leader takes the vote from a
//     member that has gone, and keeps in the log who may still vote. Every commit has reached a
//     quorum of those, so it is enough to hear from one in each quorum whose disk cannot be old.
//   - No later cluster has served. The members and the stores promise that (promise.go).

// evictAfter is the silence after which a member loses its vote. One whose process is gone loses it at once.
const evictAfter = 5 * time.Second

// votersKey holds the [electorate].
const votersKey = "voters"

// An electorate holds, by address, the etcd ID of every member that may have a vote. It errs on the side of too many:
// an ID is added before its promotion to a voter, and is dropped only after its removal has taken effect.
//
// After a cold start it holds the members that took part in that start, each with the ID 0. No other member is promoted until
// a majority vote, so that those who took part can always tell among themselves whether that start committed anything.
type electorate struct {
	IDs map[string]uint64 `json:"ids"`
	// Majority says that every commit from here on reaches a majority of the members.
	Majority bool `json:"majority,omitempty"`

	rev int64
}

func (v electorate) admits(addr string) bool {
	_, tookPart := v.IDs[addr]
	return tookPart || v.Majority
}

func (e *etcd) electorate() (electorate, error) {
	entry, err := e.get(votersKey)
	if err != nil {
		return electorate{}, err
	}
	v, err := ledger.Decode[electorate](entry)
	if v.rev = entry.Rev; v.IDs == nil {
		v.IDs = map[string]uint64{}
	}
	return v, err
}

func (e *etcd) commitsOnMajority() bool {
	v, err := e.electorate()
	return err == nil && v.Majority
}

// setElectorate writes v unless the record has changed since v was read.
func (e *etcd) setElectorate(ctx context.Context, v *electorate) error {
	ctx, cancel := e.whileLeading(ctx)
	defer cancel()
	res, err := e.Txn(ctx, ledger.Txn{
		If: []ledger.Compare{ledger.Unchanged(votersKey, v.rev)}, Then: []ledger.Op{ledger.PutJSON(votersKey, v)},
	}.Request())
	if err == nil && !res.Succeeded {
		err = errors.New("another leader has changed it")
	}
	if err != nil {
		return fmt.Errorf("write who may vote: %w", err)
	}
	v.rev = res.Header.Revision
	return nil
}

// enfranchise enters an incarnation in the electorate.
func (e *etcd) enfranchise(ctx context.Context, addr string, id uint64) error {
	v, err := e.electorate()
	if err != nil || v.IDs[addr] == id {
		return err
	}
	if e.roster()[addr].ID != id || !v.admits(addr) {
		return errors.New("it is no longer enrolled, or may not vote yet")
	}
	v.IDs[addr] = id
	return e.setElectorate(ctx, &v)
}

// narrowed returns the electorate as it is, and as it should be without the members that have been removed. due says whether to write that.
func (e *etcd) narrowed(list ledger.Members) (now, next electorate, due bool) {
	now, err := e.electorate()
	next = electorate{IDs: maps.Clone(now.IDs), Majority: now.Majority || e.roster().hasMajority(list)}
	maps.DeleteFunc(next.IDs, func(_ string, id uint64) bool { return id == 0 || e.IsIDRemoved(id) })
	differs := len(next.IDs) < len(now.IDs) || !now.Majority
	return now, next, err == nil && now.rev != 0 && next.Majority && differs
}

// narrow brings the electorate up to date with the roster.
func (e *etcd) narrow(ctx context.Context, list ledger.Members) error {
	now, next, due := e.narrowed(list)
	if !due {
		return nil
	}
	// A member that has not applied a change of the roster could still be elected under the old one.
	// It cannot once it lacks a committed entry, so we first write what is there already.
	if err := e.setElectorate(ctx, &now); err != nil {
		return err
	}
	next.rev = now.rev
	return e.setElectorate(ctx, &next)
}

// answering counts the voters that have answered under the ID that is enrolled.
func (p poll) answering(r roster) int {
	return count(p.list.Addrs, func(addr string) bool { return r.votes(addr, p.of[addr].ID) })
}

func (p poll) canElect(r roster) bool { return p.answering(r) >= quorumOf(r.voters()) }

// lost reports whether no member reaches the one at addr, and the ledger can do without it.
func (p poll) lost(addr string, r roster) bool {
	reaches := func(s status) bool { return s.Voting && !slices.Contains(s.Unreached, addr) }
	isMember := r[addr].ID != 0 && p.list.Has(addr)
	return isMember && p.of[addr].silent() && len(p.where(reaches)) == 0 && p.answering(r) >= p.list.Majority()
}

// accountsFor reports whether every possible quorum of v includes a member that has answered the poll, and whose disk is not an old copy.
//
// A member whose process has not restarted since it wrote its log cannot have an old disk. Among the members that have restarted,
// as many as a minority of the member list may. While that list is changing, a quorum may be only half of it.
func (p poll) accountsFor(v electorate) bool {
	unbroken, restarted, members := 0, 0, len(p.list.Addrs)
	for addr := range v.IDs {
		switch s := p.of[addr]; {
		case s.silent() || s.Damaged || p.foreign(s):
		case s.Unbroken || !s.Waiting:
			unbroken++
		case s.hasLog():
			restarted++
		}
	}
	spare := len(v.IDs) - (members+1)/2 // How many a quorum can do without. A log of format 2 names nobody.
	return spare >= 0 && unbroken+max(0, restarted-(members-1)/2) > spare
}

// present returns the members of this cell that have answered.
func (p poll) present() []string {
	return p.where(func(s status) bool { return !s.silent() && !p.foreign(s) })
}

// blocksColdStart reports whether the members that answer could make a cold start without the absent ones, if only self stopped
// its etcd. The caller has seen that self has long had no leader.
func (p poll) blocksColdStart(self string, e *etcd) bool {
	r, majority := e.roster(), p.list.Majority()
	present, leaders := p.present(), p.where(func(s status) bool { return s.Roster != nil })
	if len(present) < majority || len(present) == len(p.list.Addrs) || len(leaders) > 0 {
		return false
	}
	v, err := e.electorate()
	if v.IDs[self] != p.of[self].ID || len(p.where(func(s status) bool { return s.Waiting })) >= majority {
		return true // It has no vote, or too few others have.
	}
	return err == nil && !p.canElect(r) && p.accountsFor(v) && e.hasStores()
}

// participants returns the members that a cold start counts on for its first majority.
func (p poll) participants() []string {
	if len(p.where(status.silent)) == 0 {
		return p.list.Addrs
	}
	return p.where(func(s status) bool { return p.competes(s) && !s.Full && !s.Damaged })
}

// deserted reports whether those who took part in a cold start can no longer make a majority, while others could.
func (p poll) deserted(v electorate) bool {
	present := p.present()
	return count(present, v.admits) < p.list.Majority() && len(present) >= p.list.Majority()
}

// candidateOfMajority returns the member whose log a cold start should use, when some members have not answered the poll. It returns ""
// unless a majority have logs and have all been waiting. Whether that log is enough is known only once it has been read.
func (p poll) candidateOfMajority(before poll) string {
	hindering := p.where(func(s status) bool {
		return !s.silent() && !p.foreign(s) && (!s.Waiting || s.Withdrawn == p.fingerprint())
	})
	if len(p.where(status.silent)) == 0 || len(p.participants()) < p.list.Majority() ||
		len(hindering) > 0 || p.fingerprint() != before.fingerprint() {
		return ""
	}
	return p.freshest(p.where(p.competes))
}

// evidence is what a log says about who must answer, before it may start the ledger without some member.
type evidence struct {
	list   ledger.Members
	voters electorate
	scope  string
	stores []string
}

func (e *etcd) evidence() (*evidence, error) {
	list, listErr := e.members()
	voters, votersErr := e.electorate()
	entry, entryErr := e.get(ledger.IdentityKey)
	identity, identityErr := ledger.Decode[ledger.Identity](entry)
	nodes, err := e.KV().Range(context.Background(), []byte(ledger.NodesPrefix),
		[]byte(ledger.PrefixEnd(ledger.NodesPrefix)), mvcc.RangeOptions{})
	if err = errors.Join(listErr, votersErr, entryErr, identityErr, err); err != nil {
		return nil, err
	}
	found := &evidence{list: list, voters: voters, scope: scopeOf(identity)}
	for _, kv := range nodes.KVs {
		if n, err := ledger.DecodeNode(entryOf(kv)); err != nil {
			return nil, err
		} else if n.Role == ledger.Store && !slices.Contains(found.stores, n.Addr) {
			found.stores = append(found.stores, n.Addr)
		}
	}
	return found, nil
}

// hasStores reports whether the ledger lists any store. A cold start that lacks a member needs the stores' promises,
// so in a cell without stores no member should lose its vote.
func (e *etcd) hasStores() bool {
	found, err := e.evidence()
	return err == nil && len(found.stores) > 0
}

// errUnproved ends a bootstrap that cannot do without the absent members.
var errUnproved = errors.New("the others cannot start without them")

// mayGoWithout returns nil if a log with this evidence may start the ledger without the members that
// are silent in p. It changes nothing.
func (m *Member) mayGoWithout(ctx context.Context, p poll, found *evidence, promise promise) error {
	if found.list.Version != p.list.Version || !p.accountsFor(found.voters) {
		return fmt.Errorf("%w, since they may hold the only sound copy of the last writes", errUnproved)
	}
	if !m.membersPromise(ctx, p, promise, dryRun) {
		return fmt.Errorf("%w, since a later start may have served", errUnproved)
	}
	if !m.storesPromise(ctx, found, promise, dryRun) {
		return fmt.Errorf("%w, unless most of the stores are up and know of no later start", errUnproved)
	}
	return nil
}
