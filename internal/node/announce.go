package node

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/sys/version"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// A registration is what a node needs to begin another run in the same process.
type registration struct {
	sync.Mutex
	record ledger.Node
	report func() heartbeat.Report
	endRun context.CancelFunc
}

// Announce enters the node in the ledger, sets Run, and sends heartbeats with what report
// returns until ctx ends. report is called from another goroutine. It fails if the node's name is another's.
func (n *Node) Announce(ctx context.Context, report func() heartbeat.Report) error {
	record := ledger.Node{Name: n.Name, Role: n.Role, Zone: n.Zone, Site: n.Site, Addr: n.Addr(), Resources: n.resources()}
	record.Webhook, record.Peers, record.RTMP = n.Webhook, n.Peers, n.RTMP
	record.Version, record.Disposable, record.Disk = version.String(), n.disposable, n.Disk.ID
	record.Far, record.Probe = n.Far && n.Role == ledger.Relay, n.Probe
	record.Process, record.NewFolder = n.process, n.Role == ledger.Relay && n.folder.isNew
	record.FolderRev = n.folder.foundRev
	if n.public != nil {
		record.URL = n.url()
	}
	r := &n.registration
	r.record, r.report, r.endRun = record, n.withCPU(ctx, n.withReadiness(ctx, report)), func() {}
	if err := n.register(ctx); err != nil {
		return err
	}
	if n.registered.Load().FirstRun == n.Run && !record.NewFolder {
		n.Log.Warn("the folder is older than this relay's last run left it, so its packet log may lack some media", "dir", n.Dir)
	}
	go n.reclaimName(ctx, hasStopped)
	if n.Role != ledger.Relay && n.Role != ledger.Mixer { // This comes after the node has counted its cores.
		go n.fitProcessors(ctx)
	}
	if n.hasMember() {
		go n.declareMembership(ctx)
	}
	return nil
}

// CurrentRun returns the latest run of a node that has been announced. An edge registers again without a restart, to keep its encoders.
func (n *Node) CurrentRun() uint64 { return n.registered.Load().Run }

// register begins a run, which lasts until ctx ends or the next begins.
func (n *Node) register(ctx context.Context) error {
	r := &n.registration
	r.Lock()
	defer r.Unlock()
	record := r.record
	record.API = n.isAPINode()
	if n.IsDraining() {
		record.RTMP, record.Process = "", "" // Its port is closed, and a run of a drained process would inherit the drain.
	}
	reminders := rate.Sometimes{Interval: retry.LogInterval}
	for {
		registered, err := ledger.Register(ctx, n.Ledger, record, func(earlier ledger.Node) error { return n.mayReplace(ctx, earlier) })
		if errors.Is(err, ledger.ErrNameTaken) {
			return err
		}
		if errors.Is(err, errNamesakeHeard) {
			reminders.Do(func() { n.Log.Info("waiting to join", "why", err) })
		}
		if err == nil {
			if n.Run == 0 {
				n.Run = registered.Run
			}
			r.record.FolderRev = math.MaxInt64 // From now on the folder is as this process has kept it.
			r.endRun()
			var run context.Context
			run, r.endRun = context.WithCancel(ctx)
			n.standsIn.Store(n.IsDraining())
			n.ledgerSeen.Store(new(time.Now()))
			n.registered.Store(&registered)
			controls := func() []ledger.Node { return n.Mirror.Nodes(ledger.Control) }
			go heartbeat.Send(run, heartbeat.NewKeys(n.Secret), registered, controls, r.report)
			go n.watchForDrain(run)
			n.Log.Info("up", "role", n.Role, "zone", n.Zone, "addr", record.Addr, "run", registered.Run, "version", record.Version,
				"cores", record.Resources.Cores, "link_mbps", record.Resources.LinkMbps, "rooms_per_core", n.RoomsPerCore)
			return nil
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
}
