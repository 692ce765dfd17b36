package federation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A home knows the keys that it has recorded itself. One that is new, or was recovered, lacks the earlier ones, and any home lacks those
// of a cell that joins. It asks such a cell about each key, until it has copied all that the cell has used into its own catalog.
// A cell that was removed still gives that, for as long as it runs.
//
// A cell knows a key by its room's id. So it gives all its ids, and the salts that made them.

// listTimeout is how long a cell may take to read one list of keys from its stores.
const listTimeout = 30 * time.Second

type keysRequest struct {
	Epoch ledger.KeyEpoch `json:"epoch"`
	// Left says that the cell that is asked has left the service, in that Term. It no longer hears of epochs then.
	Left  bool        `json:"left,omitempty"`
	Term  uint64      `json:"term,omitempty"`
	After catalog.Key `json:"after"`
}

type keysReply struct {
	Keys    []catalog.Key   `json:"keys"`
	Next    catalog.Key     `json:"next"` // zero after the last
	Namings []ledger.Naming `json:"namings"`
	// Covers has the removed cells whose keys are among them. It comes with the first list.
	Covers []ledger.Import `json:"covers,omitempty"`
}

// serveKeys lists the cell's keys, once it takes no more from an earlier home.
func (f *Federation) serveKeys(ctx context.Context, in keysRequest) (out keysReply, _ error) {
	if err := f.config.Turn(ctx); err != nil {
		return out, err
	}
	d, err := ledger.ReadDirectory(ctx, f.config.Ledger)
	if err != nil {
		return out, err
	}
	if left := in.Left && !d.IsMember(d.Self) && d.Own().Term == in.Term; !left && d.KeyEpoch() != in.Epoch {
		return out, ErrChanging
	}
	salts, err := f.config.Salts(ctx)
	if err != nil {
		return out, err
	}
	out.Namings = append(d.Namings, ledger.Naming{Cell: d.Own().Name, Salts: salts})
	if in.After == (catalog.Key{}) { // A plan turns into a tombstone, so the plans are read first.
		orphaned, err := ledger.OrphanedPlans(ctx, f.config.Ledger, d)
		if err == nil {
			err = f.config.AwaitWitnesses(ctx) // A rollback would take the cell back to an earlier epoch.
		}
		if err != nil {
			return out, err
		}
		for _, opening := range orphaned {
			out.Keys = append(out.Keys, catalog.KeyOf(opening))
		}
		out.Covers = d.FinalImports()
	}
	used, next, err := f.config.Tombstones.List(ctx, in.After)
	out.Keys, out.Next = append(out.Keys, used...), next
	return out, err
}

// keepImporting has the cell import the keys of all others while it is the home, until ctx ends.
func (f *Federation) keepImporting(ctx context.Context) {
	warnings := rate.Sometimes{Interval: retry.LogInterval}
	for clock.Sleep(ctx, pollInterval/2) {
		v := f.view.Load()
		if len(v.unimported) == 0 || !f.onDuty() {
			continue
		}
		for _, c := range v.unimported {
			switch err := f.importFrom(ctx, v, c); {
			case err == nil:
				slog.Info("this cell is the home, and has imported another's idempotency keys", "cell", c.Name)
			case !isChanging(err) && f.Reachable(c) && ctx.Err() == nil:
				warnings.Do(func() { slog.Warn("cannot import the idempotency keys of a cell yet", "cell", c.Name, "err", err) })
			}
		}
	}
}

// onDuty reports whether this is the first of the cell's control nodes that is up. Two at once do no harm, but waste packs.
func (f *Federation) onDuty() bool {
	nodes := f.config.Mirror.Nodes(ledger.Control)
	i := slices.IndexFunc(nodes, func(n ledger.Node) bool { return n.State == ledger.Up })
	return i >= 0 && nodes[i].Addr == f.config.Addr
}

func (f *Federation) importFrom(ctx context.Context, v *view, c ledger.Cell) error {
	addr := f.answering(ctx, c)
	if addr == "" {
		return errUnreachable
	}
	imports := []ledger.Import{{Cell: c.ID, Term: c.Term}}
	var namings []ledger.Naming // Each costs every new key a lookup, so a cell that has had no room adds none.
	for in := (keysRequest{Epoch: v.epoch, Left: !v.IsMember(c.ID), Term: c.Term}); ; {
		var out keysReply
		if err := f.callWithin(ctx, listTimeout, addr, c.ID, keysPath, in, &out); err != nil {
			return err
		}
		if err := f.config.Tombstones.Copy(ctx, out.Keys, out.Namings...); err != nil {
			return err
		}
		if imports = append(imports, out.Covers...); len(out.Keys) > 0 {
			namings = out.Namings
		}
		if in.After = out.Next; in.After == (catalog.Key{}) {
			break
		}
	}
	_, err := f.update(ctx, func(d ledger.Directory) (ledger.Directory, error) {
		if d.KeyEpoch() != v.epoch { // Another cell may have been the home meanwhile.
			return d, ErrChanging
		}
		return d.WithImports(imports, namings), nil
	})
	return err
}

// answering returns the address of one of a cell's control nodes that answers, or "". The cell need not be a member.
func (f *Federation) answering(ctx context.Context, c ledger.Cell) string {
	for _, i := range rand.Perm(len(c.Control)) { // One that answers may have lost its ledger.
		if addr := c.Control[i].Addr; f.call(ctx, addr, c.ID, probePath, nil, new(struct{})) == nil {
			return addr
		}
	}
	return ""
}

// lacksKeysOf reports whether this cell is the home, and has yet to import the keys of another.
func (v *view) lacksKeysOf(id string) bool {
	return slices.ContainsFunc(v.unimported, func(c ledger.Cell) bool { return c.ID == id })
}

type importedRequest struct {
	Cell  string          `json:"cell"`
	Epoch ledger.KeyEpoch `json:"epoch"`
}

func (f *Federation) serveImported(_ context.Context, in importedRequest) (bool, error) {
	v := f.view.Load()
	return v.epoch == in.Epoch && !v.lacksKeysOf(in.Cell), nil
}

// MayLeave refuses this cell's removal until the home has its keys.
func (f *Federation) MayLeave(ctx context.Context) error {
	v := f.view.Load()
	home, _ := v.ByID(v.home)
	if home.ID == v.Self {
		return api.Refusal(api.Unsafe, "cell %s has no active cell to hand its idempotency keys to; undrain one", home.Name)
	}
	if imported, _ := Ask[bool](ctx, f, home, post(importedPath, importedRequest{v.Self, v.epoch})); imported {
		return nil
	}
	return api.Refusal(api.Unavailable, "cell %s has yet to import the idempotency keys of cell %s; "+
		"see that both and their stores are up, and ask again", home.Name, v.Own().Name)
}

// Forget gives up the keys that only the cells of that name knew which have left the service. It reports whether there are such cells.
func (f *Federation) Forget(ctx context.Context, name string) (found bool, _ error) {
	if err := f.Standing(); err != nil {
		return false, err
	}
	_, err := f.update(ctx, func(d ledger.Directory) (ledger.Directory, error) {
		for _, c := range d.Cells {
			if c.Name != name || d.IsMember(c.ID) {
				continue
			}
			if found = true; !c.Forgotten {
				c.State, c.Forgotten, c.Version = ledger.CellRemoved, true, c.Version+1
				d = d.With(c)
			}
		}
		return d, nil
	})
	if f.spread(ctx, f.view.Load().peers); err == nil {
		err = f.config.AwaitWitnesses(ctx)
	}
	return found, err
}
