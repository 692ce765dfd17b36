package federation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/retry"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/store/catalog"
)

// Each registrar copies the keys of the earlier registries into its own catalog, and then says in its record that it holds them.
// It copies from cells that together know all of a registry's keys, and that have each seen it replaced. Every quorum has one of those,
// so the registry gets no more keys. A cell that was removed still hands its keys over, for as long as it runs.
//
// A key that opened a room in a lone cell is known only by that room's id. So a cell hands over all its ids, and the salts that made them.

// listTimeout is how long a cell may take to read one list of keys from its stores.
const listTimeout = 30 * time.Second

type keysRequest struct {
	Registry ledger.Registry `json:"registry"`
	// Lineage is that of the ledger whose keys the caller expects, or zero if any will do.
	Lineage uint64      `json:"lineage"`
	After   catalog.Key `json:"after"`
	// Removals are those that the caller knows of. It would not look for a mark that counts more.
	Removals uint64 `json:"removals,omitempty"`
}

type keysReply struct {
	Keys    []catalog.Key   `json:"keys"`
	Next    catalog.Key     `json:"next"` // zero after the last
	Namings []ledger.Naming `json:"namings"`
	// Plans come with the first keys. As marks, they would pass for keys that were used before a cell's removal.
	Plans map[room.ID]ledger.Plan `json:"plans,omitempty"`
}

func (f *Federation) serveKeys(ctx context.Context, in keysRequest) (out keysReply, _ error) {
	if err := f.config.Turn(ctx); err != nil {
		return out, err
	}
	d, err := ledger.ReadDirectory(ctx, f.config.Ledger)
	if err != nil {
		return out, err
	}
	current := currentRegistry(d)
	known := slices.ContainsFunc(registrarsOf(d).registries, func(r registry) bool { return r.Equal(in.Registry) })
	// A recovery forgets the era, and a cell that has left meets nobody who could tell it. It records no keys any more.
	left := d.Recalled && !d.IsMember(d.Self)
	if replaced := left || current.Era > in.Registry.Era || known && !current.Equal(in.Registry); !replaced || in.Lineage != 0 && in.Lineage != f.lineage {
		return out, errMembership
	}
	salts, err := f.config.Salts(ctx)
	if err != nil {
		return out, err
	}
	out.Namings = append(d.Own().Namings, ledger.Naming{Cell: d.Own().Name, Salts: salts})
	if in.After == (catalog.Key{}) { // A plan turns into a mark, so the plans are read first.
		if out.Plans, err = ledger.EarlierPlans(ctx, f.config.Ledger, f.config.Clock.Now); err != nil {
			return out, err
		}
	}
	if out.Keys, out.Next, err = f.config.Marks.List(ctx, in.After); err != nil {
		return out, err
	}
	if d, err = ledger.ReadDirectory(ctx, f.config.Ledger); err == nil && d.Outlasted(nil) > in.Removals {
		err = errMembership
	}
	return out, err
}

// keepKeys has the cell hold the keys of all the earlier registries while it is a registrar, until ctx ends.
func (f *Federation) keepKeys(ctx context.Context) {
	warnings := rate.Sometimes{Interval: retry.LogInterval}
	for clock.Sleep(ctx, pollInterval/2) {
		v := f.view.Load()
		for _, r := range v.unheld() {
			if !f.onDuty() {
				break
			}
			namings, err := f.copyKeys(ctx, v, r)
			if err == nil {
				_, err = f.update(ctx, func(d ledger.Directory) (ledger.Directory, error) { return withKeys(d, r.Registry, namings), nil })
			}
			if err == nil {
				slog.Info("this cell holds the idempotency keys of earlier registrars now", "cells", v.names(r.Cells))
				f.spread(ctx, f.view.Load().peers)
			} else if !errors.Is(err, errNoCover) && ctx.Err() == nil {
				warnings.Do(func() { slog.Warn("cannot copy the idempotency keys of earlier registrars yet", "err", err) })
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

// unheld returns the registries whose keys the cell should hold, and does not.
func (v *view) unheld() []registry {
	if len(v.Cells) <= 1 || v.Recalled && len(v.Others()) > 0 || !v.IsMember(v.Self) { // With no other member, no record will replace a recalled one.
		return nil
	}
	current := currentRegistry(v.Directory)
	return slices.DeleteFunc(slices.Clone(v.registrars.registries), func(r registry) bool {
		knows := slices.ContainsFunc(r.Covers, func(cover []string) bool { return every(cover, func(id string) bool { return id == v.Self }) })
		first, _ := v.ByID(r.Cells[0])
		joining := len(first.Registrars) == 0 && v.IsMember(first.ID)
		return knows || joining || r.Equal(current) || !slices.Contains(current.Cells, v.Self)
	})
}

var errNoCover = errors.New("the cells that know them do not answer")

// copyKeys copies a registry's keys from the first of its covers that gives them, and returns the namings of those cells.
func (f *Federation) copyKeys(ctx context.Context, v *view, r registry) (namings []ledger.Naming, err error) {
	err = errNoCover
	for at, cover := range r.Covers {
		others := slices.DeleteFunc(slices.Clone(cover), func(id string) bool { return id == v.Self })
		if !every(others, func(id string) bool { p := v.peer(id); return p == nil || p.reachable() }) {
			continue
		}
		addrs := map[string]string{}
		if !every(others, func(id string) bool { addrs[id] = f.answering(ctx, v, id); return addrs[id] != "" }) {
			continue
		}
		namings, err = nil, nil
		for i := 0; i < len(others) && err == nil; i++ {
			var theirs []ledger.Naming
			c, _ := v.ByID(others[i])
			if at == len(r.Covers)-1 && c.State == ledger.CellRemoved {
				c.Lineage = 0 // It cannot tell of a recovery, but the last cover rests on the rooms, which outlast one.
			}
			theirs, err = f.copyFrom(ctx, v, c, addrs[c.ID], r.Registry)
			namings = append(namings, theirs...)
		}
		if err == nil { // The claim to hold the keys would come back from other cells after a rollback, and the keys would not.
			return namings, f.config.AwaitWitnesses(ctx)
		}
	}
	return nil, err
}

// answering returns the address of one of a cell's control nodes that answers, or "". The cell need not be a member.
func (f *Federation) answering(ctx context.Context, v *view, id string) string {
	c, _ := v.ByID(id)
	for _, i := range rand.Perm(len(c.Control)) { // One that answers may have lost its ledger.
		if addr := c.Control[i].Addr; f.call(ctx, addr, id, probePath, nil, new(struct{})) == nil {
			return addr
		}
	}
	return ""
}

func (f *Federation) copyFrom(ctx context.Context, v *view, c ledger.Cell, addr string, r ledger.Registry) ([]ledger.Naming, error) {
	for in := (keysRequest{Registry: r, Lineage: c.Lineage, Removals: v.Removals()}); ; {
		var out keysReply
		var rivals []room.ID
		asked := f.config.Clock.Now()
		err := f.callWithin(ctx, listTimeout, addr, c.ID, keysPath, in, &out)
		if err == nil {
			rivals, err = ledger.CopyPlans(ctx, f.config.Ledger, out.Plans, asked)
		}
		for _, opening := range rivals {
			out.Keys = append(out.Keys, catalog.KeyOf(ledger.MarkName(opening, v.Outlasted(out.Plans[opening].Cells))))
		}
		if err == nil {
			err = f.config.Marks.Copy(ctx, out.Keys, out.Namings...)
		}
		if err != nil {
			return nil, fmt.Errorf("copy those of cell %s: %w", c.Name, err)
		}
		if in.After = out.Next; in.After == (catalog.Key{}) {
			return out.Namings, nil
		}
	}
}

// withKeys returns d with a registry among those that the cell holds.
func withKeys(d ledger.Directory, r ledger.Registry, namings []ledger.Naming) ledger.Directory {
	own := d.Own()
	if slices.ContainsFunc(own.Holds, r.Equal) || !d.IsMember(d.Self) {
		return d
	}
	for _, n := range namings {
		if !slices.Contains(own.Namings, n) {
			own.Namings = append(slices.Clip(own.Namings), n)
		}
	}
	if own.Holds = append(slices.Clip(own.Holds), r); !d.Recalled {
		own.Version++
	}
	return d.With(own)
}

func (v *view) names(ids []string) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		c, _ := v.ByID(id)
		names[i] = c.Name
	}
	return strings.Join(names, ", ")
}

// checkAbsent refuses a key that no member knows, if a cell that has left may be alone in knowing it.
func (v *view) checkAbsent(instead string) error {
	absent := v.registrars.absent()
	if len(absent) == 0 {
		return nil
	}
	refusal := api.Refusal(api.Unavailable, "whether that idempotency key has opened a room cannot be told, since cell %s has left the service without handing its keys over; "+
		"start it until it has, or give the keys up with `kiteline cell forget`", v.names(absent))
	refusal.Instead = instead
	return refusal
}

// MayLeave refuses this cell's removal while it may be alone in knowing a key.
func (f *Federation) MayLeave() error {
	v := f.view.Load()
	own, others := v.Own(), v.Others()
	if len(others) == 0 {
		return errMembership
	}
	own.State = ledger.CellRemoved
	after := v.With(own)
	after.Self = others[0].ID
	switch current := currentRegistry(v.Directory); {
	case !slices.Contains(registrarsOf(after).absent(), own.ID):
		return nil
	case current.Cells[0] == own.ID:
		return api.Refusal(api.Unsafe, "cell %s has no active cell to hand its idempotency keys to; undrain one", own.Name)
	}
	return api.Refusal(api.Unavailable, "cell %s has yet to hand its idempotency keys over; see that the other cells and their stores are up, and ask again", own.Name)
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
