package node

import (
	"context"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/dial"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// reclaimAfter is how long a namesake must be gone before the node that it displaced takes the name back.
// It outlasts a restart, so a node that was replaced on purpose does not shut out its successor.
const reclaimAfter = 10 * time.Second

// displacedBy returns the record of a later run that has this node's name.
func (n *Node) displacedBy() (namesake ledger.Node, displaced bool) {
	namesake, _ = n.Mirror.Node(n.Name)
	return namesake, namesake.Run > n.registered.Load().Run
}

// keepsData reports whether the node's folder may hold what no other has.
func (n *Node) keepsData() bool { return n.Role != ledger.Mixer && n.Role != ledger.Edge }

// reclaimName has a displaced mixer or edge register again once its namesake is gone. A mixer restarts for that.
// Any other role would shut out a namesake that is only restarting, and the data in its folder.
func (n *Node) reclaimName(ctx context.Context, isGone func(context.Context, ledger.Node) bool) {
	if n.keepsData() {
		return
	}
	for lastHeld := time.Now(); clock.Sleep(ctx, superblockInterval) && !n.IsDraining(); {
		if namesake, displaced := n.displacedBy(); !displaced || !isGone(ctx, namesake) {
			lastHeld = time.Now()
		} else if time.Since(lastHeld) >= reclaimAfter {
			n.Log.Warn("the node that took this node's name is gone, so this one will join again", "addr", namesake.Addr)
			if n.Role == ledger.Mixer || n.register(ctx) != nil {
				n.restart(ErrRestart)
				return
			}
			lastHeld = time.Now()
		}
	}
}

// hasStopped reports whether no process has a record's address. Silence counts only if control hears nothing either:
// two namesakes that are cut off from each other would otherwise take the name in turns.
func hasStopped(ctx context.Context, record ledger.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
	defer cancel()
	conn, err := dial.Context(ctx, "tcp", record.Addr)
	if err == nil {
		conn.Close()
	}
	return showsAbsence(err) || err != nil && record.State == ledger.Down
}
