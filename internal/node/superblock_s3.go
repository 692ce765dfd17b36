package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// Some object stores allow one write a second to a name. So the bucket's shared superblock has one writer at a time,
// and a node's own superblock, which each batch of changes renews, takes turns among several names.
const (
	// superblockNames is how many those are. With more, a change waits less for its turn, and a cold start reads more.
	superblockNames = 8
	// staleLooks is how many times in a row a node must find the shared superblock unchanged before it takes over the writing.
	staleLooks = 2
)

// A SuperblockBucket keeps superblocks in S3. The nodes of a cell on S3 may all have new disks, and the
// bucket is then the only witness.
type SuperblockBucket interface {
	// SaveSuperblock replaces the superblock of an owner, or with no owner the shared one.
	SaveSuperblock(ctx context.Context, owner string, superblock ledger.Superblock) error
	// Superblocks returns those of the shared superblock and of the owners' that exist.
	Superblocks(ctx context.Context, owners []string) ([]ledger.Superblock, error)
}

// A superblockRotation is the turn that a node's own superblocks have reached. Its lock is held during a write.
type superblockRotation struct {
	sync.Mutex
	turn    int
	written time.Time // when the last write began
}

func superblockOwner(node string, turn int) string {
	if turn == 0 {
		return node
	}
	return fmt.Sprint(node, "~", turn)
}

// saveBucketSuperblock reports whether the node has saved its high-water mark in the bucket.
func (n *Node) saveBucketSuperblock(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout)
	defer cancel()
	return n.ownSuperblocks.save(ctx, n.bucket, n.Ledger.Superblock()) == nil
}

func (r *superblockRotation) save(ctx context.Context, bucket SuperblockBucket, superblock ledger.Superblock) error {
	r.Lock()
	defer r.Unlock()
	clock.Sleep(ctx, superblockInterval/superblockNames-time.Since(r.written))
	owner := superblockOwner(superblock.Name, r.turn)
	r.turn, r.written = (r.turn+1)%superblockNames, time.Now()
	return bucket.SaveSuperblock(ctx, owner, superblock)
}

// bucketSuperblocks reads the shared superblock and those of some nodes, and returns the latest of each writer. A ledger that holds
// that one holds the earlier ones, and each check of a superblock costs a cold start a round trip.
func (n *Node) bucketSuperblocks(ctx context.Context, nodes []string) ([]ledger.Superblock, error) {
	var owners []string
	for _, name := range nodes {
		for turn := range superblockNames {
			owners = append(owners, superblockOwner(name, turn))
		}
	}
	superblocks, err := n.bucket.Superblocks(ctx, owners)
	writer := func(s ledger.Superblock) string { return s.Cell + "/" + s.Name }
	slices.SortFunc(superblocks, func(a, b ledger.Superblock) int {
		return cmp.Or(cmp.Compare(writer(a), writer(b)), cmp.Compare(b.RecoveryGeneration, a.RecoveryGeneration),
			cmp.Compare(b.HighWaterMark.Rev, a.HighWaterMark.Rev))
	})
	return slices.CompactFunc(superblocks, func(a, b ledger.Superblock) bool { return writer(a) == writer(b) }), err
}

// keepSharedSuperblock copies the node's superblock to the shared one for as long as no other node does, until ctx ends. Every node
// that writes packs runs it, so the bucket's superblock is about as recent as its packs, whichever nodes are down.
// It calls works after each round in which the bucket failed no request. If the bucket refuses writes, every node soon tries one.
func keepSharedSuperblock(ctx context.Context, bucket SuperblockBucket, own func() ledger.Superblock, report func(error), works func()) {
	var saved, seen ledger.Superblock
	for unchanged := staleLooks; ; { // The first write waits for nothing, since it may bring a new recovery generation.
		var unsaved error
		if superblock := own(); superblock != saved && (seen.Name == superblock.Name || unchanged >= staleLooks) {
			unsaved = bucket.SaveSuperblock(ctx, "", superblock)
			if report(unsaved); unsaved == nil {
				saved = superblock
			}
		}
		if !clock.Sleep(ctx, superblockInterval) {
			return
		}
		superblocks, err := bucket.Superblocks(ctx, nil)
		if err == nil && unsaved == nil {
			works()
		}
		if err == nil && len(superblocks) > 0 && superblocks[0] != seen {
			seen, unchanged = superblocks[0], 0
		} else {
			unchanged++
		}
	}
}

// watchBucket keeps the shared superblock until ctx ends, and learns from that whether the bucket works.
func (n *Node) watchBucket(ctx context.Context) {
	works := func() { n.bucketWorked.Store(new(time.Now())) }
	works()
	keepSharedSuperblock(ctx, n.bucket, n.sharedSuperblock, newSuperblockLog(n).saved, works)
}

// BucketFails reports whether S3 has failed this node's requests, or left them unanswered, for several seconds. An edge does not know.
func (n *Node) BucketFails() bool {
	worked := n.bucketWorked.Load()
	return worked != nil && time.Since(*worked) > superblockInterval+2*StoreTimeout // A round has a pause and two requests.
}
