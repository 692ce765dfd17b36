package node

import (
	"context"
	"slices"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// isAPINode reports whether this is a control node that neither is a member of the embedded ledger, nor is becoming one.
func (n *Node) isAPINode() bool {
	list := n.memberList.Load()
	return n.hasMember() && list != nil && !slices.Contains(list.WithJoining(), n.Addr()) && n.Ledger.Superblock().Format >= format.APINodes
}

// declareMembership keeps [ledger.Node.API] true to the member list until ctx ends. Other nodes then need only their mirrors.
func (n *Node) declareMembership(ctx context.Context) {
	for clock.Sleep(ctx, ledger.ProbeInterval) {
		if self, _ := n.Mirror.Node(n.Name); self.Run == n.CurrentRun() && self.API != n.isAPINode() {
			self.API = !self.API
			_, _ = n.Ledger.Do(ctx, ledger.SetState(self, self.State)) // The next round tries again.
		}
	}
}

// noteLog is called when the node has just written to the ledger. An API node then gives up any log from its time as a member.
// Once it has none, its superblock says so, and it follows a recovery as any other role does.
func (n *Node) noteLog() {
	if n.hasMember() {
		n.Ledger.NoteHoldsLog(!n.isAPINode() || !n.member.ReleaseLog())
	}
}
