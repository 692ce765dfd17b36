package node

import (
	"context"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
)

// AwaitSpace runs a step of the node's start, and repeats it for as long as it fails because
// the disk is full. Exiting would only make a supervisor restart the node in a loop.
func (n *Node) AwaitSpace(ctx context.Context, step func() error) error {
	err := step()
	if space.IsFull(err) {
		n.Log.Error("the disk is full; this node will start once 1 MiB and 16 inodes are free", "dir", n.Dir, "err", err)
	}
	for space.IsFull(err) && clock.Sleep(ctx, time.Second) {
		err = step()
	}
	return err
}

// ReportLedgerDisk adds to a heartbeat the state of the disk of this node's member of the ledger, if it has one.
// It also passes the heartbeat's lateness on to the member.
func (n *Node) ReportLedgerDisk(r heartbeat.Report) heartbeat.Report {
	if _, listed := n.members(); listed && n.member != nil {
		n.member.SetLateness(r.Lateness)
		free, size := n.member.Space()
		r.SetDisk(free, size, n.member.DiskFull() != nil)
	}
	return r
}
