// Package federation makes one service of the cells that share a secret.
//
// Cells share no state. Each cell's ledger holds its own copy of the directory of cells. Each control node polls the cells
// in turn (link.go, polls.go), and merges directories that differ (gossip.go). Three things are built on that:
//   - a request is forwarded to the cell that has its room (forward.go);
//   - a cell is chosen for each new room (choose.go, roomids.go);
//   - one cell, the home, sees to it that an idempotency key opens only one room (opening.go, home.go, imports.go).
//
// A node reaches its own cell as it does any other, so all of this works while its own ledger is down.
// A cell that is alone polls nobody.
package federation

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// pollInterval is how often a control node asks each of the others for its status.
	pollInterval = 500 * time.Millisecond
	// pollTimeout is how long another cell may take to answer a poll or a lookup. It outlasts an election there.
	pollTimeout = ledger.MaxElection
)

// Config is what a control node gives its [Federation].
type Config struct {
	// Name and Peers are the flags --cell and --peer.
	Name  string
	Peers []string
	// Addr is the node's own mesh address.
	Addr string

	Ledger ledger.Ledger
	Mirror *ledger.Mirror
	Clock  *clock.Clock
	HTTP   *http.Client

	// Ready returns why the node cannot serve its cell's rooms, or nil.
	Ready func() error
	// Turn waits until the node has time for work on a new room, which comes after that of the live ones.
	Turn func(context.Context) error
	// AwaitWitnesses returns once no copy of the ledger can pass that lacks what it has now. It may be nil.
	AwaitWitnesses func(context.Context) error
	// AwaitWitnessesOfWrites does so for what this node has written, which costs the ledger nothing.
	AwaitWitnessesOfWrites func(context.Context) error
	// Capacity returns the cell's capacity.
	Capacity func() api.Capacity
	// Opened reports whether an idempotency key has ever opened a room in the cell.
	Opened func(ctx context.Context, key string) (bool, error)
	// Known reports whether the cell's ledger or its catalog mentions an id.
	Known func(context.Context, room.ID) (bool, error)
	// Salts returns those of the cell's room ids, and Tombstones lists and copies the ids that cells have used.
	Salts      func(context.Context) (ledger.Salts, error)
	Tombstones *catalog.Tombstones
}

// A Federation is one control node's view of its service. It is safe for concurrent use.
type Federation struct {
	config Config
	plans  ledger.KV // writes them in batches
	view   atomic.Pointer[view]
	// generation is the ledger's. It is set before the node starts, which it does afresh after a recovery.
	generation uint64
	// unjoined is why no --peer has taken the cell in yet.
	unjoined atomic.Pointer[error]
}

// A view is one version of the directory, with the links to its members.
type view struct {
	ledger.Directory
	digest     uint64 // of the whole directory
	epoch      ledger.KeyEpoch
	home       string        // its ID
	unimported []ledger.Cell // if this cell is the home
	peers      []*peer
	replaced   chan struct{} // is closed by the next version
}

// newView returns a view that has no peers yet.
func newView(d ledger.Directory) *view {
	v := &view{Directory: d, digest: digestOf(d.Cells), epoch: d.KeyEpoch(), home: d.Home().ID, replaced: make(chan struct{})}
	if v.home == d.Self {
		v.unimported = d.Unimported()
	}
	return v
}

// New returns the federation of a cell that is alone, until it is started.
func New(config Config) *Federation {
	if config.AwaitWitnesses == nil {
		config.AwaitWitnesses = func(context.Context) error { return nil }
	}
	f := &Federation{config: config, plans: ledger.NewGatherer(config.Ledger)}
	f.view.Store(newView(ledger.Directory{}))
	return f
}

// Directory returns the cell's copy of the directory.
func (f *Federation) Directory() ledger.Directory { return f.view.Load().Directory }

// Name returns the name of the node's own cell.
func (f *Federation) Name() string { return cmp.Or(f.Directory().Own().Name, room.DefaultCell) }

// Several reports whether the service has more cells than this one.
func (f *Federation) Several() bool { return len(f.view.Load().peers) > 0 }

// Standing returns why the cell is not part of the service that it was meant for, or nil.
func (f *Federation) Standing() error {
	d := f.Directory()
	switch own, unjoined := d.Own(), f.unjoined.Load(); {
	case own.State == ledger.CellRemoved:
		return fmt.Errorf("cell %s was removed from its service, and answers only for its own rooms; "+
			"stop it, or add it back with `kiteline cell add %s` at another cell", own.Name, f.config.Addr)
	case d.Self != "" && !d.IsMember(d.Self):
		return fmt.Errorf("an older cell of the service is also called %s, so this one answers only for its own rooms; "+
			"let them end, and start a new cell under another --cell", own.Name)
	case unjoined != nil && len(d.Cells) == 1:
		return *unjoined
	}
	return nil
}

// Start enters the cell in its own directory, and then keeps up with the service until runtime ends.
// It fails if the cell has a name that --cell cannot change.
func (f *Federation) Start(ctx, runtime context.Context) error {
	d, err := f.name(ctx)
	for ; api.CodeOf(err) == api.Unavailable; d, err = f.name(ctx) {
		if !clock.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	if err != nil {
		return err
	}
	if len(f.config.Peers) > 0 {
		f.unjoined.Store(new(fmt.Errorf("cell %s has not heard from a --peer yet", d.Own().Name)))
	}
	f.adopt(runtime, d)
	go ledger.WatchDirectory(runtime, f.config.Ledger, func(d ledger.Directory) { f.adopt(runtime, d) })
	go f.keepPolling(runtime)
	go f.keepRecord(runtime)
	go f.keepImporting(runtime)
	go f.joinAll(runtime)
	return nil
}

// name gives the cell a record if it has none, or renames it if that breaks no room's id.
func (f *Federation) name(ctx context.Context) (ledger.Directory, error) {
	identity, err := ledger.ReadIdentity(ctx, f.config.Ledger)
	if err != nil {
		return ledger.Directory{}, err
	}
	f.generation = identity.RecoveryGeneration
	return ledger.UpdateDirectory(ctx, f.config.Ledger, func(d ledger.Directory) (ledger.Directory, error) {
		if d.Self != identity.Cell { // There is none, or `kiteline recover` has put another cell into this ledger.
			d = ledger.Directory{Self: identity.Cell}
		}
		d.Joining = len(f.config.Peers) > 0
		own := d.Own()
		if d.Accepted == nil && !d.Recalled { // Format 3 kept none.
			d.Accepted = own.Control
		}
		name := cmp.Or(f.config.Name, own.Name, room.DefaultCell)
		if name == own.Name {
			return f.withGeneration(d), nil
		}
		hasRooms, err := ledger.HasRooms(ctx, f.config.Ledger)
		switch {
		case err != nil:
			return d, err
		case len(d.Cells) > 1 || hasRooms && own.Name != "" && own.Name != room.DefaultCell:
			return d, api.Refusal(api.BadRequest, "this node's cell is called %s, and other cells or its rooms' ids rely on that; "+
				"it cannot become %s, so check --cell and --join", own.Name, name)
		}
		return d.With(ledger.Cell{ID: d.Self, Name: name, State: ledger.CellActive, BareIDs: hasRooms, Named: time.Now().Unix()}), nil
	})
}

// keepRecord keeps the addresses in the cell's own record current.
func (f *Federation) keepRecord(ctx context.Context) {
	for {
		v := f.view.Load()
		if _, changed := f.withAddresses(v.Directory); changed {
			if _, err := f.update(ctx, func(d ledger.Directory) (ledger.Directory, error) { return d, nil }); err != nil {
				slog.Debug("cannot update this cell's record in the directory", "err", err)
			}
		}
		if !clock.Sleep(ctx, pollInterval) {
			return
		}
	}
}

// withAddresses returns d with the addresses of the cell's nodes, as the mirror has them.
//
// A record's version stays 0 until the directory has met another. So when a ledger
// that `kiteline recover` has rebuilt meets its service again, the service's record wins.
func (f *Federation) withAddresses(d ledger.Directory) (_ ledger.Directory, changed bool) {
	own, shared := d.Own(), isShared(d)
	control, edges := f.endpoints(ledger.Control), f.endpoints(ledger.Edge)
	sameEndpoints := slices.Equal(control, own.Control) && slices.Equal(edges, own.Edges)
	upToDate := sameEndpoints && (own.Version > 0 || !shared)
	if own.ID == "" || !f.registered() || upToDate {
		return d, false
	}
	if own.Control, own.Edges = control, edges; shared {
		own.Version++
	}
	return d.With(own), true
}

// withGeneration returns d with the ledger's recovery generation in the cell's own record.
// A recovery loses plans and refusals, so it must begin an epoch.
// Until a recalled directory has met another, it has no generations at all, and so an epoch of its own.
func (f *Federation) withGeneration(d ledger.Directory) ledger.Directory {
	own := d.Own()
	if !isShared(d) || !d.IsMember(d.Self) || own.RecoveryGeneration == f.generation {
		return d
	}
	own.RecoveryGeneration, own.Version = f.generation, own.Version+1
	return d.With(own)
}

// registered reports whether the mirror has this node at its address. Until then it may have none of the cell's.
func (f *Federation) registered() bool {
	return hasControl(ledger.Cell{Control: f.endpoints(ledger.Control)}, f.config.Addr)
}

func isShared(d ledger.Directory) bool { return len(d.Cells) > 1 && !d.Recalled }

func (f *Federation) endpoints(role ledger.Role) (endpoints []ledger.Endpoint) {
	nodes := f.config.Mirror.Nodes(role)
	foreign := func(addr string) bool {
		return !slices.ContainsFunc(nodes, func(n ledger.Node) bool { return n.Addr == addr })
	}
	for _, n := range nodes {
		noPeer := role == ledger.Control && !slices.ContainsFunc(n.Peers, foreign)
		endpoints = append(endpoints, ledger.Endpoint{Addr: n.Addr, URL: n.URL, NoPeer: noPeer})
	}
	return endpoints
}

// adopt makes d the node's view, with the links that it still has a use for.
func (f *Federation) adopt(ctx context.Context, d ledger.Directory) {
	old := f.view.Load()
	next := newView(d)
	if members := d.Members(); len(members) > 1 {
		for _, c := range members {
			next.peers = append(next.peers, f.connect(ctx, c, old.peer(c.ID)))
		}
	}
	f.view.Store(next)
	close(old.replaced)
	if ids := next.undeclared(); len(ids) > 0 && !slices.Equal(ids, old.undeclared()) {
		slog.Warn("while a cell that has served alone has no --peer, idempotency keys open rooms in no other; "+declareAdvice,
			"cell", next.names(ids))
	}
	for _, c := range d.Cells {
		if before, _ := old.ByID(c.ID); before.State != c.State && len(d.Cells) > 1 {
			slog.Info("a cell is "+string(c.State), "cell", c.Name)
		}
	}
}

func (v *view) peer(id string) *peer {
	if i := slices.IndexFunc(v.peers, func(p *peer) bool { return p.ID == id }); i >= 0 {
		return v.peers[i]
	}
	return nil
}
