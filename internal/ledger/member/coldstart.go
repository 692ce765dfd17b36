package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
)

// errWithdrawn and errNewerList end a bootstrap whose log is sound, but may not be used.
var (
	errWithdrawn = errors.New("this member's log lacks writes that a majority of the disks have seen")
	errNewerList = errors.New("this member's log holds a newer member list")
)

// fingerprint identifies a cold start by its list and by the incarnations that take part.
func (p poll) fingerprint() uint64 {
	sum := p.list.Version
	for _, addr := range p.list.Addrs {
		sum += p.of[addr].ID
	}
	return sum
}

// competes reports whether a member has a usable log of the poll's cell.
func (p poll) competes(s status) bool { return s.hasLog() && !p.foreign(s) }

// witnessesNeeded returns how many members must have a log from which the ledger descends.
// That is a majority, or else most of the disks are lost or wrong, and an acknowledged write
// may be on none of the rest. A ledger that is in none of their superblocks has not served yet, or
// comes from a build without superblocks, and then any log will do.
func (p poll) witnessesNeeded() int {
	if len(p.where(func(s status) bool { return s.HighWaterMark != ledger.HighWaterMark{} || p.foreign(s) })) == 0 {
		return 1
	}
	return p.list.Majority()
}

// candidate returns the member that must bootstrap the cluster, or else why none may yet.
//
// Every member must have been waiting, in the same incarnation, in two polls in a row. Then
// there was a moment between them when nothing ran, and the logs that they report are all that
// there is. A member on another cell's disk counts as one that waits on an empty disk.
// forced waives the checks that enough of the disks are left.
func (p poll) candidate(before poll, forced bool) (string, error) {
	force := "kiteline node force-quorum --secret-file FILE --join " + strings.Join(p.list.Addrs, ",")
	switch silent := p.where(status.silent); {
	case len(silent) > 0 && p.list.Cluster == "":
		return "", fmt.Errorf("no answer from %v; this disk is empty, and a new cell starts once all the control nodes of --join are up", silent)
	case len(silent) > 0:
		return "", fmt.Errorf("no answer from %v; start them, on an empty disk if theirs is lost; if they are gone for good, run `%s`",
			silent, force)
	}
	if running := p.where(func(s status) bool { return !s.Waiting && !p.foreign(s) }); len(running) > 0 {
		return "", fmt.Errorf("%v still run, and have not admitted this member", running)
	}
	if p.fingerprint() != before.fingerprint() {
		return "", errors.New("a member has just restarted")
	}

	var able []string
	switch logs, damaged := p.where(p.competes), p.where(func(s status) bool { return s.Damaged && !p.foreign(s) }); {
	case len(p.where(status.empty)) == len(p.list.Addrs) && p.list.Cluster == "":
		if differ := p.where(func(s status) bool { return !slices.Equal(s.Members.Addrs, p.list.Addrs) }); len(differ) > 0 {
			return "", fmt.Errorf("%v have another --join; a new cell needs the same on all its members", differ)
		}
		able = p.list.Addrs
	case forced:
		able = logs
	case len(logs) >= p.witnessesNeeded() && len(damaged) < p.list.Majority():
		able = p.where(func(s status) bool { return p.competes(s) && s.Withdrawn != p.fingerprint() })
	}
	if len(p.where(status.empty)) == len(p.list.Addrs) && len(able) == 0 {
		holders := slices.DeleteFunc(slices.Sorted(maps.Keys(p.of)), func(addr string) bool {
			return p.of[addr].Members.Cluster != p.list.Cluster
		})
		return "", fmt.Errorf("the members' disks are all empty, but %v have the log of a cell that they belong to; restart the members "+
			"on their right disks; to start afresh, stop those nodes too", holders)
	}
	if len(able) == 0 {
		return "", fmt.Errorf("no majority of the members' disks hold one ledger (%s), so nothing on them is changed; "+
			"restart the members on their right disks; if those are lost, run `%s`", p.describeDisks(), force)
	}
	return p.freshest(able), nil
}

// freshest returns the member with the freshest log. Of equal ones it prefers a disk with space.
func (p poll) freshest(able []string) string {
	best := able[0]
	for _, addr := range able {
		if order := p.of[addr].Log.compare(p.of[best].Log); order > 0 || order == 0 && p.of[best].Full {
			best = addr
		}
	}
	return best
}

func (p poll) describeDisks() string {
	var each []string
	for _, addr := range p.list.Addrs {
		each = append(each, addr+": "+p.describe(p.of[addr]))
	}
	return strings.Join(each, "; ")
}

func (p poll) describe(s status) string {
	switch {
	case s.silent():
		return "no answer"
	case p.foreign(s):
		return "the disk of another cell"
	case !s.Waiting:
		return "running, with this cell's log"
	case s.Damaged:
		return "a damaged log"
	case !s.hasLog():
		return "an empty disk"
	case s.Withdrawn == p.fingerprint():
		return "a log that lacks writes which other disks have seen"
	}
	return fmt.Sprintf("this cell's log, up to entry %d", s.Log.Index)
}

// bootstrap starts an etcd that is the only member of a new cluster, from a copy of the
// freshest log, which the member at source has.
//
// What a log holds is known only once etcd has applied its tail. So the copy is provisional
// until it has been checked against the poll: it talks to nobody, no later cold start counts
// it, and it is deleted if the check fails.
func (m *Member) bootstrap(
	ctx context.Context, in *incarnation, p poll, source string, forced bool,
) (e *etcd, list ledger.Members, err error) {
	cfg, from, log := m.serverConfig(in.id), in.disk.freshest, p.of[source].Log
	entries := in.disk.log
	if source != m.cfg.Self {
		from = filepath.Join(m.cfg.Dir, borrowedFolder)
		defer func() { _ = os.RemoveAll(from) }() // The next bootstrap tries again.
		if err := cmp.Or(os.RemoveAll(from), m.borrowLog(ctx, source, p.of[source], from)); err != nil {
			return nil, list, fmt.Errorf("copy it from there: %w", err)
		}
		if entries, err = readLog(from); err != nil {
			return nil, list, fmt.Errorf("bootstrap the ledger from %s: %w", from, err)
		}
	}
	next := p.nextPromise(log, in.id)
	if err = reissue(from, entries, cfg.DataDir, etcdMember(in.id, m.cfg.Self), next.Era*era); err == nil {
		e, err = m.start(cfg)
	}
	if err != nil {
		if !space.IsFull(err) && source == m.cfg.Self { // A full disk says nothing about the log.
			m.disk.condemn(from)
		}
		_ = os.RemoveAll(cfg.DataDir) // It is only a copy.
		return nil, list, fmt.Errorf("bootstrap the ledger from %s: %w", from, err)
	}
	if list, err = m.check(ctx, e, p, forced); err == nil {
		err = m.begin(ctx, e, in, p, next, forced)
	}
	if err != nil {
		e.stop()
		m.disk.delete(cfg.DataDir)
		return nil, list, err
	}
	if from == "" {
		m.cfg.Log.Warn("every member's disk is empty, so this is a new cell; if it should not be, stop the control nodes and mount their disks",
			"members", list.Addrs)
	} else {
		m.cfg.Log.Info("bootstrapped the ledger from the freshest log", "of", source, "term",
			log.Term, "index", log.Index, "forced", forced, "absent", p.where(status.silent))
	}
	return e, list, nil
}

// begin makes the provisional etcd e the first of a new era, once all who must have promised themselves to it.
func (m *Member) begin(ctx context.Context, e *etcd, in *incarnation, p poll, next promise, forced bool) error {
	found, err := e.evidence()
	if err != nil {
		return err
	}
	how, partial := ifItSaves, len(p.where(status.silent)) > 0
	if partial {
		how, in.evidence = durable, found
		if err := m.mayGoWithout(ctx, p, found, next); err != nil {
			return err
		}
	}
	first := electorate{IDs: map[string]uint64{}, rev: found.voters.rev}
	for _, addr := range p.participants() {
		first.IDs[addr] = 0
	}
	first.IDs[m.cfg.Self] = in.id
	if err := cmp.Or(e.setElectorate(ctx, &first), e.markUnverified(ctx)); err != nil {
		return err
	}
	if !m.membersPromise(ctx, p, next, how) {
		return errors.New("a member has restarted, or has promised itself to another start")
	}
	// After a forced start, the stores' promise keeps the members that were dropped from starting by themselves.
	if (partial || forced) && !m.storesPromise(ctx, found, next, durable) && partial {
		return errors.New("the stores have not promised themselves to this start")
	}
	return confirm(e.Cfg.DataDir)
}

// check decides whether the provisional etcd e may become the cell's ledger. If so, it
// returns the member list, which is then both in e and on the disk.
func (m *Member) check(ctx context.Context, e *etcd, p poll, forced bool) (ledger.Members, error) {
	for !e.leads() || e.sync(ctx) != nil {
		if !clock.Sleep(ctx, tick) || e.stopped() {
			return ledger.Members{}, errors.New("etcd stopped before it had applied its log")
		}
	}
	if !forced && p.list.Cluster != "" {
		witnesses := p.where(func(s status) bool { return p.competes(s) && e.holds(s.HighWaterMark) })
		if len(witnesses) < p.witnessesNeeded() {
			return ledger.Members{}, errWithdrawn
		}
	}
	logged, err := e.members()
	if err != nil {
		return logged, err
	}
	if logged.Version > p.list.Version && !slices.Equal(logged.Addrs, p.list.Addrs) {
		// The members of the newer list may hold newer writes, and have not been heard.
		return logged, errors.Join(errNewerList, m.disk.saveList(logged))
	}
	list := logged
	if logged.Rev == 0 || logged.Version < p.list.Version {
		list, list.Rev = p.list, logged.Rev
		if list.Cluster == "" {
			list.Cluster = rand.Text()
		}
		if list, err = e.setMembers(ctx, list); err != nil {
			return list, err
		}
	}
	return list, m.disk.saveList(list)
}
