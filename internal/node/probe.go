package node

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/fetch"
	"kiteline.dev/kiteline/internal/ledger"
)

// A recovery lists only the host at which it has read the bucket. A control node with another then has nobody to
// read its probe, since no node registers before a control node does. So those who have the bucket ask it for one.

// newProbeRoute is where a control node writes a probe for a reader, and says what it has written.
const newProbeRoute = "/stamp/new-probe/"

type newProbe struct {
	Host  string       `json:"host"`
	Owner string       `json:"owner"`
	Stamp ledger.Stamp `json:"stamp"`
}

func (n *Node) serveNewProbe(w http.ResponseWriter, r *http.Request) {
	probe := newProbe{n.BucketHost(), probeOwner(n.Name + "-for-" + r.PathValue("reader")), ledger.Stamp{Identity: n.Stamp().Identity, Name: rand.Text()}}
	if err := n.bucket.SaveStamp(r.Context(), probe.Owner, probe.Stamp); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(probe) // The reader will ask again.
}

// A ProbeReader has the bucket of a ledger, at a host that the ledger lists.
type ProbeReader struct {
	Name   string
	Ledger ledger.KV
	Of     ledger.Identity
	Bucket StampBucket
	Mesh   *http.Client
}

// ErrProbeMissed says that a host leads to a replica. It must not be probed again, since a replica may win a race to copy a probe back.
var ErrProbeMissed = errors.New("what is written there is not in the cell's bucket")

// Admit lists the host of the control node at addr, if what that writes there is in the bucket at once.
func (r ProbeReader) Admit(ctx context.Context, addr string) error {
	var probe newProbe
	body, err := fetch.Get(ctx, r.Mesh, "https://"+addr+newProbeRoute+url.PathEscape(r.Name))
	if err == nil {
		err = json.Unmarshal(body, &probe)
	}
	if err == nil && probe.Stamp.Identity != r.Of {
		err = errors.New("it has yet to obey this ledger")
	}
	if err != nil {
		return fmt.Errorf("ask %s for a probe: %w", addr, err)
	}
	stamps, unread := r.Bucket.Stamps(ctx, []string{probe.Owner})
	hosts, err := ledger.ReadBucketHosts(ctx, r.Ledger)
	switch {
	case err != nil || !hosts.Excludes(probe.Host):
		return err
	case unread != nil:
		return unread
	case !slices.Contains(stamps, probe.Stamp):
		return fmt.Errorf("%s may be a replica, since %w", probe.Host, ErrProbeMissed)
	}
	return ledger.AddBucketHost(ctx, r.Ledger, hosts, probe.Host)
}

// admitControls reads the probes of the control nodes that it knows, if they keep a starting node waiting, until ctx ends.
func (n *Node) admitControls(ctx context.Context) {
	reader := ProbeReader{n.Name, n.Ledger, n.Stamp().Identity, n.bucket, n.Mesh.HTTP}
	for _, addr := range n.seeds() {
		go func() {
			for clock.Sleep(ctx, stampInterval) {
				try, cancel := context.WithTimeout(ctx, 10*stampInterval)
				err := reader.Admit(try, addr)
				if cancel(); err == nil || errors.Is(err, ErrProbeMissed) {
					return
				}
			}
		}()
	}
}
