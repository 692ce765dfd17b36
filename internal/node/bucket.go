package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

const (
	// bucketFile, in a node's folder, holds the --s3 that was last found to have the cell's superblock.
	// So a node can restart while S3 is down.
	bucketFile = "bucket"
	// probeRoute is where a node that has the cell's bucket reads a peer's probe from it.
	probeRoute = "/stamp/probe/"
)

// probeOwner returns the owner of the superblock that a node writes as a probe.
func probeOwner(node string) string { return "probe-" + node }

// A bucketCheck finds out whether a node's --s3 leads to the cell's bucket. Another service may have one of the same name, or a replica.
type bucketCheck struct {
	*Node
	hasSuperblock bool // The bucket is known to have the cell's superblock.
	// missed says that a peer has not found a probe. No other is written, since a replica may win a race to copy one back.
	missed bool
}

// awaitBucket returns once --s3 is known to lead to the cell's bucket.
func (n *Node) awaitBucket(ctx context.Context) error {
	path, log := filepath.Join(n.Dir, bucketFile), newSuperblockLog(n)
	known := n.Superblock().Cell + " " + n.S3
	text, _ := os.ReadFile(path)
	for c := (bucketCheck{Node: n, hasSuperblock: string(text) == known}); ; {
		err := c.check(ctx)
		if _, isUnverified := errors.AsType[*ledger.Unverified](err); err != nil && !isUnverified {
			err = &ledger.Unverified{Why: "this node cannot tell yet whether --s3 is its cell's bucket: " + err.Error()}
		}
		if log.verdict(err); err == nil {
			break
		}
		if !clock.Sleep(ctx, superblockInterval/4) {
			return ctx.Err()
		}
	}
	if string(text) != known {
		_ = writeSynced(path, os.O_CREATE|os.O_TRUNC, []byte(known), 0) // Otherwise the next start asks again.
	}
	n.Mesh.Mux.HandleFunc("GET "+probeRoute+"{node}", n.serveProbe)
	return nil
}

func (c *bucketCheck) check(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*superblockInterval)
	defer cancel()
	if !c.hasSuperblock {
		if err := c.checkSuperblock(ctx); err != nil {
			return err
		}
		c.hasSuperblock = true
	}
	hosts, err := ledger.ReadBucketHosts(ctx, c.Ledger)
	switch {
	case err != nil || slices.Contains(hosts, c.BucketHost()):
		return err
	case len(hosts) > 0:
		err := c.probe(ctx)
		if errors.Is(err, errProbeUnwritten) && c.Role == ledger.Edge {
			if err = c.readProbe(ctx); err == nil {
				return nil // That shows nothing of where writes go, so the host is not listed for others.
			}
		}
		if err != nil {
			return &ledger.Unverified{Why: fmt.Sprintf("%s may be a replica, since %v; %s", c.S3, err, hosts.Advice()), Disputed: c.missed}
		}
	case c.Role != ledger.Control:
		return errors.New("no control node has named its host")
	}
	return ledger.AddBucketHost(ctx, c.Ledger, hosts, c.BucketHost())
}

// checkSuperblock returns nil if the bucket has the cell's superblock. A control node gives it its first.
func (n *Node) checkSuperblock(ctx context.Context) error {
	hasSuperblock, err := ledger.BucketHasSuperblock(ctx, n.Ledger)
	if err != nil {
		return err
	}
	superblocks, err := n.bucket.Superblocks(ctx, nil)
	switch own := n.Superblock(); {
	case err != nil:
	case len(superblocks) > 0 && superblocks[0].Cell != own.Cell, len(superblocks) == 0 && hasSuperblock:
		return &ledger.Unverified{Why: fmt.Sprintf("%s lacks the superblock of cell %s; correct its --s3", n.S3, own.Cell), Disputed: true}
	case len(superblocks) > 0:
	case n.Role == ledger.Control:
		err = n.bucket.SaveSuperblock(ctx, "", sealed(n.Secret, own))
	default:
		return errors.New("no control node has written one")
	}
	if err == nil && !hasSuperblock {
		err = ledger.NoteBucketSuperblock(ctx, n.Ledger)
	}
	return err
}

// probe returns nil if something new that this node writes is read at once by a peer that has the cell's bucket.
func (c *bucketCheck) probe(ctx context.Context) error {
	if c.missed {
		return ErrProbeMissed
	}
	nodes, err := ledger.Nodes(ctx, c.Ledger)
	if err != nil {
		return err
	}
	peers := union(c.Join, addrsOf(reachable(slices.DeleteFunc(nodes, func(peer ledger.Node) bool { return peer.Role == ledger.Relay }))))
	probe := ledger.Superblock{Identity: c.Superblock().Identity, Name: rand.Text()}
	if err := c.bucket.SaveSuperblock(ctx, probeOwner(c.Name), probe); err != nil {
		return fmt.Errorf("%w: %w", errProbeUnwritten, err)
	}
	var found probeReply
	body, err := fetch.Get(ctx, c.Mesh.HTTP, "https://"+peers[mathrand.IntN(len(peers))]+probeRoute+url.PathEscape(c.Name))
	if err != nil || json.Unmarshal(body, &found) != nil || found.Identity != probe.Identity {
		return errors.New("no node has looked in the cell's bucket for what is written there")
	}
	if c.missed = !slices.Contains(found.Superblocks, probe); c.missed {
		return ErrProbeMissed
	}
	return nil
}

var errProbeUnwritten = errors.New("no probe can be written there")

// readProbe is probe for an edge, which may have only the right to get. A control node that has the cell's bucket writes, and this reads.
func (c *bucketCheck) readProbe(ctx context.Context) error {
	controls, err := ledger.Nodes(ctx, c.Ledger, ledger.Control)
	if controls = reachable(controls); len(controls) == 0 {
		return cmp.Or(err, errors.New("no control node is up to write a probe"))
	}
	host, failure := ProbeHost(ctx, c.Mesh.HTTP, controls[mathrand.IntN(len(controls))].Addr, c.bucket, c.Name)
	if hosts, err := ledger.ReadBucketHosts(ctx, c.Ledger); !slices.Contains(hosts, host) {
		return cmp.Or(err, failure, errors.New("the probe is of a control node that is not known to have the cell's bucket"))
	}
	c.missed = errors.Is(failure, ErrProbeMissed)
	return failure
}

// A probeReply has the identity of the reader's ledger too, since a recovery may have given the cell another bucket.
type probeReply struct {
	ledger.Identity
	Superblocks []ledger.Superblock `json:"stamps"`
}

func (n *Node) serveProbe(w http.ResponseWriter, r *http.Request) {
	superblocks, err := n.bucket.Superblocks(r.Context(), []string{probeOwner(r.PathValue("node"))})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(probeReply{n.Superblock().Identity, superblocks}) // The peer will ask again.
}

func addrsOf(nodes []ledger.Node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}
