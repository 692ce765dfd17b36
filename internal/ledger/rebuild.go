package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/room"
)

// roomPrefixes cover every key that belongs to a room. A rebuilt ledger has none of them.
var roomPrefixes = []string{SeatsPrefix, PlacePrefix, HeadsPrefix, ExitsPrefix, answersPrefix, refusalsPrefix, toldKey("")}

// Remains is what a ledger knows before it is rebuilt: nothing if it is new, and old
// facts if it was restored from a backup.
type Remains struct {
	Identity Identity
	Stores   []Node
	Writers  []Writer
	Feeds    []Feed // of live rooms too
	Catalog  Catalog
	// Disputed says that no node obeys the ledger, because some have objected to it.
	Disputed bool

	rev int64 // at which the reading began
}

// HasRooms reports whether a room was ever opened in the ledger.
func (r *Remains) HasRooms() bool { return len(r.Feeds) > 0 || r.Catalog.Rev != 0 }

// ReadRemains reads a ledger that is about to be rebuilt.
func ReadRemains(ctx context.Context, kv KV) (r Remains, err error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{Get(IdentityKey), Get(doubtKey)}})
	if err != nil {
		return Remains{}, fmt.Errorf("read the ledger's identity: %w", err)
	}
	r.rev = res.Rev
	var errs [6]error
	r.Identity, errs[0] = Decode[Identity](res.Ops[0].Entry())
	r.Stores, errs[1] = Nodes(ctx, kv, Store)
	r.Writers, errs[2] = Writers(ctx, kv)
	errs[3] = scan(ctx, kv, HeadsPrefix, func(e Entry) error {
		h, err := decodeHead(e)
		r.Feeds = append(r.Feeds, Feed{room.ID(strings.TrimPrefix(e.Key, HeadsPrefix)), h})
		return err
	})
	r.Catalog, errs[4] = ReadCatalog(ctx, kv)
	var doubt Doubt
	doubt, errs[5] = Decode[Doubt](res.Ops[1].Entry())
	r.Disputed = doubt.Disputed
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
	steps := []Op{PutJSON(settledKey(w.ID), w.Settled), PutJSON(closedKey(w.ID), w.Missing), all(keptPrefix), all(voidPrefix)}
	if _, err := kv.Do(ctx, Txn{Then: steps}); err != nil {
		return fmt.Errorf("record the packs of writer %x: %w", w.ID, err)
	}
	return nil
}

// ErrChanged is the refusal of [Rebuild].
var ErrChanged = errors.New("it has changed since it was read")

// Rebuild replaces all the rooms of a ledger by a catalog, and gives it a new identity,
// in one transaction. The catalog's packs must be durable, and their writer closed.
// Rebuild changes nothing if, since from was read, a room was opened or deleted or another
// recovery has finished. The first control node may give an empty ledger an identity meanwhile.
// It may be called again after an error.
func Rebuild(ctx context.Context, kv KV, from Remains, catalog feed.Ref, id Identity, storage string) error {
	t := Txn{
		If: append(Warrant{Seen: from.rev}.txn().If, NotSince(deletionsKey, from.rev)),
		Then: []Op{
			PutIdentity(id), PutJSON(catalogKey, catalog), Put(deletionsKey, nil),
			Put(storageKey, []byte(storage)), Delete(doubtKey), deleteAll(vouchersPrefix), deleteAll(objectionsPrefix),
		},
		Else: []Op{Get(catalogKey)},
	}
	for _, prefix := range roomPrefixes {
		t.Then = append(t.Then, deleteAll(prefix))
	}
	res, err := kv.Do(ctx, t)
	if err == nil && !res.OK {
		// Only an earlier try can have written this catalog.
		if found, _ := decodeCatalog(res.Ops[0].Entry()); found.Root != catalog || found.Rev <= from.rev {
			err = ErrChanged
		}
	}
	if err != nil {
		return fmt.Errorf("rewrite the ledger: %w", err)
	}
	return nil
}
