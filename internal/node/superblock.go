package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/sys/retry"
)

const (
	// superblockRoute is where a node gives its superblock to its peers, even while it refuses the ledger.
	superblockRoute = "/stamp"
	// superblockInterval is how often a node renews its high-water mark and saves it.
	superblockInterval = time.Second
)

// Superblock returns what the node's folder remembers of the ledger.
func (n *Node) Superblock() ledger.Superblock { return n.folder.superblock() }

// Refusal returns why the node takes the ledger that it reaches for the wrong one, or nil.
func (n *Node) Refusal() error {
	if err := n.keptOut(); ledger.Refused(err) {
		return err
	}
	return nil
}

// keptOut is Refusal, but also returns why the node waits for the stores to verify the ledger.
func (n *Node) keptOut() error {
	if err := n.refusal.Load(); err != nil {
		return *err
	}
	return nil
}

// A servedSuperblock is the answer at superblockRoute.
type servedSuperblock struct {
	ledger.Superblock
	Process string `json:"process"`
}

func (n *Node) serveSuperblock() {
	n.Mesh.Mux.HandleFunc("GET "+superblockRoute, func(w http.ResponseWriter, _ *http.Request) {
		served := servedSuperblock{n.Superblock(), n.process}
		served.Zone = n.Zone
		_ = json.NewEncoder(w).Encode(served) // The peer will ask again.
	})
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{
			Name: "kiteline_ledger_refused", Help: "1 while the ledger is another cell's, has gone backward or is too new for this node.",
		},
		func() float64 {
			if n.Refusal() != nil {
				return 1
			}
			return 0
		}))
}

// FetchSuperblock returns the superblock of the node at a mesh address.
func FetchSuperblock(ctx context.Context, mesh *http.Client, addr string) (superblock ledger.Superblock, err error) {
	body, err := fetch.Get(ctx, mesh, "https://"+addr+superblockRoute)
	if err == nil {
		err = json.Unmarshal(body, &superblock)
	}
	return superblock, err
}

// bind waits for a ledger that the node may obey, and records it in the folder's superblock.
func (n *Node) bind(ctx context.Context) error {
	log, considered := newSuperblockLog(n), false
	for {
		var err error
		if !considered {
			considered, err = n.markUnverifiedIfNeeded(ctx)
		}
		if considered {
			err = n.Ledger.Bind(ctx)
		}
		if log.verdict(err); err == nil {
			log.saved(n.folder.save(n.dated(n.Ledger.Superblock())))
			return nil
		}
		pause := superblockInterval / 20
		if n.Refusal() != nil {
			pause = superblockInterval / 4
		}
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// markUnverifiedIfNeeded marks the ledger as unverified if the node must, and reports whether that is settled.
func (n *Node) markUnverifiedIfNeeded(ctx context.Context) (settled bool, _ error) {
	unverified, err := n.needsVerification(ctx)
	if ledger.Refused(err) {
		return false, n.Ledger.Object(ctx)
	}
	if unverified && err == nil {
		_, err = n.Ledger.Do(ctx, ledger.MarkUnverified())
	}
	return err == nil, err
}

// keepSuperblock renews the node's high-water mark and saves it, until ctx ends. The ledger is written
// first, so a folder is never ahead of the ledger that it belongs to.
func (n *Node) keepSuperblock(ctx context.Context) {
	log := newSuperblockLog(n)
	save := func() error {
		err := n.folder.update(n.currentSuperblock)
		log.saved(err)
		return err
	}
	n.Mesh.Mux.HandleFunc("GET "+renewRoute, func(w http.ResponseWriter, r *http.Request) {
		if name := r.FormValue("node"); name != "" && name != n.Name {
			http.Error(w, "this is "+n.Name, http.StatusMisdirectedRequest)
		} else if err := n.witness(r.Context(), parseWitnessed(r), save); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		}
	})
	// All nodes renew at the same moment, so that their writes share a round of Raft and its syncs.
	n.renewals.serve(ctx, clock.Grid(ctx, superblockInterval), func(ctx context.Context) error {
		var further []ledger.Op
		if n.Role == ledger.Relay && n.registered.Load() != nil { // Registration compares the folder with the last run's note.
			further = append(further, ledger.NoteFolder(n.Superblock()))
		}
		_, err := n.Ledger.RenewSuperblock(ctx, further...)
		if log.verdict(err); err == nil {
			n.ledgerSeen.Store(new(time.Now()))
			n.noteLog()
		}
		if err = cmp.Or(err, save()); err == nil && n.promises != nil {
			n.promises.Reserve()
		}
		return err
	})
}

// currentSuperblock returns what the node's folder should remember.
func (n *Node) currentSuperblock() ledger.Superblock {
	superblock, saved := n.dated(n.Ledger.Superblock()), n.Superblock()
	superblock.Stores, superblock.Roster, superblock.Peer = saved.Stores, saved.Roster, saved.Peer
	if stores := n.Mirror.Nodes(ledger.Store); len(stores) > 0 { // The mirror starts empty.
		superblock.Stores, superblock.Roster, superblock.Peer = len(stores), ledger.RosterOf(stores), n.peerAmong(stores)
		if superblock.Audited != "" && superblock.Audited != ledger.ZoningOf(stores) {
			superblock.Audited = "" // A recovery would take it for the cell's last zoning.
		}
	}
	return superblock
}

// dated returns a superblock that is about to be saved, with its [ledger.Superblock.Renewed].
func (n *Node) dated(superblock ledger.Superblock) ledger.Superblock {
	saved := n.Superblock()
	superblock.Renewed = saved.Renewed
	if n.Role == ledger.Store && superblock.Format >= format.ZoneQuorums && superblock.HighWaterMark != saved.HighWaterMark {
		superblock.Renewed = n.Clock.Now()
	}
	return superblock
}

// peerAmong returns the first of some stores that is not this one, if this is a store.
func (n *Node) peerAmong(stores []ledger.Node) ledger.StorePeer {
	for _, s := range stores {
		if n.Role == ledger.Store && s.Name != n.Name {
			return ledger.StorePeer{Name: s.Name, Addr: s.Addr}
		}
	}
	return ledger.StorePeer{}
}

// A superblockLog tells the operator about the node's superblock, and repeats what lasts.
type superblockLog struct {
	*Node
	refusals, failedSaves *rate.Sometimes
}

func newSuperblockLog(n *Node) superblockLog {
	return superblockLog{n, &rate.Sometimes{Interval: retry.LogInterval}, &rate.Sometimes{Interval: retry.LogInterval}}
}

// verdict records the outcome of a call to the ledger. A ledger that is out of reach changes nothing.
func (l superblockLog) verdict(err error) {
	_, isUnverified := errors.AsType[*ledger.Unverified](err)
	switch {
	case ledger.Refused(err):
		l.refusal.Store(&err)
		l.refusals.Do(func() {
			l.Log.Error("refusing the ledger, and changing nothing until it matches", "dir", l.Dir, "why", err)
		})
	case isUnverified:
		if was := l.refusal.Swap(&err); was == nil || (*was).Error() != err.Error() {
			l.Log.Info("waiting for the ledger", "why", err)
		}
	case err == nil:
		if was := l.refusal.Swap(nil); was != nil && ledger.Refused(*was) {
			l.Log.Info("the ledger matches again")
		}
	}
}

func (l superblockLog) saved(err error) {
	if err != nil {
		l.failedSaves.Do(func() {
			l.Log.Warn("cannot save the superblock, so after a restart this node may not notice a ledger that has gone backward", "err", err)
		})
	}
}
