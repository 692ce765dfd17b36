package federation

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Two cells exchange directories in one round trip, and each merges the other's by the same rule. Merging
// keeps the later record of each cell, so all copies converge once their cells can talk, in whatever order.

// accept returns d with what a cell that holds theirs has to add, or refuses that cell. A cell's own directory adds nothing.
func accept(d, theirs ledger.Directory) (ledger.Directory, error) {
	if theirs.Self == d.Self {
		return d, nil
	}
	suspect := func(c ledger.Cell) bool { return mayBeOfACopy(d, c) }
	sender, merged := theirs.Own(), d.Meet(slices.DeleteFunc(slices.Clone(theirs.Cells), suspect)...)
	merged.Accepted = merged.Own().Control
	if known, ok := d.ByID(sender.ID); ok {
		// A cell that was removed may have stayed behind a partition and removed the others, so nothing that it says counts.
		if !d.IsMember(sender.ID) && sender.Term <= known.Term {
			return d, api.Refusal(api.Forbidden, "cell %s is no longer part of the service", known.Name)
		}
		return merged, nil
	}
	// Cells that meet for the first time have no addresses to check each other by.
	_, introduced := theirs.ByID(d.Self)
	if err := checkAccepted(theirs); err != nil {
		return d, err
	}
	if err := checkAccepted(d); err != nil && !introduced {
		return d, err
	}
	if i := slices.IndexFunc(theirs.Cells, suspect); i >= 0 {
		return d, api.Refusal(api.Unavailable,
			"cell %s knows cell %s at other addresses than the service does, so its --peer may be a copy of that cell; "+
				"start it afresh with another, or, if that cell has moved, run `kiteline cell add` for it", sender.Name, theirs.Cells[i].Name)
	}
	if introduced {
		return merged, nil
	}
	// Two services are about to become one, so no cell of either may lose its name.
	for _, c := range merged.Cells {
		if c.State != ledger.CellRemoved && !merged.IsMember(c.ID) && (d.IsMember(c.ID) || theirs.IsMember(c.ID)) {
			return d, api.Refusal(api.Forbidden,
				"the service already has another cell called %s; restart the new cell's control nodes with a --cell of their own, "+
					"or, if it is that cell on new disks, run `kiteline recover` on it or `kiteline cell remove %[1]s --force` first", c.Name)
		}
	}
	return merged, nil
}

// mayBeOfACopy reports whether a record takes another member away from all its known addresses, and the operator has not confirmed that.
// What a recovery has recalled may be older than any move, so it gives way.
func mayBeOfACopy(d ledger.Directory, c ledger.Cell) bool {
	known, _ := d.ByID(c.ID)
	stays := slices.ContainsFunc(c.Control, func(e ledger.Endpoint) bool { return hasControl(known, e.Addr) })
	otherMember := c.ID != d.Self && !d.Recalled && d.IsMember(c.ID)
	movedAway := len(known.Control) > 0 && !stays
	unconfirmed := c.Term == known.Term && c.Moves <= known.Moves
	return otherMember && movedAway && c.State != ledger.CellRemoved && unconfirmed
}

// checkAccepted refuses a member of a service that has a control node of which no other member has heard. It may be a copy.
func checkAccepted(d ledger.Directory) error {
	accepted := ledger.Cell{Control: d.Accepted}
	for _, e := range d.Own().Control {
		if len(d.Others()) > 0 && !hasControl(accepted, e.Addr) {
			return api.Refusal(api.Unavailable, "no other cell of its service has accepted cell %s at %s, so it may be a copy of that cell; "+
				"join through another, or, if it has moved, run `kiteline cell add %[2]s` at another", d.Own().Name, e.Addr)
		}
	}
	return nil
}

// withMove returns d with the operator's confirmation that the cell is at its present addresses.
func withMove(d ledger.Directory) ledger.Directory {
	own := d.Own()
	own.Moves, own.Version = own.Moves+1, own.Version+1
	return d.With(own)
}

type exchangeRequest struct {
	Directory ledger.Directory `json:"directory"`
	From      string           `json:"from"` // the caller's mesh address
	// Confirmed says that the operator has asked for the exchange, with `kiteline cell add`.
	Confirmed bool `json:"vouched,omitempty"`
}

// An exchangeReply has the directory also when the caller is refused, which is how a cell learns of its removal.
type exchangeReply struct {
	Directory ledger.Directory `json:"directory"`
	Refusal   *api.Error       `json:"refusal,omitempty"`
}

func (f *Federation) serveExchange(ctx context.Context, in exchangeRequest) (exchangeReply, error) {
	d, err := f.update(ctx, func(d ledger.Directory) (ledger.Directory, error) {
		if err := checkAddress(d, in); err != nil {
			return d, err
		}
		if _, err := f.addressed(d); err != nil {
			return d, err
		}
		d, err := accept(d, in.Directory)
		if err == nil && in.Confirmed && isShared(d) && d.IsMember(d.Self) {
			d = withMove(d)
		}
		return d, err
	})
	if api.CodeOf(err) == api.Unavailable {
		return exchangeReply{}, err
	}
	return exchangeReply{d, api.AsRefusal(err)}, nil
}

// checkAddress refuses a caller at an address that its cell has not listed. A copy of a cell's disks has all that the cell has,
// so only the operator can tell it from a cell that has moved. A cell that was removed may call from anywhere, and is told so.
func checkAddress(d ledger.Directory, in exchangeRequest) error {
	known, listed := d.ByID(in.Directory.Self)
	removed := !d.IsMember(known.ID) && in.Directory.Own().Term <= known.Term
	trustedAddress := in.Confirmed || hasControl(known, in.From)
	if !listed || known.ID == d.Self || trustedAddress || removed {
		return nil
	}
	return api.Refusal(api.Unavailable,
		"cell %s is known at other addresses than %s; if it has moved, run `kiteline cell add %[2]s` at another cell; "+
			"a copy of a cell needs a secret of its own", known.Name, in.From)
}

// addressed returns d with the cell's addresses, or refuses an exchange while it has none, as just after a recovery.
// Another recovered cell would take that record for its own of this cell, and could then neither call nor be called.
func (f *Federation) addressed(d ledger.Directory) (ledger.Directory, error) {
	if len(d.Own().Control) == 0 && !f.registered() {
		return d, api.Refusal(api.Unavailable, "cell %s is still starting", d.Own().Name)
	}
	d, _ = f.withAddresses(d)
	return d, nil
}

func hasControl(c ledger.Cell, addr string) bool {
	return slices.ContainsFunc(c.Control, func(e ledger.Endpoint) bool { return e.Addr == addr })
}

// update changes the ledger's directory, with the cell's current addresses and recovery generation,
// and gives the node's view a moment to show it.
func (f *Federation) update(ctx context.Context, change func(ledger.Directory) (ledger.Directory, error)) (ledger.Directory, error) {
	before := f.view.Load()
	d, err := ledger.UpdateDirectory(ctx, f.config.Ledger, func(d ledger.Directory) (ledger.Directory, error) {
		alone := len(d.Cells) == 1
		d, err := change(d)
		if err == nil && alone && len(d.Cells) > 1 {
			d, err = f.withServedAlone(ctx, d)
		}
		if err != nil {
			return d, err
		}
		d, _ = f.withAddresses(d)
		return f.withGeneration(d), nil
	})
	if err == nil && digestOf(d.Cells) != before.digest {
		select {
		case <-before.replaced:
		case <-ctx.Done():
		}
	}
	return d, err
}

// exchange merges directories with the control node at addr, and returns that node's.
func (f *Federation) exchange(ctx context.Context, addr string, confirmed bool) (ledger.Directory, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*pollTimeout) // for the other cell's ledger, and for ours
	defer cancel()
	ours, err := f.addressed(f.Directory())
	if err != nil {
		return ledger.Directory{}, err
	}
	var reply exchangeReply
	if err := f.call(ctx, addr, "", exchangePath, exchangeRequest{ours, f.config.Addr, confirmed}, &reply); err != nil {
		return ledger.Directory{}, err
	}
	if _, listed := reply.Directory.ByID(ours.Self); reply.Refusal != nil && !listed {
		return reply.Directory, reply.Refusal
	}
	_, err = f.update(ctx, func(d ledger.Directory) (ledger.Directory, error) { return accept(d, reply.Directory) })
	return reply.Directory, err
}

// join exchanges directories with a --peer, until that has worked or the directory lists the address.
func (f *Federation) join(ctx context.Context, addr string) {
	for !f.registered() { // A record with no addresses could never be changed.
		if !clock.Sleep(ctx, pollInterval/10) {
			return
		}
	}
	listed := func(c ledger.Cell) bool { return hasControl(c, addr) }
	warnings := rate.Sometimes{Interval: retry.LogInterval}
	for !slices.ContainsFunc(f.Directory().Cells, listed) {
		_, err := f.exchange(ctx, addr, false)
		if err == nil {
			break
		}
		if api.CodeOf(err) == api.Unavailable {
			err = fmt.Errorf("%w; check that it is the --port of a running control node, and that both cells have the same secret", err)
		}
		err = fmt.Errorf("cell %s has not joined the service at --peer %s: %w", f.Name(), addr, err)
		if old := f.unjoined.Load(); old != nil {
			f.unjoined.CompareAndSwap(old, &err)
		}
		warnings.Do(func() { slog.Warn("cannot join the service", "err", err) })
		if !clock.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// joinAll joins every --peer. They may all be of this very cell, which then has no other to wait for.
func (f *Federation) joinAll(ctx context.Context) {
	if len(f.config.Peers) == 0 {
		return
	}
	var all sync.WaitGroup
	for _, addr := range f.config.Peers {
		all.Go(func() { f.join(ctx, addr) })
	}
	if all.Wait(); ctx.Err() != nil {
		return
	}
	for f.Directory().Unjoined() {
		_, err := ledger.UpdateDirectory(ctx, f.config.Ledger, func(d ledger.Directory) (ledger.Directory, error) {
			d.Joining = false
			return d, nil
		})
		if err == nil || !clock.Sleep(ctx, pollInterval) {
			break
		}
	}
	f.unjoined.Store(nil)
}

// Add takes the cell of the control node at addr into the service, back into it, or to its new addresses, and returns its record.
func (f *Federation) Add(ctx context.Context, addr string) (ledger.Cell, error) {
	if err := f.Standing(); err != nil {
		return ledger.Cell{}, api.Refusal(api.Unavailable, "%v", err)
	}
	theirs, err := f.exchange(ctx, addr, true)
	c, listed := f.Directory().ByID(theirs.Self)
	if listed && c.State == ledger.CellRemoved {
		c, err = f.Amend(ctx, c.ID, func(d ledger.Directory, c *ledger.Cell) error {
			if other, taken := d.Named(c.Name); taken && other.ID != c.ID {
				return api.Refusal(api.Forbidden, "another cell has been called %s since this one was removed; remove that one first", c.Name)
			}
			c.Term, c.State, c.Control, c.Forgotten = c.Term+1, ledger.CellActive, theirs.Own().Control, false
			return nil
		})
	} else if err == nil {
		f.spread(ctx, f.view.Load().peers)
		err = f.config.AwaitWitnesses(ctx)
	}
	if err != nil {
		return c, api.Refusal(api.CodeOf(err), "cannot add the cell at %s: %v", addr, err)
	}
	return c, nil
}

// Amend changes a cell's record, and tells the cells that can be reached before it returns. The others learn of it by polling.
func (f *Federation) Amend(ctx context.Context, id string, change func(ledger.Directory, *ledger.Cell) error) (ledger.Cell, error) {
	peers := f.view.Load().peers // A cell that removes itself has none afterwards.
	d, err := f.update(ctx, func(d ledger.Directory) (ledger.Directory, error) {
		c, _ := d.ByID(id)
		state := c.State
		if err := change(d, &c); err != nil || c.State == state {
			return d, err
		}
		if id == d.Self && d.Recalled && len(d.Others()) > 0 { // The service's record would undo the change.
			return d, api.Refusal(api.Unavailable, "cell %s has heard from no other cell since its recovery", c.Name)
		}
		if id == d.Self && d.RecalledVersion > c.Version { // A later recovery must find this change to be the latest.
			d.RecalledVersion++
		}
		if id == d.Self {
			c.Stated = max(c.Stated+1, time.Now().UnixMilli())
		}
		c.Version++
		return d.With(c), nil
	})
	if err != nil {
		return ledger.Cell{}, err
	}
	if now := f.view.Load().peers; len(now) > len(peers) {
		peers = now
	}
	f.spread(ctx, peers)
	c, _ := d.ByID(id)
	return c, f.config.AwaitWitnesses(ctx)
}

func (f *Federation) spread(ctx context.Context, peers []*peer) {
	var all sync.WaitGroup
	for _, p := range peers {
		all.Go(func() {
			for _, l := range p.links {
				if open, _ := l.state(); open.Err() != nil {
					continue
				}
				if _, err := f.exchange(ctx, l.addr, false); err == nil {
					return
				}
			}
		})
	}
	all.Wait()
}
