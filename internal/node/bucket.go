package node

import (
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

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/fetch"
	"kiteline.dev/kiteline/internal/ledger"
)

const (
	// bucketFile, in a node's folder, holds the --s3 that was last found to have the cell's stamp.
	// So a node can restart while S3 is down.
	bucketFile = "bucket"
	// probeRoute is where a node that has the cell's bucket reads a peer's probe from it.
	probeRoute = "/stamp/probe/"
)

// probeOwner returns the owner of the stamp that a node writes as a probe.
func probeOwner(node string) string { return "probe-" + node }

// A bucketCheck finds out whether a node's --s3 leads to the cell's bucket. Another service may have one of the same name, or a replica.
type bucketCheck struct {
	*Node
	stamped bool // The bucket is known to have the cell's stamp.
	// missed says that a peer has not found a probe. No other is written, since a replica may win a race to copy one back.
	missed bool
}

// awaitBucket returns once --s3 is known to lead to the cell's bucket.
func (n *Node) awaitBucket(ctx context.Context) error {
	path, log := filepath.Join(n.Dir, bucketFile), newStampLog(n)
	known := n.Stamp().Cell + " " + n.S3
	text, _ := os.ReadFile(path)
	for c := (bucketCheck{Node: n, stamped: string(text) == known}); ; {
		err := c.check(ctx)
		if _, doubted := errors.AsType[*ledger.Doubt](err); err != nil && !doubted {
			err = &ledger.Doubt{Why: "this node cannot tell yet whether --s3 is its cell's bucket: " + err.Error()}
		}
		if log.verdict(err); err == nil {
			break
		}
		if !clock.Sleep(ctx, stampInterval/4) {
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
	ctx, cancel := context.WithTimeout(ctx, 10*stampInterval)
	defer cancel()
	if !c.stamped {
		if err := c.checkStamp(ctx); err != nil {
			return err
		}
		c.stamped = true
	}
	hosts, err := ledger.ReadBucketHosts(ctx, c.Ledger)
	switch {
	case err != nil || slices.Contains(hosts, c.BucketHost()):
		return err
	case len(hosts) > 0:
		if err := c.probe(ctx); err != nil {
			return &ledger.Doubt{Why: fmt.Sprintf("%s may be a replica, since %v; %s", c.S3, err, hosts.Advice()), Disputed: c.missed}
		}
	case c.Role != ledger.Control:
		return errors.New("no control node has named its host")
	}
	return ledger.AddBucketHost(ctx, c.Ledger, hosts, c.BucketHost())
}

// checkStamp returns nil if the bucket has the cell's stamp. A control node gives it its first.
func (n *Node) checkStamp(ctx context.Context) error {
	stamped, err := ledger.BucketStamped(ctx, n.Ledger)
	if err != nil {
		return err
	}
	stamps, err := n.bucket.Stamps(ctx, nil)
	switch own := n.Stamp(); {
	case err != nil:
	case len(stamps) > 0 && stamps[0].Cell != own.Cell, len(stamps) == 0 && stamped:
		return &ledger.Doubt{Why: fmt.Sprintf("%s lacks the stamp of cell %s; correct its --s3", n.S3, own.Cell), Disputed: true}
	case len(stamps) > 0:
	case n.Role == ledger.Control:
		err = n.bucket.SaveStamp(ctx, "", own)
	default:
		return errors.New("no control node has stamped it")
	}
	if err == nil && !stamped {
		err = ledger.NoteBucketStamped(ctx, n.Ledger)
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
	probe := ledger.Stamp{Identity: c.Stamp().Identity, Name: rand.Text()}
	if err := c.bucket.SaveStamp(ctx, probeOwner(c.Name), probe); err != nil {
		return err
	}
	var found probeReply
	body, err := fetch.Get(ctx, c.Mesh.HTTP, "https://"+peers[mathrand.IntN(len(peers))]+probeRoute+url.PathEscape(c.Name))
	if err != nil || json.Unmarshal(body, &found) != nil || found.Identity != probe.Identity {
		return errors.New("no node has looked in the cell's bucket for what is written there")
	}
	if c.missed = !slices.Contains(found.Stamps, probe); c.missed {
		return ErrProbeMissed
	}
	return nil
}

// A probeReply has the identity of the reader's ledger too, since a recovery may have given the cell another bucket.
type probeReply struct {
	ledger.Identity
	Stamps []ledger.Stamp `json:"stamps"`
}

func (n *Node) serveProbe(w http.ResponseWriter, r *http.Request) {
	stamps, err := n.bucket.Stamps(r.Context(), []string{probeOwner(r.PathValue("node"))})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(probeReply{n.Stamp().Identity, stamps}) // The peer will ask again.
}

func addrsOf(nodes []ledger.Node) (addrs []string) {
	for _, n := range nodes {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}
