package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/ledger"
)

// Some object stores allow one write a second to a name. So the bucket's shared stamp has one writer at a time,
// and a node's own stamp, which each batch of changes renews, takes turns among several names.
const (
	// stampNames is how many those are. With more, a change waits less for its turn, and a cold start reads more.
	stampNames = 8
	// staleLooks is how many times in a row a node must find the shared stamp unchanged before it takes over the writing.
	staleLooks = 2
)

// A StampBucket keeps stamps in S3. The nodes of a cell on S3 may all have new disks, and the
// bucket is then the only witness.
type StampBucket interface {
	// SaveStamp replaces the stamp of an owner, or with no owner the shared one.
	SaveStamp(ctx context.Context, owner string, stamp ledger.Stamp) error
	// Stamps returns those of the shared stamp and of the owners' that exist.
	Stamps(ctx context.Context, owners []string) ([]ledger.Stamp, error)
}

// A stampRotation is the turn that a node's own stamps have reached. Its lock is held during a write.
type stampRotation struct {
	sync.Mutex
	turn    int
	written time.Time // when the last write began
}

func stampOwner(node string, turn int) string {
	if turn == 0 {
		return node
	}
	return fmt.Sprint(node, "~", turn)
}

// stampBucket reports whether the node has saved its mark in the bucket.
func (n *Node) stampBucket(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	return n.ownStamps.save(ctx, n.bucket, n.Ledger.Stamp()) == nil
}

func (r *stampRotation) save(ctx context.Context, bucket StampBucket, stamp ledger.Stamp) error {
	r.Lock()
	defer r.Unlock()
	clock.Sleep(ctx, stampInterval/stampNames-time.Since(r.written))
	owner := stampOwner(stamp.Name, r.turn)
	r.turn, r.written = (r.turn+1)%stampNames, time.Now()
	return bucket.SaveStamp(ctx, owner, stamp)
}

// bucketStamps reads the shared stamp and those of some nodes, and returns the latest of each writer. A ledger that holds
// that one holds the earlier ones, and each check of a stamp costs a cold start a round trip.
func (n *Node) bucketStamps(ctx context.Context, nodes []string) ([]ledger.Stamp, error) {
	var owners []string
	for _, name := range nodes {
		for turn := range stampNames {
			owners = append(owners, stampOwner(name, turn))
		}
	}
	stamps, err := n.bucket.Stamps(ctx, owners)
	writer := func(s ledger.Stamp) string { return s.Cell + "/" + s.Name }
	slices.SortFunc(stamps, func(a, b ledger.Stamp) int {
		return cmp.Or(cmp.Compare(writer(a), writer(b)), cmp.Compare(b.Lineage, a.Lineage), cmp.Compare(b.Mark.Rev, a.Mark.Rev))
	})
	return slices.CompactFunc(stamps, func(a, b ledger.Stamp) bool { return writer(a) == writer(b) }), err
}

// keepSharedStamp copies the node's stamp to the shared one for as long as no other node does, until ctx ends. Every node
// that writes packs runs it, so the bucket's stamp is about as recent as its packs, whichever nodes are down.
func keepSharedStamp(ctx context.Context, bucket StampBucket, own func() ledger.Stamp, report func(error)) {
	var saved, seen ledger.Stamp
	for unchanged := staleLooks; ; { // The first write waits for nothing, since it may bring a new lineage.
		if stamp := own(); stamp != saved && (seen.Name == stamp.Name || unchanged >= staleLooks) {
			err := bucket.SaveStamp(ctx, "", stamp)
			if report(err); err == nil {
				saved = stamp
			}
		}
		if !clock.Sleep(ctx, stampInterval) {
			return
		}
		if stamps, err := bucket.Stamps(ctx, nil); err == nil && len(stamps) > 0 && stamps[0] != seen {
			seen, unchanged = stamps[0], 0
		} else {
			unchanged++
		}
	}
}
