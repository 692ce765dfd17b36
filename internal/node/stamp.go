package node

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/fetch"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/retry"
)

const (
	// stampRoute is where a node gives its stamp to its peers, even while it refuses the ledger.
	stampRoute = "/stamp"
	// stampInterval is how often a node renews its mark and saves it. A node that has
	// restarted cannot notice a ledger that has lost less than this.
	stampInterval = time.Second
)

// Stamp returns what the node's folder remembers of the ledger.
func (n *Node) Stamp() ledger.Stamp { return n.folder.stamp() }

// Refusal returns why the node does not obey the ledger that it reaches, or nil.
func (n *Node) Refusal() error {
	if err := n.refusal.Load(); err != nil {
		return *err
	}
	return nil
}

func (n *Node) serveStamp() {
	n.Mesh.Mux.HandleFunc("GET "+stampRoute, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(n.Stamp()) // The peer will ask again.
	})
	n.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "kiteline_ledger_refused", Help: "1 while the ledger is another cell's, has gone backward or is too new for this node."},
		func() float64 {
			if n.Refusal() != nil {
				return 1
			}
			return 0
		}))
}

// FetchStamp returns the stamp of the node at a mesh address.
func FetchStamp(ctx context.Context, mesh *http.Client, addr string) (stamp ledger.Stamp, err error) {
	body, err := fetch.Get(ctx, mesh, "https://"+addr+stampRoute)
	if err == nil {
		err = json.Unmarshal(body, &stamp)
	}
	return stamp, err
}

// bind waits for a ledger that the node may obey, and stamps the folder with it.
func (n *Node) bind(ctx context.Context, stores *witnesses) error {
	log := newStampLog(n)
	for {
		err := stores.check(ctx)
		if err == nil {
			err = n.Ledger.Bind(ctx)
		}
		if log.verdict(err); err == nil {
			log.saved(n.folder.save(n.Ledger.Stamp()))
			return nil
		}
		pause := stampInterval / 20
		if n.Refusal() != nil {
			pause = stampInterval
		}
		if !clock.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
}

// keepStamp renews the node's mark and saves it, until ctx ends. The ledger is written
// first, so a folder is never ahead of the ledger that it belongs to.
//
// Most of the stores may have been down when the node started. Until a majority is up, it
// asks them again, and restarts if they turn out to refuse the ledger.
func (n *Node) keepStamp(ctx context.Context, stores *witnesses) {
	log := newStampLog(n)
	for clock.Sleep(ctx, stampInterval) {
		stamp, err := n.Ledger.RenewStamp(ctx)
		if log.verdict(err); stamp != n.Stamp() {
			log.saved(n.folder.save(stamp))
		}
		if err == nil {
			n.ledgerSeen.Store(new(time.Now()))
		}
		if err == nil && !majorityUp(n.Mirror.Nodes(ledger.Store)) && isMismatch(stores.check(ctx)) {
			n.restart(ErrRestart)
		}
	}
}

func majorityUp(nodes []ledger.Node) bool {
	up := 0
	for _, n := range nodes {
		if n.State != ledger.Down {
			up++
		}
	}
	return 2*up > len(nodes)
}

func isMismatch(err error) bool {
	_, ok := errors.AsType[*ledger.Mismatch](err)
	return ok
}

// A stampLog tells the operator about the node's stamp, and repeats what lasts.
type stampLog struct {
	*Node
	refusals, failedSaves *rate.Sometimes
}

func newStampLog(n *Node) stampLog {
	return stampLog{n, &rate.Sometimes{Interval: retry.LogInterval}, &rate.Sometimes{Interval: retry.LogInterval}}
}

// verdict records the outcome of a call to the ledger. A ledger that is out of reach changes nothing.
func (l stampLog) verdict(err error) {
	switch {
	case isMismatch(err):
		l.refusal.Store(&err)
		l.refusals.Do(func() {
			l.Log.Error("refusing the ledger, and changing nothing until it matches", "dir", l.Dir, "why", err)
		})
	case err == nil && l.refusal.Swap(nil) != nil:
		l.Log.Info("the ledger matches again")
	}
}

func (l stampLog) saved(err error) {
	if err != nil {
		l.failedSaves.Do(func() {
			l.Log.Warn("cannot save the stamp, so after a restart this node may not notice a ledger that has gone backward", "err", err)
		})
	}
}
