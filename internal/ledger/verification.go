package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/format"
)

// A node's own superblock proves nothing if its folder is new, was restored together with the ledger,
// or was last saved before the backup. So a ledger that may be new or restored is unverified, and
// the fence keeps every node out of it, until the stores have verified it.
//
// Each store that finds it unverified checks its superblock, and leaves an approval or an objection in the ledger. A control
// node weighs them, and declares the ledger verified. Any other node may object, but none is waited for. No node saves a high-water mark
// of a ledger that is unverified, so every superblock that can verify one is of a ledger that was itself verified.
const (
	// unverifiedKey holds an [Unverified] for as long as the ledger is so.
	unverifiedKey = "doubt"
	// approvalsPrefix has an [approval] for each store that has found no fault since the ledger became unverified.
	approvalsPrefix = "vouchers/"
	// objectionsPrefix has an [objection] for each node that has refused the ledger. A node that falls
	// silent has not changed its mind, so only a later process of the same name, or the node's removal, takes it back.
	objectionsPrefix = "objections/"
	// objectedKey has no value. Each objection writes it, so that the next one cannot miss it.
	objectedKey = "objected"
	// storageKey holds the [Superblock.Storage] that all of the cell's nodes must have.
	storageKey = "storage"
	// bucketSuperblockKey has no value. It says that a bucket without the cell's superblock is not the cell's.
	bucketSuperblockKey = "bucket-stamped"
)

const (
	// WitnessQuorum is how many stores save each pack, and record each change in their superblocks before it is
	// acknowledged. So if all stores but one verify a ledger, it lacks neither.
	WitnessQuorum = 2
	// objectionGrace is how long enough approvals wait for the stores that have not spoken.
	// A running node finds a ledger in a tenth of it.
	objectionGrace = time.Second
)

// OnDisks is the [Superblock.Storage] of a cell that keeps its packs on its stores.
const OnDisks = "the stores' disks"

// An Unverified is the reason why a node keeps out of a ledger that its own superblock does not refuse.
type Unverified struct {
	Why string `json:"why"`
	// Disputed says that the ledger is refused, and not merely waited for.
	Disputed bool `json:"disputed,omitempty"`
}

func (d *Unverified) Error() string { return d.Why }

func (d *Unverified) needsOperator() bool { return d.Disputed || *d == *ErrUncopied }

var unheard = Unverified{Why: "the ledger has just started, and waits for the stores to verify it"}

// Refused reports whether err says that a ledger is the wrong one for the node.
func Refused(err error) bool {
	unverified, isUnverified := errors.AsType[*Unverified](err)
	_, mismatched := errors.AsType[*Mismatch](err)
	return mismatched || isUnverified && unverified.Disputed
}

// MarkUnverified is the transaction that keeps every node out until the stores have verified the ledger afresh.
// A ledger with no identity needs none, since it gets both together.
func MarkUnverified() Txn {
	return Txn{If: []Compare{Present(IdentityKey)}, Then: []Op{PutJSON(unverifiedKey, unheard), deleteAll(approvalsPrefix)}}
}

// BucketHasSuperblock reports whether the cell's bucket has been given its superblock.
func BucketHasSuperblock(ctx context.Context, kv KV) (bool, error) {
	e, err := read(ctx, kv, bucketSuperblockKey)
	return e.Rev != 0, err
}

// NoteBucketSuperblock records that it has.
func NoteBucketSuperblock(ctx context.Context, kv KV) error {
	if _, err := kv.Do(ctx, Txn{Then: []Op{Put(bucketSuperblockKey, nil)}}); err != nil {
		return fmt.Errorf("note that the bucket has a superblock: %w", err)
	}
	return nil
}

// DropObjection is the step that takes back what a node has said against the ledger.
func DropObjection(name string) Op { return Delete(objectionsPrefix + name) }

// StoresHeardOf returns the names of the stores that a ledger lists, or that have spoken for or against it.
func StoresHeardOf(ctx context.Context, kv KV) ([]string, error) {
	h, err := readReview(ctx, kv)
	names := slices.Collect(maps.Keys(h.approvals))
	for _, n := range h.nodes {
		if n.Role == Store {
			names = append(names, n.Name)
		}
	}
	for name, o := range h.objections {
		if o.Foreign { // No other role objects to another cell's ledger.
			names = append(names, name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), err
}

// HasObjected reports whether the node with a superblock has reached this very ledger, and has refused it for that superblock's cell.
func HasObjected(ctx context.Context, kv KV, s Superblock) (bool, error) {
	e, err := read(ctx, kv, objectionsPrefix+s.Name)
	if err != nil {
		return false, fmt.Errorf("read the objection of %s: %w", s.Name, err)
	}
	o, err := Decode[objection](e)
	return strings.Contains(o.Why, "cell "+s.Cell), err // Every [Mismatch] names the disk's cell.
}

func deleteAll(prefix string) Op { return DeleteRange(prefix, PrefixEnd(prefix)) }

type approval struct {
	Storage string `json:"storage,omitempty"`
	Addr    string `json:"addr,omitempty"`
	// Witness says that the node has obeyed this recovery generation before. A new disk has seen nothing, and proves nothing.
	Witness bool `json:"witness,omitempty"`
	// Audited is the store's [Superblock.Audited].
	Audited Zoning `json:"audited,omitempty"`
}

type objection struct {
	Why string `json:"why"`
	// Foreign says that the disk is another cell's. That counts only against a ledger that
	// has never had a room: any other is a cell in its own right, and the disk is the wrong one.
	Foreign bool `json:"foreign,omitempty"`
	// Overruled says that the ledger went on serving. A later review counts the objection only if its node repeats it.
	Overruled bool `json:"overruled,omitempty"`
}

// A review is all that has been said of a ledger.
type review struct {
	rev        int64
	unverified Entry
	hasRooms   bool
	nodes      []Node
	approvals  map[string]approval
	objections map[string]objection
}

func readReview(ctx context.Context, kv KV) (h review, _ error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{
		Get(unverifiedKey), Get(catalogKey), GetRange(HeadsPrefix, PrefixEnd(HeadsPrefix), 1),
		GetPrefix(NodesPrefix), GetPrefix(approvalsPrefix), GetPrefix(objectionsPrefix),
	}})
	if err != nil {
		return h, fmt.Errorf("read who verifies the ledger: %w", err)
	}
	h.rev, h.unverified, h.hasRooms = res.Rev, res.Ops[0].Entry(), len(res.Ops[1].Entries)+len(res.Ops[2].Entries) > 0
	var errs [3]error
	var nodes map[string]Node
	nodes, errs[0] = decodeAll[Node](NodesPrefix, res.Ops[3].Entries)
	h.approvals, errs[1] = decodeAll[approval](approvalsPrefix, res.Ops[4].Entries)
	h.objections, errs[2] = decodeAll[objection](objectionsPrefix, res.Ops[5].Entries)
	h.nodes = slices.SortedFunc(maps.Values(nodes), func(a, b Node) int { return strings.Compare(a.Name, b.Name) })
	return h, errors.Join(errs[:]...)
}

func decodeAll[T any](prefix string, entries []Entry) (values map[string]T, err error) {
	values = map[string]T{}
	for _, e := range entries {
		if values[strings.TrimPrefix(e.Key, prefix)], err = Decode[T](e); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// standing returns the objections that count against the ledger, and then the others.
func (h review) standing() (counted, others []string) {
	for _, name := range slices.Sorted(maps.Keys(h.objections)) {
		switch o := h.objections[name]; {
		case o.Overruled && h.unverified.Rev != 0:
		case o.Foreign && h.hasRooms:
			others = append(others, o.Why)
		default:
			counted = append(counted, o.Why)
		}
	}
	return counted, others
}

// silentStores returns the stores that must still be heard: none if all have answered, or if so many are witnesses that one of
// them has each pack and each change. All stores but one are enough for that. So are all outside one zone, once they have been audited.
func (h review) silentStores(storage string) (silent []string) {
	stores := slices.DeleteFunc(slices.Clone(h.nodes), func(n Node) bool { return n.Role != Store })
	zoning, witnesses := ZoningOf(stores), 0
	var audited []string
	for _, n := range stores {
		switch v, spoke := h.approvals[n.Name]; {
		case !spoke || v.Storage != storage:
			silent = append(silent, n.Name)
		case v.Witness && v.Audited == zoning:
			audited = append(audited, n.Name)
			fallthrough
		case v.Witness:
			witnesses++
		}
	}
	if len(stores)-witnesses < QuorumOf(stores).Stores || zoning.CoveredBy(audited) {
		return nil
	}
	return silent
}

// complete reports whether no store is left that might object. A ledger that has never had a room cannot know.
func (h review) complete() bool {
	return h.hasRooms && !slices.ContainsFunc(h.nodes, func(n Node) bool {
		_, spoke := h.approvals[n.Name]
		return !spoke && n.Role == Store && n.State != Down
	})
}

// A witness is a node's part in the reviews of every ledger that it meets.
type witness struct {
	name, addr        string
	finisher          Finisher
	bucketSuperblocks func(ctx context.Context, owners []string) ([]Superblock, error)
	bucketHost        string

	mu sync.Mutex // One member's ledger is judged at a time.
	// graceEnds is when the verification of revision graceFor may be lifted, unless more than graceStores stores speak first.
	graceEnds   time.Time
	graceFor    int64
	graceStores int
	disputedAt  time.Time
}

// testify checks a superblock against a ledger, and tells the ledger what it has found. It returns nil if the node may obey it.
func (w *witness) testify(ctx context.Context, kv KV, superblock Superblock) (inspection, error) {
	found, err := superblock.inspect(ctx, kv)
	if mismatch, ok := errors.AsType[*Mismatch](err); ok {
		_ = w.object(ctx, kv, found, mismatch) // The node asks again for as long as it refuses.
	}
	switch {
	case err != nil || found.identity.Format < format.Rolling:
		return found, err
	case found.storage != "" && superblock.Storage != "" && found.storage != superblock.Storage:
		why := fmt.Sprintf("cell %s keeps its recordings on %s, and this node's flags say %s; correct its --s3, or, "+
			"if the bucket is lost, run `kiteline recover` on its replica", found.identity.Cell, found.storage, superblock.Storage)
		return found, &Unverified{Why: why, Disputed: true}
	case found.unverified == nil:
		return found, nil
	}
	if superblock.Role == Store {
		err = w.approve(ctx, kv, found, superblock)
	} else if found.unverified.Disputed {
		err = w.withdraw(ctx, kv, found)
	}
	switch {
	case err != nil:
		return found, err
	case superblock.Role == Control:
		return found, w.judge(ctx, kv, found, superblock.Storage)
	}
	return found, found.unverified
}

func (w *witness) approve(ctx context.Context, kv KV, found inspection, superblock Superblock) error {
	key := approvalsPrefix + w.name
	v := approval{Storage: superblock.Storage, Addr: w.addr, Audited: superblock.Audited}
	v.Witness = superblock.HighWaterMark.Key != "" && superblock.RecoveryGeneration == found.identity.RecoveryGeneration
	e, err := read(ctx, kv, key)
	if earlier, _ := Decode[approval](e); err != nil || e.Rev != 0 && (earlier.Witness || !v.Witness) { // It may be back on its own disk.
		return err
	}
	_, err = kv.Do(ctx, Txn{
		If: append(slices.Clip(found.unchanged), Present(unverifiedKey)), Then: []Op{PutJSON(key, v), DropObjection(w.name)},
	})
	return err
}

// withdraw takes back the objection of an earlier process of the node, which had another disk.
func (w *witness) withdraw(ctx context.Context, kv KV, found inspection) error {
	e, err := read(ctx, kv, objectionsPrefix+w.name)
	if err == nil && e.Rev != 0 {
		_, err = kv.Do(ctx, Txn{If: found.unchanged, Then: []Op{DropObjection(w.name)}})
	}
	return err
}

// object leaves an objection in a ledger that lacks the node's high-water mark. A ledger that is serving is stopped
// by the second, so that one node on a wrong disk stops no other. The first is enough if it has never had a room.
//
// The members judge each other's disks themselves, and another cell's disk matters only for its packs.
func (w *witness) object(ctx context.Context, kv KV, found inspection, m *Mismatch) error {
	foreign := m.Superblock.Cell != m.Ledger.Cell
	if m.Ledger.Format > format.Version || m.Superblock.HoldsLog || foreign && m.Superblock.Role != Store {
		return nil
	}
	key := objectionsPrefix + w.name
	e, err := read(ctx, kv, key)
	if earlier, _ := Decode[objection](e); err != nil || e.Rev != 0 && (!earlier.Overruled || found.unverified == nil) {
		return err
	}
	h, err := readReview(ctx, kv)
	if err != nil {
		return err
	}
	o := objection{Why: fmt.Sprintf("by the superblock of %s, %v", w.name, m), Foreign: foreign}
	h.objections[w.name] = o
	t := Txn{
		If:   append(slices.Clip(found.unchanged), Unchanged(unverifiedKey, h.unverified.Rev), NotSince(objectedKey, h.rev)),
		Then: []Op{Put(objectedKey, nil), Delete(approvalsPrefix + w.name)},
	}
	if counted, _ := h.standing(); len(counted) >= WitnessQuorum || len(counted) > 0 && (!h.hasRooms || h.unverified.Rev != 0) {
		t.Then = append(t.Then, PutJSON(unverifiedKey, Unverified{Why: counted[0], Disputed: true}))
	} else {
		o.Overruled = h.unverified.Rev == 0
	}
	t.Then = append(t.Then, PutJSON(key, o))
	_, err = kv.Do(ctx, t)
	return err
}

// judge declares the ledger verified, or else writes in it why not, for the other nodes to tell their operator.
func (w *witness) judge(ctx context.Context, kv KV, found inspection, storage string) error {
	if !w.mu.TryLock() {
		return found.unverified
	}
	defer w.mu.Unlock()
	if found.unverified.needsOperator() && time.Since(w.disputedAt) < objectionGrace/2 {
		return found.unverified // S3 charges for each request, and packs are large.
	}
	h, err := readReview(ctx, kv)
	if err != nil || h.unverified.Rev == 0 {
		return err
	}
	unverified := w.weigh(ctx, kv, h, storage)
	t := Txn{If: append(slices.Clip(found.unchanged), Unchanged(unverifiedKey, h.unverified.Rev))}
	switch {
	case unverified != nil:
	case h.complete() || w.graceIsOver(h):
		err := w.lift(ctx, unverifiedLedger{kv, t.If}, h, storage)
		if errors.Is(err, ErrChanged) {
			return found.unverified
		}
		if unverified, _ = errors.AsType[*Unverified](err); unverified == nil || !unverified.needsOperator() {
			return err
		}
	default:
		return &unheard
	}
	if unverified.needsOperator() {
		w.disputedAt = time.Now()
	}
	if *unverified != *found.unverified && ctx.Err() == nil {
		t.Then = []Op{PutJSON(unverifiedKey, unverified)}
		_, _ = kv.Do(ctx, t) // It is only the reason, and the next review writes it again.
	}
	return unverified
}

// lift ends a verification, once the ledger has every part that may have been announced. That may outlast the caller's deadline.
func (w *witness) lift(ctx context.Context, kv unverifiedLedger, h review, storage string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	if err := w.finishCommits(ctx, kv, h, storage); err != nil {
		return err
	}
	steps, err := nextTimeline(ctx, kv)
	if err == nil {
		_, err = kv.Do(ctx, Txn{Then: append(steps, Delete(unverifiedKey), deleteAll(approvalsPrefix), Put(storageKey, []byte(storage)))})
	}
	return err
}

// weigh returns nil if nobody objects to the ledger, and enough of those who hold its data have verified it.
func (w *witness) weigh(ctx context.Context, kv KV, h review, storage string) *Unverified {
	counted, others := h.standing()
	if len(counted) > 0 {
		return &Unverified{Why: counted[0], Disputed: true}
	}
	if storage != OnDisks && w.bucketSuperblocks != nil {
		if hasSuperblock, unverified := w.askBucket(ctx, kv, h); hasSuperblock || unverified != nil || !h.hasRooms {
			return unverified
		}
	}
	switch silent := h.silentStores(storage); {
	case len(silent) == 0:
		return nil
	case len(others) > 0:
		return &Unverified{Why: others[0], Disputed: true}
	default:
		return &Unverified{Why: fmt.Sprintf("the ledger has started from its disks, which may be old copies, and waits for %s to verify it; "+
			"start them, on an empty folder under the same name if a disk is lost", strings.Join(silent, ", "))}
	}
}

// askBucket checks the ledger against the superblocks in S3, and reports whether there are any.
func (w *witness) askBucket(ctx context.Context, kv KV, h review) (hasSuperblock bool, _ *Unverified) {
	var owners []string
	for _, n := range h.nodes {
		if n.Role == Control || n.Role == Store {
			owners = append(owners, n.Name)
		}
	}
	hosts, err := ReadBucketHosts(ctx, kv)
	if hosts.Excludes(w.bucketHost) { // A replica's superblocks may be as old as a copy of the ledger.
		return false, &Unverified{Why: fmt.Sprintf("the ledger waits for S3 to verify it, and %s, at which %s asks, may have a replica; %s",
			w.bucketHost, w.name, hosts.Advice())}
	}
	var superblocks []Superblock
	if err == nil {
		superblocks, err = w.bucketSuperblocks(ctx, owners)
	}
	for _, superblock := range superblocks {
		if err == nil {
			_, err = superblock.Check(ctx, kv)
		}
		if superblock.Format > format.Version {
			err = &Mismatch{Ledger: superblock.Identity}
		}
	}
	switch {
	case Refused(err):
		why := fmt.Sprint("by the superblocks in S3, ", err, "; if the bucket is another cell's, give this cell an --s3 of its own")
		return true, &Unverified{Why: why, Disputed: true}
	case err != nil:
		return false, &Unverified{
			Why: "the ledger has started from its disks, which may be old copies, and waits for S3 to verify it: " + err.Error(),
		}
	}
	return len(superblocks) > 0, nil
}

// graceIsOver reports whether the stores that have not spoken have had their time. Stores are often
// started together, so each one that speaks gives the others more.
func (w *witness) graceIsOver(h review) bool {
	stores := len(h.approvals)
	if w.graceFor != h.unverified.Rev || w.graceStores != stores {
		w.graceFor, w.graceStores, w.graceEnds = h.unverified.Rev, stores, time.Now().Add(objectionGrace)
	}
	return time.Now().After(w.graceEnds)
}
