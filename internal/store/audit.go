package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/store/disk"
)

const (
	// absentAfter is how long a store may be down, or its disk may fail, before others take over its
	// packs. A restart or an upgrade should move nothing.
	absentAfter = 30 * time.Second
	// lastAuditTimeout is ample for what a drain has left out, and does not hold up a store that lacks much more.
	lastAuditTimeout = 10 * time.Second
)

// An auditor brings the disk in line with the ledger, which says what is kept,
// and with the packs' homes, which say where.
type auditor struct {
	*store
	witness   witness
	pace      *rate.Limiter
	downSince map[string]time.Time
	present   []ledger.Node
	// gapped holds the pack ranges with packs that a recovery did not find. Any store that comes up may have them.
	gapped map[pack.Range]bool
	// lost counts the packs of a pack range of which no store has a sound copy.
	lost map[pack.Range]int
	// absent names a pack of which this audit has found no copy at all, though every store answered.
	absent  atomic.Pointer[error]
	folders folderWatch
	last    bool // No audit follows this one.
	zones   zoneAudit
	// wasWhole says that an audit of this disk has left nothing to copy.
	wasWhole bool
}

func newAuditor(s *store, w witness) *auditor {
	return &auditor{
		store: s, witness: w, pace: rate.NewLimiter(maxRestoreRate, restoreBurst), downSince: map[string]time.Time{},
		gapped: map[pack.Range]bool{}, lost: map[pack.Range]int{}, folders: folderWatch{versions: map[pack.Range]disk.Version{}},
	}
}

// A rangePlan is what an audit found to do in one pack range.
type rangePlan struct {
	packRange       pack.Range
	wanted, surplus []feed.PackID
	// exposed have their homes elsewhere, and too few copies there.
	exposed []feed.PackID
}

func (p rangePlan) lacking() int { return len(p.wanted) + len(p.exposed) }

// audit counts all that the disk lacks before it copies any of it, and only a pass that finds
// nothing lacking says so. A pass may take hours, and packs are saved meanwhile.
func (a *auditor) audit(ctx context.Context) error {
	if self, _ := a.mirror.Node(a.name); self.Role != ledger.Store {
		a.distrustDisk()
		return nil // It would be the home of no pack, and so seem whole.
	}
	if err := a.holdFolder(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		a.distrustDisk()
		return err
	}
	if replaced, err := a.disk.Reopen(); replaced {
		a.distrustDisk()
		if err := cmp.Or(err, a.holdFolder()); err != nil {
			return fmt.Errorf("the store's folder is gone or cannot be read: %w", err)
		}
		a.log.Error("the store's folder was emptied or replaced while it ran, and will be refilled from the other stores")
	}
	for _, packRange := range a.folders.changed(a.disk, a.last) {
		a.diskState.auditAgain(packRange)
	}
	listed := a.mirror.Nodes(ledger.Store)
	a.zones.begin(listed)
	a.updateHomes(listed, time.Now())
	plans, wanting, uncounted := a.survey(ctx)
	if uncounted != nil {
		a.metrics.wanting.Set(math.NaN())
	} else {
		a.metrics.wanting.Set(float64(wanting))
	}
	if slices.ContainsFunc(plans, a.bringsPacks) {
		a.caughtUp.Store(false)
		a.covers.Store(nil)
	}
	err, left := uncounted, 0
	a.absent.Store(nil)
	for _, plan := range plans {
		if a.absentIsBack() && !a.last {
			a.diskState.auditAllBut(nil)
			return err
		}
		// The other stores may have started, or made their copies, since the survey.
		missing, lost, failure := a.restoreAll(ctx, append(plan.wanted, a.exposed(ctx, plan.packRange, plan.exposed)...))
		if delete(a.lost, plan.packRange); lost > 0 {
			a.lost[plan.packRange] = lost
		}
		if failure = errors.Join(failure, a.shed(ctx, plan.packRange, plan.surplus)); failure != nil {
			a.diskState.auditAgain(plan.packRange)
		}
		err, left = cmp.Or(err, failure), left+missing
	}
	if absent := a.absent.Load(); absent != nil || uncounted == nil {
		a.lostPack.Store(absent)
	}
	// A ledger that is out of reach for a moment says nothing against the disk.
	if _, unreadable := errors.AsType[*fs.PathError](uncounted); unreadable || left > 0 {
		a.caughtUp.Store(false)
	} else if uncounted == nil {
		a.caughtUp.Store(true)
		a.wasWhole = true
		a.zones.finish()
	}
	var covered []string
	for _, s := range a.mirror.Nodes(ledger.Store) {
		if a.isAbsent(s.Name) && err == nil {
			covered = append(covered, s.Name)
		}
	}
	a.covers.Store(&covered)
	return err
}

// bringsPacks reports whether a plan wants more than the packs that no store had at the last try.
func (a *auditor) bringsPacks(plan rangePlan) bool { return plan.lacking() > a.lost[plan.packRange] }

// distrustDisk forgets what the audits so far have found.
func (a *auditor) distrustDisk() {
	a.wasWhole = false
	a.caughtUp.Store(false)
	a.covers.Store(nil)
	a.metrics.wanting.Set(math.NaN())
	a.zones.forget()
	a.diskState.auditAllBut(nil)
}

// finish is the last audit of a store that was drained, perhaps for a backup. That was sent no new packs, and went on erasing.
// Without the tombstones, a recovery from it would know nothing of the rooms that it has erased, or only half.
func (a *auditor) finish(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastAuditTimeout)
	defer cancel()
	a.last = true
	if err := a.audit(ctx); err != nil {
		a.log.Warn("this store stops without some packs that belong on it, so its folder is no complete backup", "err", err)
	}
}

// survey plans the pack ranges that are due for an audit, and counts the kept packs that belong here and are not.
func (a *auditor) survey(ctx context.Context) (plans []rangePlan, wanting int, err error) {
	writers, err := ledger.Writers(ctx, a.kv)
	for _, w := range writers {
		for _, packRange := range a.diskState.startAudit(w.ID, w.Settled) {
			plan, failure := a.planRange(ctx, w, packRange, min(packRange.First+pack.RangeSize, w.Settled))
			if plans, wanting = append(plans, plan), wanting+plan.lacking(); failure != nil {
				a.diskState.auditAgain(packRange)
				err = cmp.Or(err, failure)
			}
		}
		unsettled, failure := a.planUnsettled(ctx, w)
		err = cmp.Or(err, failure)
		for _, plan := range unsettled {
			// Later these are mostly third copies on their way, and can wait until they are settled.
			if wanting += plan.lacking(); plan.lacking() > 0 && (a.last || !a.caughtUp.Load() || a.zones.due()) {
				plans = append(plans, plan)
			}
		}
	}
	return plans, wanting, err
}

// planUnsettled deals with the packs that are committed and not settled yet.
func (a *auditor) planUnsettled(ctx context.Context, w ledger.Writer) (plans []rangePlan, _ error) {
	for marked := w.Marked; len(marked) > 0; {
		plan := rangePlan{packRange: pack.RangeOf(feed.PackID{Writer: w.ID, Seq: marked[0]})}
		held, err := a.disk.List(plan.packRange)
		if err != nil {
			return plans, err
		}
		for ; len(marked) > 0 && marked[0] < plan.packRange.First+pack.RangeSize; marked = marked[1:] {
			switch id := plan.packRange.Pack(marked[0]); {
			case has(held, id.Seq):
			case a.isHome(id):
				plan.wanted = append(plan.wanted, id)
			default:
				plan.exposed = append(plan.exposed, id)
			}
		}
		plan.exposed = a.exposed(ctx, plan.packRange, plan.exposed)
		plans = append(plans, plan)
	}
	return plans, nil
}

// keepsPacks reports whether a store can be relied on for its share.
func keepsPacks(s ledger.Node) bool { return s.State != ledger.Down && !s.DiskFails }

// declareDisk returns the chore that keeps [ledger.Node.DiskFails] true in the record of the store's present run.
func (s *store) declareDisk(run func() uint64) chore {
	return func(ctx context.Context) (err error) {
		if self, _ := s.mirror.Node(s.name); self.Run == run() && self.DiskFails != s.diskFails() {
			self.DiskFails = !self.DiskFails
			_, err = s.kv.Do(ctx, ledger.SetState(self, self.State))
		}
		return err
	}
}

// updateHomes finds the stores that count as homes. This one always does: as the home of no pack, it would seem whole.
// A store that has yet to be whole waits for none that is down, since it cannot know for how long that one has been.
func (a *auditor) updateHomes(listed []ledger.Node, now time.Time) {
	present := slices.DeleteFunc(slices.Clone(listed), func(s ledger.Node) bool {
		if keepsPacks(s) || s.Name == a.name {
			delete(a.downSince, s.Name)
			return false
		}
		if a.downSince[s.Name] = cmp.Or(a.downSince[s.Name], now); !a.wasWhole {
			a.downSince[s.Name] = now.Add(-absentAfter)
		}
		return now.Sub(a.downSince[s.Name]) >= absentAfter
	})
	if !slices.EqualFunc(present, a.present, func(x, y ledger.Node) bool { return x.Name == y.Name && x.Zone == y.Zone }) {
		a.diskState.auditAllBut(nil)
		a.covers.Store(nil)
	}
	if !slices.EqualFunc(present, a.present, func(x, y ledger.Node) bool { return x.Rev == y.Rev }) {
		for packRange := range a.gapped {
			a.diskState.auditAgain(packRange)
		}
	}
	a.present = present
}

// planRange deals with the packs of a pack range before end, which are settled. It deletes the void ones itself.
func (a *auditor) planRange(ctx context.Context, w ledger.Writer, packRange pack.Range, end uint64) (rangePlan, error) {
	plan := rangePlan{packRange: packRange}
	voids, err := ledger.Voids(ctx, a.kv, packRange.Writer, packRange.First, end)
	if err != nil {
		return plan, err
	}
	a.folders.note(a.disk, packRange)
	held, err := a.disk.List(packRange)
	if err != nil {
		return plan, err
	}
	// A pack that a recovery did not find is wanted only if a store has come back with it.
	elsewhere := sync.OnceValue(func() []uint64 {
		a.gapped[packRange] = true
		return slices.Concat(slices.Collect(maps.Values(a.listPeers(ctx, packRange)))...)
	})
	collect := slices.ContainsFunc(voids, func(seq uint64) bool { return a.disk.HasFile(packRange.Pack(seq)) })
	if collect && a.witness.confirmVoids(ctx, a.kv, packRange.Writer, voids) != nil {
		collect = false
		a.diskState.auditAgain(packRange)
	}
	for seq := packRange.First; seq < end; seq++ {
		id := packRange.Pack(seq)
		switch here := has(held, seq); {
		case has(voids, seq):
			if collect && a.disk.HasFile(id) {
				err = errors.Join(err, a.delete(id, a.disk.DeleteFile, a.metrics.collected))
			}
		case a.diskState.isDamaged(id):
			plan.wanted = append(plan.wanted, id)
		case here && !a.isHome(id):
			plan.surplus = append(plan.surplus, id)
		case !here && a.isHome(id) && (!w.Misses(seq) || slices.Contains(elsewhere(), seq)):
			plan.wanted = append(plan.wanted, id)
		case !here && !w.Misses(seq):
			plan.exposed = append(plan.exposed, id)
		}
	}
	plan.exposed = a.exposed(ctx, packRange, plan.exposed)
	return plan, err
}

func has[T cmp.Ordered](sorted []T, v T) bool {
	_, found := slices.BinarySearch(sorted, v)
	return found
}

func (a *auditor) isHome(id feed.PackID) bool {
	return bucket.IsHome(id, a.present, a.name)
}

// restoreAll returns how many of the packs are still to be had from some store, how many from none,
// and the first reason why any was not restored.
func (a *auditor) restoreAll(ctx context.Context, ids []feed.PackID) (int, int, error) {
	var restored, lost atomic.Int64
	err := inParallel(len(ids), func(i int) error {
		if err := a.restore(ctx, ids[i]); err != nil {
			if errors.Is(err, bucket.ErrNoCopy) {
				lost.Add(1)
			}
			return fmt.Errorf("restore pack %s: %w", ids[i], err)
		}
		restored.Add(1)
		return nil
	})
	if n := restored.Load(); n > 0 {
		a.log.Info("restored packs from other stores", "packs", n, "first", ids[0])
	}
	return len(ids) - int(restored.Load()+lost.Load()), int(lost.Load()), err
}

func (a *auditor) restore(ctx context.Context, id feed.PackID) error {
	save := a.disk.Put
	if a.diskState.isDamaged(id) {
		save = a.disk.Replace // It needs no more space than the reserve has.
	} else if err := a.disk.Full(); err != nil {
		return err // Fetching a pack only to refuse it would load the other stores for nothing.
	}
	data, err := a.peers.Fetch(ctx, id)
	if _, unreadable := pack.Contents(id, data); errors.Is(err, bucket.ErrNoCopy) && unreadable == nil && !a.diskState.isDamaged(id) {
		// The entries that are sound need their copies all the same.
		defer a.eraser.arrived(id)
		defer a.check(id)
		return errors.Join(err, save(id, data))
	} else if errors.Is(err, bucket.ErrNoCopy) && data == nil {
		err = fmt.Errorf("%w; bring back a disk that has it, or, if it is lost, go on without it by `kiteline recover --force`", err)
		if !a.diskState.isDamaged(id) && a.absent.Load() == nil && a.noPeerLists(ctx, id) {
			a.absent.Store(&err)
		}
		return err
	} else if err != nil {
		return err
	}
	if err := save(id, data); err != nil {
		return err
	}
	a.diskState.cleared(id)
	a.eraser.arrived(id)
	a.metrics.restored.Inc()
	return a.awaitTurn(ctx, len(data))
}

// noPeerLists tells a pack that is gone from one whose copies are all damaged. Only the first can be given up by a recovery.
func (a *auditor) noPeerLists(ctx context.Context, id feed.PackID) bool {
	for _, seqs := range a.listPeers(ctx, pack.RangeOf(id)) {
		if has(seqs, id.Seq) {
			return false
		}
	}
	return true
}

// listPeers returns what each other store that is up and answers has in a pack range.
func (s *store) listPeers(ctx context.Context, packRange pack.Range) map[string][]uint64 {
	holdings := map[string][]uint64{}
	for _, other := range s.mirror.Nodes(ledger.Store) {
		if other.Name != s.name && other.State == ledger.Up {
			if seqs, err := s.peers.List(ctx, other, packRange); err == nil {
				holdings[other.Name] = seqs
			}
		}
	}
	return holdings
}

// holdersOf returns the stores whose holdings have a pack.
func holdersOf(seq uint64, stores []ledger.Node, holdings map[string][]uint64) []ledger.Node {
	return slices.DeleteFunc(slices.Clone(stores), func(s ledger.Node) bool { return !has(holdings[s.Name], seq) })
}

func (a *auditor) delete(id feed.PackID, remove func(feed.PackID) error, count interface{ Inc() }) error {
	if err := remove(id); err != nil {
		return err
	}
	a.diskState.cleared(id)
	count.Inc()
	return nil
}
