package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

const (
	// renewRoute is where a node witnesses the high-water mark in the query, or with none renews its own.
	// It answers once it has saved its superblock.
	renewRoute = "/stamp/renewed"
	// StoreTimeout is how long a node waits for any one store. It also bounds the write of a superblock to S3.
	StoreTimeout = 3 * time.Second
	// witnessPause is the time before witnesses that have failed, or stores that are slow, are asked again.
	witnessPause = 100 * time.Millisecond
	// firstWitnesses is how many stores are asked at first, since each syncs its superblock.
	firstWitnesses = 4
)

// AwaitWitnesses returns once a quorum of the stores, or S3, have a superblock that is later than all that the ledger
// had done before the call. They then refuse any copy of the ledger that lacks it.
//
// It fails only when ctx ends. What the ledger has done is in force all the same, but must not be acknowledged.
func (n *Node) AwaitWitnesses(ctx context.Context) error {
	for n.renewMark(ctx) != nil {
		if !clock.Sleep(ctx, witnessPause) {
			return errUnwitnessed
		}
	}
	return n.AwaitWitnessesOfWrites(ctx)
}

// renewMark moves the node's high-water mark past all that the ledger has done.
func (n *Node) renewMark(ctx context.Context) error {
	_, err := n.Ledger.RenewSuperblock(ctx)
	return err
}

// AwaitWitnessesOfWrites is [Node.AwaitWitnesses] for this node's own writes, and for all that came before them.
// Each has renewed the node's high-water mark, so the witnesses only save that, and nobody writes to the ledger.
func (n *Node) AwaitWitnessesOfWrites(ctx context.Context) error {
	for n.witnessed.await(ctx) != nil {
		if !clock.Sleep(ctx, witnessPause) {
			return errUnwitnessed
		}
	}
	return nil
}

var errUnwitnessed = errors.New("the change is in force, but the stores have not confirmed that it is saved; ask again when they are up")

// serveWitnessed runs the rounds of [Node.AwaitWitnesses] until ctx ends. A change does not queue behind a round that a slow
// store holds up, which would double its wait.
func (n *Node) serveWitnessed(ctx context.Context) {
	if !n.savesOwnMark() {
		n.witnessed.overlapAfter = witnessPause
	}
	n.witnessed.serve(ctx, nil, func(ctx context.Context) error {
		if !n.showMark(ctx) {
			return errUnwitnessed
		}
		return nil
	})
}

// CallStores is one try of [Node.AwaitWitnesses].
func (n *Node) CallStores(ctx context.Context) (hasSuperblock bool) {
	return n.renewMark(ctx) == nil && n.showMark(ctx)
}

// savesOwnMark reports whether the node's own superblock in S3 is one that a cold start reads.
func (n *Node) savesOwnMark() bool {
	return n.bucket != nil && (n.Role == ledger.Control || n.Role == ledger.Store)
}

// showMark reports whether the witnesses have saved the node's high-water mark. On S3, any one control node does that for a mixer.
func (n *Node) showMark(ctx context.Context) bool {
	if n.savesOwnMark() {
		return n.saveBucketSuperblock(ctx)
	}
	witnesses, quorum := n.Mirror.Nodes(ledger.Control), ledger.Quorum{Stores: 1}
	if n.bucket == nil {
		witnesses = n.Mirror.Nodes(ledger.Store)
		quorum = ledger.QuorumOf(witnesses)
	}
	inTurn := ledger.AcrossZones(reachable(witnesses))
	return quorum.MetBy(inTurn) && n.renewAt(ctx, inTurn, firstWitnesses, n.Ledger.Superblock(), quorum, StoreTimeout)
}

// reachable returns the nodes that are not down.
func reachable(nodes []ledger.Node) []ledger.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(peer ledger.Node) bool { return peer.State == ledger.Down })
}

// renewAt asks some nodes to witness the high-water mark in a superblock, or with none to renew their own, and reports
// whether a quorum of them have done so in time. It asks the first atOnce of them. A node whose disk fails or hangs is not down,
// so it asks the next node for each that fails, and atOnce more after each witnessPause.
// A node answers only to its own name, if one is given, so one at the old address of another does not count twice.
func (n *Node) renewAt(
	ctx context.Context, peers []ledger.Node, atOnce int, of ledger.Superblock, quorum ledger.Quorum, timeout time.Duration,
) bool {
	answers, asked := make(chan *ledger.Node, len(peers)), 0 // An answer is nil if the peer has failed.
	askMore := func(more int) {
		for until := min(asked+more, len(peers)); asked < until; asked++ {
			peer := &peers[asked]
			go func() { // It outlives the call, since a request that is abandoned costs its connection.
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				if _, err := fetch.Get(ctx, n.Mesh.HTTP, "https://"+peer.Addr+renewRoute+"?"+witnessQuery(peer.Name, of)); err != nil {
					answers <- nil
				} else {
					answers <- peer
				}
			}()
		}
	}
	slow := time.NewTicker(witnessPause)
	defer slow.Stop()
	askMore(atOnce)
	var witnesses []ledger.Node
	for left := len(peers); !quorum.MetBy(witnesses) && left > 0; {
		select {
		case <-slow.C:
			askMore(atOnce)
		case peer := <-answers:
			if left--; peer == nil {
				askMore(1)
			} else {
				witnesses = append(witnesses, *peer)
			}
		}
	}
	return quorum.MetBy(witnesses)
}

// ObeysALedger reports whether the node at a mesh address can write its high-water mark now, to whichever ledger it is bound to.
func ObeysALedger(ctx context.Context, mesh *http.Client, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout)
	defer cancel()
	_, err := fetch.Get(ctx, mesh, "https://"+addr+renewRoute)
	return err == nil
}

func witnessQuery(node string, of ledger.Superblock) string {
	query := url.Values{"node": {node}}
	if of.HighWaterMark.Key != "" {
		query.Set("mark", of.HighWaterMark.Key)
		query.Set("of", fmt.Sprint(of.HighWaterMark.Rev, of.Format, of.RecoveryGeneration, " ", of.Cell))
	}
	return query.Encode()
}

// parseWitnessed returns the identity and the high-water mark in a [witnessQuery], if it has them.
func parseWitnessed(r *http.Request) (of ledger.Superblock) {
	if _, err := fmt.Sscan(r.FormValue("of"), &of.HighWaterMark.Rev, &of.Format, &of.RecoveryGeneration, &of.Cell); err != nil {
		return ledger.Superblock{}
	}
	of.HighWaterMark.Key = r.FormValue("mark")
	return of
}

// witness returns nil once the node's folder, or on S3 the bucket, refuses any ledger that lacks the mark in a peer's superblock.
func (n *Node) witness(ctx context.Context, of ledger.Superblock, save func() error) error {
	renew := n.renewals.await
	switch {
	case of.HighWaterMark.Key == "":
		return renew(ctx)
	case n.savesOwnMark():
		renew = n.AwaitWitnesses
	case n.Ledger.Witness(of.Identity, of.HighWaterMark):
		return save()
	}
	// The node's own mark stands for the peer's. The check comes last, so that it also sees a cold start that came before the saving.
	if err := renew(ctx); err != nil {
		return err
	}
	_, err := of.Check(ctx, n.Ledger)
	return err
}

// needsVerification reports whether a starting node must have the stores verify the ledger. An embedded ledger is verified after every
// cold start anyway. That leaves two cases. The operator's own etcd may be restored without our knowing, so it is trusted only if some
// node has been running on it. And the first store to join is often started together with others, which must get their chance to object.
func (n *Node) needsVerification(ctx context.Context) (bool, error) {
	first := n.Role == ledger.Store && n.bucket == nil
	if n.embedded() && !first {
		return false, nil
	}
	if _, err := n.Superblock().Check(ctx, n.Ledger); err != nil {
		return false, err
	}
	nodes, err := ledger.Nodes(ctx, n.Ledger)
	first = first && !slices.ContainsFunc(nodes, func(peer ledger.Node) bool { return peer.Role == ledger.Store })
	if err != nil || first || n.embedded() {
		return first, err
	}
	return !n.othersStayed(ctx, nodes), nil
}

// othersStayed reports whether any node can renew its high-water mark. One that is starting, or has been away from the ledger, cannot.
func (n *Node) othersStayed(ctx context.Context, nodes []ledger.Node) bool {
	peers := reachable(nodes)
	for _, addr := range n.Join {
		peers = append(peers, ledger.Node{Addr: addr})
	}
	return n.renewAt(ctx, peers, len(peers), ledger.Superblock{}, ledger.Quorum{Stores: 1}, ledger.MaxElection)
}

// HasStorage reports whether the cell has had a place for packs. A ledger that no store has joined
// may be an empty one in place of the cell's own, so it must not be taken to say that a room does not exist.
func (n *Node) HasStorage() bool { return n.bucket != nil || len(n.Mirror.Nodes(ledger.Store)) > 0 }
