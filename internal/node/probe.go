package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// A recovery lists only the host at which it has read the bucket. A control node with another then has nobody to
// read its probe, since no node registers before a control node does. So the recovery, and the nodes that wait, ask it for one.

// newProbeRoute is where a control node writes a probe for a reader, and says what it has written.
const newProbeRoute = "/stamp/new-probe/"

type newProbe struct {
	Host       string            `json:"host"`
	Owner      string            `json:"owner"`
	Superblock ledger.Superblock `json:"stamp"`
}

func (n *Node) serveNewProbe(w http.ResponseWriter, r *http.Request) {
	// It is random.
	probe := newProbe{n.BucketHost(), probeOwner(n.Name + "-for-" + r.PathValue("reader")), ledger.Superblock{Identity: ledger.NewIdentity()}}
	if err := n.bucket.SaveSuperblock(r.Context(), probe.Owner, probe.Superblock); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(w).Encode(probe) // The reader will ask again.
}

// ErrProbeMissed says that a host leads to a replica. It must not be probed again, since a replica may win a race to copy a probe back.
var ErrProbeMissed = errors.New("what is written there is not in the cell's bucket")

// ProbeHost returns the host at which the control node at addr has its bucket,
// and an error unless what it writes there is in bucket at once.
func ProbeHost(ctx context.Context, mesh *http.Client, addr string, bucket SuperblockBucket, reader string) (host string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 10*superblockInterval)
	defer cancel()
	var probe newProbe
	body, err := fetch.Get(ctx, mesh, "https://"+addr+newProbeRoute+url.PathEscape(reader))
	if err == nil {
		err = json.Unmarshal(body, &probe)
	}
	if err != nil {
		return "", fmt.Errorf("ask for a probe: %w", err)
	}
	superblocks, err := bucket.Superblocks(ctx, []string{probe.Owner})
	if err == nil && !slices.Contains(superblocks, probe.Superblock) {
		err = fmt.Errorf("%s may be a replica, since %w", probe.Host, ErrProbeMissed)
	}
	return probe.Host, err
}

// admitControls lists the hosts of the control nodes, if they keep a starting node waiting, until ctx ends.
func (n *Node) admitControls(ctx context.Context) {
	for _, addr := range n.seeds() {
		go func() {
			for clock.Sleep(ctx, superblockInterval) {
				if err := n.admitControl(ctx, addr); err == nil || errors.Is(err, ErrProbeMissed) {
					return
				}
			}
		}()
	}
}

func (n *Node) admitControl(ctx context.Context, addr string) error {
	host, err := ProbeHost(ctx, n.Mesh.HTTP, addr, n.bucket, n.Name)
	if err != nil {
		return err
	}
	hosts, err := ledger.ReadBucketHosts(ctx, n.Ledger)
	if err != nil || !hosts.Excludes(host) {
		return err
	}
	return ledger.AddBucketHost(ctx, n.Ledger, hosts, host)
}
