package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// roomPrefixes cover every key that belongs to a room. A rebuilt ledger has none of them.
var roomPrefixes = []string{
	SeatsPrefix, PlacePrefix, HeadsPrefix, RevocationsPrefix, RestreamsPrefix, annexPrefix, answersPrefix, refusalsPrefix, toldKey(""),
	detailsPrefix, logsPrefix,
}

// unrecoveredPrefix has an empty key for each store that holds more than the ledger was rebuilt from.
const unrecoveredPrefix = "unrecovered/"

// uncomparedPrefix has one for each store that has yet to find that out. Unlike the other, it is no reason for a recovery.
const uncomparedPrefix = "uncompared/"

// NoteUncompared records that a store may hold more than the ledger was rebuilt from, until [NoteUnrecovered] says whether it does.
func NoteUncompared(ctx context.Context, kv KV, store string) error {
	_, err := kv.Do(ctx, Txn{Then: []Op{Put(uncomparedPrefix+store, nil)}})
	return err
}

// NoteUnrecovered records whether a store holds more than the ledger was rebuilt from.
func NoteUnrecovered(ctx context.Context, kv KV, store string, holdsMore bool) error {
	step := Delete(unrecoveredPrefix + store)
	if holdsMore {
		step = Put(unrecoveredPrefix+store, nil)
	}
	if _, err := kv.Do(ctx, Txn{Then: []Op{step, Delete(uncomparedPrefix + store)}}); err != nil {
		return fmt.Errorf("note what %s holds: %w", store, err)
	}
	return nil
}

// IsUnrecovered reports whether a store has noted that it holds, or may hold, more than the ledger was rebuilt from.
func IsUnrecovered(ctx context.Context, kv KV, store string) (bool, error) {
	res, err := kv.Do(ctx, Txn{If: []Compare{Absent(unrecoveredPrefix + store), Absent(uncomparedPrefix + store)}})
	return !res.OK, err
}

// haltKey is the objection of a recovery. No node can have that name on a command line by mistake.
const haltKey = objectionsPrefix + "kiteline recover"

// recoveredKey holds when the ledger was last rebuilt.
const recoveredKey = "recovered"

// RecoveredAt returns when the ledger was last rebuilt, or 0.
func RecoveredAt(ctx context.Context, kv KV) (clock.Time, error) {
	e, err := read(ctx, kv, recoveredKey)
	if err != nil {
		return 0, err
	}
	return Decode[clock.Time](e)
}

// A Halt keeps every node out of a ledger that is about to be rebuilt, so that nothing is announced or acknowledged
// that the recovery would miss. It is a [KV] that fails with [ErrChanged] on any other ledger, and once a later recovery has begun.
type Halt struct {
	kv        KV
	objection Op
}

// NewHalt returns a halt that has not begun.
func NewHalt(kv KV) *Halt {
	why := fmt.Sprintf("`kiteline recover` (run %.8s) is rebuilding the ledger; if it was interrupted, run it again", rand.Text())
	return &Halt{kv, PutJSON(haltKey, objection{Why: why})}
}

func (h *Halt) holds() Compare { return ValueIs(haltKey, Equal, h.objection.Value) }

// Begin halts the ledger. One that had no rooms when from was read must still have none. It may be called again after an error.
func (h *Halt) Begin(ctx context.Context, from Remains) error {
	const why = "`kiteline recover` is rebuilding the ledger"
	t := Txn{Then: []Op{h.objection, PutJSON(unverifiedKey, Unverified{Why: why, Disputed: true})}}
	if !from.HasRooms() {
		t.If = from.unchanged()
	}
	res, err := h.kv.Do(ctx, t)
	if err == nil && !res.OK {
		err = ErrChanged
	}
	if err != nil {
		return fmt.Errorf("halt the ledger: %w", err)
	}
	return nil
}

// Do implements [KV].
func (h *Halt) Do(ctx context.Context, t Txn) (Result, error) {
	res, err := h.kv.Do(ctx, Txn{If: []Compare{h.holds()}, Then: []Op{Nest(t)}})
	switch {
	case err != nil:
		return Result{}, err
	case !res.OK:
		return Result{}, ErrChanged
	}
	return res.Ops[0], nil
}

// Resume undoes the halt of a recovery that has written nothing else. The stores then verify the ledger afresh.
func (h *Halt) Resume(ctx context.Context) error {
	if _, err := h.kv.Do(ctx, Txn{If: []Compare{h.holds()}, Then: append(MarkUnverified().Then, Delete(haltKey))}); err != nil {
		return fmt.Errorf("resume the ledger: %w", err)
	}
	return nil
}

// Remains is what a ledger knows before it is rebuilt: nothing if it is new, and old
// facts if it was restored from a backup.
type Remains struct {
	Identity Identity
	Stores   []Node
	Writers  []Writer
	Feeds    []Feed // of live rooms too
	Catalog  Catalog
	// Access has the bans and the host of each room that is not in the catalog yet.
	Access map[room.ID]room.Participants
	// Disputed says that no node obeys the ledger, because some have objected to it.
	Disputed bool
	// Unrecovered names the stores that have turned up with more than the last recovery found.
	Unrecovered []string
	// Lacking says that an audit has found the bucket short of packs.
	Lacking   bool
	Salts     Salts
	Directory Directory
	// Storage and BucketHosts say where the ledger has its packs.
	Storage     string
	BucketHosts BucketHosts
	// Halted says that an earlier recovery was interrupted, and may have closed the writers of packs.
	Halted bool

	rev int64 // at which the reading began
}

// HasRooms reports whether a room was ever opened in the ledger.
func (r *Remains) HasRooms() bool { return len(r.Feeds) > 0 || r.Catalog.Rev != 0 }

// unchanged holds if no room has been opened or deleted since the reading.
func (r *Remains) unchanged() []Compare {
	return append(Warrant{Seen: r.rev}.txn().If, NotSince(deletionsKey, r.rev))
}

// ReadRemains reads a ledger that is about to be rebuilt.
func ReadRemains(ctx context.Context, kv KV) (r Remains, err error) {
	res, err := kv.Do(ctx, Txn{
		Then: []Op{
			Get(IdentityKey), Get(unverifiedKey), Get(roomIDSaltKey), GetPrefix(unrecoveredPrefix),
			Get(haltKey), Get(directoryKey), Get(storageKey), Get(bucketHostsKey), GetPrefix(lackingPrefix),
		},
	})
	if err != nil {
		return Remains{}, fmt.Errorf("read the ledger's identity: %w", err)
	}
	r.rev = res.Rev
	var errs [9]error
	r.Identity, errs[0] = Decode[Identity](res.Ops[0].Entry())
	r.Stores, errs[1] = Nodes(ctx, kv, Store)
	r.Writers, errs[2] = Writers(ctx, kv)
	errs[3] = scan(ctx, kv, HeadsPrefix, func(e Entry) error {
		h, err := decodeHead(e)
		r.Feeds = append(r.Feeds, Feed{room.ID(strings.TrimPrefix(e.Key, HeadsPrefix)), h})
		return err
	})
	r.Catalog, errs[4] = ReadCatalog(ctx, kv)
	var unverified Unverified
	unverified, errs[5] = Decode[Unverified](res.Ops[1].Entry())
	r.Directory, errs[6] = Decode[Directory](res.Ops[5].Entry())
	r.Storage, r.Lacking = string(res.Ops[6].Entry().Value), len(res.Ops[8].Entries) > 0
	r.BucketHosts, errs[7] = Decode[BucketHosts](res.Ops[7].Entry())
	r.Access, errs[8] = readAccess(ctx, kv)
	r.Disputed, r.Halted, r.Salts = unverified.Disputed, res.Ops[4].Entry().Rev != 0, SaltsOf(res.Ops[2].Entry().Value)
	for _, e := range res.Ops[3].Entries {
		r.Unrecovered = append(r.Unrecovered, strings.TrimPrefix(e.Key, unrecoveredPrefix))
	}
	return r, errors.Join(errs[:]...)
}

// CloseWriter records that w's packs were found by a recovery: all before w.Settled are
// kept, apart from those in w.Missing. None of them is void, or can become so, because
// the ledger that knew which had been committed is lost.
func CloseWriter(ctx context.Context, kv KV, w Writer) error {
	all := func(prefix string) Op {
		from := fmt.Sprintf("%s%016x/", prefix, w.ID)
		return DeleteRange(from, PrefixEnd(from))
	}
	steps := []Op{Put(settledKey(w.ID), settledValue(w.Settled)), PutJSON(closedKey(w.ID), w.Missing), all(keptPrefix), all(voidPrefix)}
	if _, err := kv.Do(ctx, Txn{Then: steps}); err != nil {
		return fmt.Errorf("record the packs of writer %x: %w", w.ID, err)
	}
	return nil
}

// ListStore records a store that a recovery has read, as down, unless the ledger lists it. A cell that
// listed only the first store to rejoin would take one copy of a pack for enough.
func ListStore(ctx context.Context, kv KV, name, addr string) error {
	record := PutJSON(NodeKey(name), Node{Name: name, Role: Store, Zone: name, Addr: addr, State: Down})
	if _, err := kv.Do(ctx, Txn{If: []Compare{Absent(NodeKey(name))}, Then: []Op{record}}); err != nil {
		return fmt.Errorf("list the store %s: %w", name, err)
	}
	return nil
}

// MoveStore records that a listed store has answered a recovery at addr. The store that was read is the one of its name,
// whatever disk a restored record gives.
func MoveStore(ctx context.Context, kv KV, name, addr string) error {
	entry, err := read(ctx, kv, NodeKey(name))
	if n, _ := DecodeNode(entry); err == nil && n.Role == Store && n.Addr != addr {
		n.Addr, n.Disk = addr, ""
		_, err = kv.Do(ctx, Txn{Then: []Op{PutJSON(NodeKey(name), n)}})
	}
	if err != nil {
		return fmt.Errorf("record the address of the store %s: %w", name, err)
	}
	return nil
}

// UnlistStore removes the record of a store that the cell no longer has.
func UnlistStore(ctx context.Context, kv KV, name string) error {
	if _, err := kv.Do(ctx, Txn{Then: []Op{Delete(NodeKey(name))}}); err != nil {
		return fmt.Errorf("unlist the store %s: %w", name, err)
	}
	return nil
}

// ErrChanged is the refusal of a [Halt].
var ErrChanged = errors.New("it has changed since it was read")

// Rebuilt is all that a ledger holds of its past after a recovery.
type Rebuilt struct {
	Identity Identity
	Catalog  feed.Ref
	Storage  string
	At       clock.Time
	// Uptime must cover every recording of the catalog. The zero Uptime does.
	Uptime Uptime
	// BucketHosts lead to the bucket that was read, if it was one.
	BucketHosts BucketHosts
	// Salts are those of every ledger that may have opened a room of the catalog.
	Salts []Salts
	// Directory replaces the ledger's, unless it is zero.
	Directory Directory
}

// Rebuild replaces all the rooms of a ledger by a catalog, and gives it a new identity,
// in one transaction. The catalog's packs must be durable, their writer closed, and what a bucket lacks recorded there.
// Rebuild changes nothing if, since from was read, a room was opened or deleted or another
// recovery has finished. The first control node may give an empty ledger an identity meanwhile.
// It may be called again after an error.
func (h *Halt) Rebuild(ctx context.Context, from Remains, to Rebuilt) error {
	t := Txn{
		If: append(from.unchanged(), h.holds()),
		Then: []Op{
			PutIdentity(to.Identity), PutJSON(catalogKey, to.Catalog), Put(deletionsKey, nil),
			Put(storageKey, []byte(to.Storage)), putSalts(to.Salts...),
			PutJSON(recoveredKey, to.At), Delete(bucketSuperblockKey), startTimeline(), PutJSON(unauditedKey, []uint64{}), deleteAll(lackingPrefix),
			Delete(unverifiedKey), deleteAll(approvalsPrefix), deleteAll(objectionsPrefix), deleteAll(unrecoveredPrefix),
			PutJSON(uptimeKey, to.Uptime),
		},
		Else: []Op{Get(catalogKey)},
	}
	if to.Identity.Format < format.Version {
		t.Then = append(t.Then, Put(awaitedKey(nodesOfALostLedger), nil))
	}
	if len(to.BucketHosts) > 0 {
		t.Then = append(t.Then, PutJSON(bucketHostsKey, to.BucketHosts))
	}
	if to.Directory.Self != "" {
		t.Then = append(t.Then, putDirectory(to.Directory)...)
	}
	for _, prefix := range roomPrefixes {
		t.Then = append(t.Then, deleteAll(prefix))
	}
	res, err := h.kv.Do(ctx, t)
	if err == nil && !res.OK {
		// Only an earlier try can have written this catalog.
		if found, _ := decodeCatalog(res.Ops[0].Entry()); found.Root != to.Catalog || found.Rev <= from.rev {
			err = ErrChanged
		}
	}
	if err != nil {
		return fmt.Errorf("rewrite the ledger: %w", err)
	}
	return nil
}
