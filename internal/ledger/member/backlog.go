package member

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
)

// A member that is short of CPU acknowledges entries faster than it applies them, and may fall minutes behind.
// This file keeps the others from waiting for that backlog. See journal/bugs/a-starved-member-kept-the-ledger-down.md.

// maxBacklog is how many committed entries a voter may have left to apply, for a change of the roster that could wait.
const maxBacklog = 100

// backlog returns how many committed entries this etcd has not applied.
func (e *etcd) backlog() uint64 {
	applied := e.AppliedIndex()
	return max(applied, e.CommittedIndex()) - applied
}

// backlogged reports whether a change of the roster would silence a voter for long. From the moment that it learns
// of one, a follower answers nothing until it has applied that entry, and so all before it.
func (p poll) backlogged() bool {
	return len(p.where(func(s status) bool { return s.Voting && s.Backlog > maxBacklog })) > 0
}

var testHookApply = func(*etcdserver.EtcdServer) {}

// An applyGuard stands in for the index that etcd sets before it applies an entry.
type applyGuard struct {
	cindex.ConsistentIndexer
	server *etcdserver.EtcdServer
	wal    *walTrimmer
}

// dropBacklogAtStop has a server that has not started yet apply no further entry once it is stopping.
func dropBacklogAtStop(server *etcdserver.EtcdServer, wal *walTrimmer) {
	index := unexported[cindex.ConsistentIndexer](server, "consistIndex")
	*index = applyGuard{*index, server, wal}
}

// SetConsistentApplyingIndex ends the goroutine that applies entries, if etcd is stopping. It is then between two entries and holds
// no lock, and etcd only waits for its end. The entries stay in the WAL, from which a cold start applies them as it does after a crash.
func (g applyGuard) SetConsistentApplyingIndex(index, term uint64) {
	testHookApply(g.server)
	if closed(g.server.StoppingNotify()) && !snapshotFollows(g.server.Cfg.SnapDir(), index) {
		runtime.Goexit()
	}
	g.wal.trim(g.server)
	g.ConsistentIndexer.SetConsistentApplyingIndex(index, term)
}

// snapshotFollows reports whether a folder may have a leader's snapshot that is to be applied after an entry.
// Raft's own goroutine would wait for that, and could not be stopped.
func snapshotFollows(dir string, index uint64) bool {
	files, err := os.ReadDir(dir)
	return err != nil || slices.ContainsFunc(files, func(f os.DirEntry) bool {
		return strings.HasSuffix(f.Name(), ".snap.db") && f.Name() > fmt.Sprintf("%016x", index)
	})
}
