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

// A node's own stamp proves nothing if its folder is new, was restored together with the ledger,
// or was last saved before the backup. So a ledger that may be new or restored is in doubt, and
// the fence keeps every node out of it, until the stores have vouched for it.
//
// Each store that meets the doubt checks its stamp, and leaves a voucher or an objection in the ledger. A control
// node weighs them, and lifts the doubt. Any other node may object, but none is waited for. No node saves a mark
// of a ledger that is in doubt, so every stamp that can vouch is of a ledger that was itself vouched for.
const (
	// doubtKey holds a [Doubt] for as long as there is one.
	doubtKey = "doubt"
	// vouchersPrefix has a [voucher] for each store that has found no fault since the doubt was raised.
	vouchersPrefix = "vouchers/"
	// objectionsPrefix has an [objection] for each node that has refused the ledger. A node that falls
	// silent has not changed its mind, so only a later process of the same name, or the node's removal, takes it back.
	objectionsPrefix = "objections/"
	// objectedKey has no value. Each objection writes it, so that the next one cannot miss it.
	objectedKey = "objected"
	// storageKey holds the [Stamp.Storage] that all of the cell's nodes must have.
	storageKey = "storage"
	// bucketStampedKey has no value. It says that a bucket without the cell's stamp is not the cell's.
	bucketStampedKey = "bucket-stamped"
)

const (
	// WitnessQuorum is how many stores save each pack, and stamp each change before it is
	// acknowledged. So if all stores but one vouch for a ledger, it lacks neither.
	WitnessQuorum = 2
	// objectionGrace is how long enough vouchers wait for the stores that have not spoken.
	// A running node finds a ledger in a tenth of it.
	objectionGrace = time.Second
)

// OnDisks is the [Stamp.Storage] of a cell that keeps its packs on its stores.
const OnDisks = "the stores' disks"

// A Doubt is the reason why a node keeps out of a ledger that its own stamp does not refuse.
type Doubt struct {
	Why string `json:"why"`
	// Disputed says that the ledger is refused, and not merely waited for.
	Disputed bool `json:"disputed,omitempty"`
}

func (d *Doubt) Error() string { return d.Why }

func (d *Doubt) needsOperator() bool { return d.Disputed || *d == *ErrUncopied }

var unheard = Doubt{Why: "the ledger has just started, and waits for the stores to vouch for it"}

// Refused reports whether err says that a ledger is the wrong one for the node.
func Refused(err error) bool {
	doubt, doubted := errors.AsType[*Doubt](err)
	_, mismatched := errors.AsType[*Mismatch](err)
	return mismatched || doubted && doubt.Disputed
}

// RaiseDoubt is the transaction that keeps every node out until the stores have vouched afresh.
// A ledger with no identity needs none, since it gets both together.
func RaiseDoubt() Txn {
	return Txn{If: []Compare{Present(IdentityKey)}, Then: []Op{PutJSON(doubtKey, unheard), deleteAll(vouchersPrefix)}}
}

// BucketStamped reports whether the cell's bucket has been given its stamp.
func BucketStamped(ctx context.Context, kv KV) (bool, error) {
	e, err := read(ctx, kv, bucketStampedKey)
	return e.Rev != 0, err
}

// NoteBucketStamped records that it has.
func NoteBucketStamped(ctx context.Context, kv KV) error {
	if _, err := kv.Do(ctx, Txn{Then: []Op{Put(bucketStampedKey, nil)}}); err != nil {
		return fmt.Errorf("note that the bucket is stamped: %w", err)
	}
	return nil
}

// DropObjection is the step that takes back what a node has said against the ledger.
func DropObjection(name string) Op { return Delete(objectionsPrefix + name) }

func deleteAll(prefix string) Op { return DeleteRange(prefix, PrefixEnd(prefix)) }

type voucher struct {
	Storage string `json:"storage,omitempty"`
	Addr    string `json:"addr,omitempty"`
	// Witness says that the node has obeyed this lineage before. A new disk has seen nothing, and proves nothing.
	Witness bool `json:"witness,omitempty"`
}

type objection struct {
	Why string `json:"why"`
	// Foreign says that the disk is another cell's. That counts only against a ledger that
	// has never had a room: any other is a cell in its own right, and the disk is the wrong one.
	Foreign bool `json:"foreign,omitempty"`
	// Overruled says that the ledger went on serving. A later hearing counts the objection only if its node repeats it.
	Overruled bool `json:"overruled,omitempty"`
}

// A hearing is all that has been said of a ledger.
type hearing struct {
	rev        int64
	doubt      Entry
	hasRooms   bool
	nodes      []Node
	vouchers   map[string]voucher
	objections map[string]objection
}

func readHearing(ctx context.Context, kv KV) (h hearing, _ error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{
		Get(doubtKey), Get(catalogKey), GetRange(HeadsPrefix, PrefixEnd(HeadsPrefix), 1),
		GetPrefix(NodesPrefix), GetPrefix(vouchersPrefix), GetPrefix(objectionsPrefix),
	}})
	if err != nil {
		return h, fmt.Errorf("read who vouches for the ledger: %w", err)
	}
	h.rev, h.doubt, h.hasRooms = res.Rev, res.Ops[0].Entry(), len(res.Ops[1].Entries)+len(res.Ops[2].Entries) > 0
	var errs [3]error
	var nodes map[string]Node
	nodes, errs[0] = decodeAll[Node](NodesPrefix, res.Ops[3].Entries)
	h.vouchers, errs[1] = decodeAll[voucher](vouchersPrefix, res.Ops[4].Entries)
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
func (h hearing) standing() (counted, others []string) {
	for _, name := range slices.Sorted(maps.Keys(h.objections)) {
		switch o := h.objections[name]; {
		case o.Overruled && h.doubt.Rev != 0:
		case o.Foreign && h.hasRooms:
			others = append(others, o.Why)
		default:
			counted = append(counted, o.Why)
		}
	}
	return counted, others
}

// silentStores returns the stores that must still be heard: none if all have answered, or if so
// many are witnesses that one of them has each pack and each change.
func (h hearing) silentStores(storage string) (silent []string) {
	others := 0 // than the witnesses
	for _, n := range h.nodes {
		v, spoke := h.vouchers[n.Name]
		switch {
		case n.Role != Store:
		case !spoke || v.Storage != storage:
			silent = append(silent, n.Name)
			fallthrough
		case !v.Witness:
			others++
		}
	}
	if others < min(WitnessQuorum, h.stores()) {
		return nil
	}
	return silent
}

func (h hearing) stores() (count int) {
	for _, n := range h.nodes {
		if n.Role == Store {
			count++
		}
	}
	return count
}

// complete reports whether no store is left that might object. A ledger that has never had a room cannot know.
func (h hearing) complete() bool {
	return h.hasRooms && !slices.ContainsFunc(h.nodes, func(n Node) bool {
		_, spoke := h.vouchers[n.Name]
		return !spoke && n.Role == Store && n.State != Down
	})
}

// A witness is a node's part in the hearings of every ledger that it meets.
type witness struct {
	name, addr   string
	finisher     Finisher
	bucketStamps func(ctx context.Context, owners []string) ([]Stamp, error)
	bucketHost   string

	mu sync.Mutex // One member's ledger is judged at a time.
	// graceEnds is when the doubt of revision graceFor may be lifted, unless more than graceStores stores speak first.
	graceEnds   time.Time
	graceFor    int64
	graceStores int
	disputedAt  time.Time
}

// testify checks a stamp against a ledger, and tells the ledger what it has found. It returns nil if the node may obey it.
func (w *witness) testify(ctx context.Context, kv KV, stamp Stamp) (inspection, error) {
	found, err := stamp.inspect(ctx, kv)
	if mismatch, ok := errors.AsType[*Mismatch](err); ok {
		_ = w.object(ctx, kv, found, mismatch) // The node asks again for as long as it refuses.
	}
	switch {
	case err != nil || found.identity.Format < format.Version:
		return found, err
	case found.storage != "" && stamp.Storage != "" && found.storage != stamp.Storage:
		why := fmt.Sprintf("cell %s keeps its recordings on %s, and this node's flags say %s; correct its --s3, or, if the bucket is lost, run `kiteline recover` on its replica", found.identity.Cell, found.storage, stamp.Storage)
		return found, &Doubt{Why: why, Disputed: true}
	case found.doubt == nil:
		return found, nil
	}
	if stamp.Role == Store {
		err = w.vouch(ctx, kv, found, stamp)
	} else if found.doubt.Disputed {
		err = w.withdraw(ctx, kv, found)
	}
	switch {
	case err != nil:
		return found, err
	case stamp.Role == Control:
		return found, w.judge(ctx, kv, found, stamp.Storage)
	}
	return found, found.doubt
}

func (w *witness) vouch(ctx context.Context, kv KV, found inspection, stamp Stamp) error {
	key := vouchersPrefix + w.name
	v := voucher{stamp.Storage, w.addr, stamp.Mark.Key != "" && stamp.Lineage == found.identity.Lineage}
	e, err := read(ctx, kv, key)
	if earlier, _ := Decode[voucher](e); err != nil || e.Rev != 0 && (earlier.Witness || !v.Witness) { // It may be back on its own disk.
		return err
	}
	_, err = kv.Do(ctx, Txn{If: append(slices.Clip(found.unchanged), Present(doubtKey)), Then: []Op{PutJSON(key, v), DropObjection(w.name)}})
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

// object leaves an objection in a ledger that lacks the node's mark. A ledger that is serving is stopped
// by the second, so that one node on a wrong disk stops no other. The first is enough if it has never had a room.
//
// The members judge each other's disks themselves, and another cell's disk matters only for its packs.
func (w *witness) object(ctx context.Context, kv KV, found inspection, m *Mismatch) error {
	foreign := m.Stamp.Cell != m.Ledger.Cell
	if m.Ledger.Format > format.Version || m.Stamp.HoldsLog || foreign && m.Stamp.Role != Store {
		return nil
	}
	key := objectionsPrefix + w.name
	e, err := read(ctx, kv, key)
	if earlier, _ := Decode[objection](e); err != nil || e.Rev != 0 && (!earlier.Overruled || found.doubt == nil) {
		return err
	}
	h, err := readHearing(ctx, kv)
	if err != nil {
		return err
	}
	o := objection{Why: fmt.Sprintf("by the stamp of %s, %v", w.name, m), Foreign: foreign}
	h.objections[w.name] = o
	t := Txn{
		If:   append(slices.Clip(found.unchanged), Unchanged(doubtKey, h.doubt.Rev), NotSince(objectedKey, h.rev)),
		Then: []Op{Put(objectedKey, nil), Delete(vouchersPrefix + w.name)},
	}
	if counted, _ := h.standing(); len(counted) >= WitnessQuorum || len(counted) > 0 && (!h.hasRooms || h.doubt.Rev != 0) {
		t.Then = append(t.Then, PutJSON(doubtKey, Doubt{Why: counted[0], Disputed: true}))
	} else {
		o.Overruled = h.doubt.Rev == 0
	}
	t.Then = append(t.Then, PutJSON(key, o))
	_, err = kv.Do(ctx, t)
	return err
}

// judge lifts the doubt, or else writes in it why not, for the other nodes to tell their operator.
func (w *witness) judge(ctx context.Context, kv KV, found inspection, storage string) error {
	if !w.mu.TryLock() {
		return found.doubt
	}
	defer w.mu.Unlock()
	if found.doubt.needsOperator() && time.Since(w.disputedAt) < objectionGrace/2 {
		return found.doubt // S3 charges for each request, and packs are large.
	}
	h, err := readHearing(ctx, kv)
	if err != nil || h.doubt.Rev == 0 {
		return err
	}
	doubt := w.weigh(ctx, kv, h, storage)
	t := Txn{If: append(slices.Clip(found.unchanged), Unchanged(doubtKey, h.doubt.Rev))}
	switch {
	case doubt != nil:
	case h.complete() || w.graceIsOver(h):
		err := w.lift(ctx, inDoubt{kv, t.If}, h, storage)
		if errors.Is(err, ErrChanged) {
			return found.doubt
		}
		if doubt, _ = errors.AsType[*Doubt](err); doubt == nil || !doubt.needsOperator() {
			return err
		}
	default:
		return &unheard
	}
	if doubt.needsOperator() {
		w.disputedAt = time.Now()
	}
	if *doubt != *found.doubt && ctx.Err() == nil {
		t.Then = []Op{PutJSON(doubtKey, doubt)}
		_, _ = kv.Do(ctx, t) // It is only the reason, and the next hearing writes it again.
	}
	return doubt
}

// lift ends a doubt, once the ledger has every part that may have been announced. That may outlast the caller's deadline.
func (w *witness) lift(ctx context.Context, kv inDoubt, h hearing, storage string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	if err := w.finishCommits(ctx, kv, h, storage); err != nil {
		return err
	}
	steps, err := nextTimeline(ctx, kv)
	if err == nil {
		_, err = kv.Do(ctx, Txn{Then: append(steps, Delete(doubtKey), deleteAll(vouchersPrefix), Put(storageKey, []byte(storage)))})
	}
	return err
}

// weigh returns nil if nobody objects to the ledger, and enough of those who hold its data have vouched for it.
func (w *witness) weigh(ctx context.Context, kv KV, h hearing, storage string) *Doubt {
	counted, others := h.standing()
	if len(counted) > 0 {
		return &Doubt{Why: counted[0], Disputed: true}
	}
	if storage != OnDisks && w.bucketStamps != nil {
		if stamped, doubt := w.askBucket(ctx, kv, h); stamped || doubt != nil || !h.hasRooms {
			return doubt
		}
	}
	switch silent := h.silentStores(storage); {
	case len(silent) == 0:
		return nil
	case len(others) > 0:
		return &Doubt{Why: others[0], Disputed: true}
	default:
		return &Doubt{Why: fmt.Sprintf("the ledger has started from its disks, which may be old copies, and waits for %s to vouch for it; "+
			"start them, on an empty folder under the same name if a disk is lost", strings.Join(silent, ", "))}
	}
}

// askBucket checks the ledger against the stamps in S3, and reports whether there are any.
func (w *witness) askBucket(ctx context.Context, kv KV, h hearing) (stamped bool, _ *Doubt) {
	var owners []string
	for _, n := range h.nodes {
		if n.Role == Control || n.Role == Store {
			owners = append(owners, n.Name)
		}
	}
	hosts, err := ReadBucketHosts(ctx, kv)
	if hosts.Excludes(w.bucketHost) { // A replica's stamps may be as old as a copy of the ledger.
		return false, &Doubt{Why: fmt.Sprintf("the ledger waits for S3 to vouch for it, and %s, at which %s asks, may have a replica; %s", w.bucketHost, w.name, hosts.Advice())}
	}
	var stamps []Stamp
	if err == nil {
		stamps, err = w.bucketStamps(ctx, owners)
	}
	for _, stamp := range stamps {
		if err == nil {
			_, err = stamp.Check(ctx, kv)
		}
		if stamp.Format > format.Version {
			err = &Mismatch{Ledger: stamp.Identity}
		}
	}
	switch {
	case Refused(err):
		return true, &Doubt{Why: fmt.Sprint("by the stamps in S3, ", err), Disputed: true}
	case err != nil:
		return false, &Doubt{Why: "the ledger has started from its disks, which may be old copies, and waits for S3 to vouch for it: " + err.Error()}
	}
	return len(stamps) > 0, nil
}

// graceIsOver reports whether the stores that have not spoken have had their time. Stores are often
// started together, so each one that speaks gives the others more.
func (w *witness) graceIsOver(h hearing) bool {
	stores := len(h.vouchers)
	if w.graceFor != h.doubt.Rev || w.graceStores != stores {
		w.graceFor, w.graceStores, w.graceEnds = h.doubt.Rev, stores, time.Now().Add(objectionGrace)
	}
	return time.Now().After(w.graceEnds)
}
