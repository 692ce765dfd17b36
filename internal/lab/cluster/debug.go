package cluster

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// clientAt returns a client whose connections start at a host.
func clientAt(host *network.Host) *http.Client {
	dial := func(ctx context.Context, kind, addr string) (conn net.Conn, err error) {
		proc.OnThread(func() {
			if err = host.Enter(); err == nil {
				conn, err = new(net.Dialer).DialContext(ctx, kind, addr)
			}
		})
		return conn, err
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
}

// latest returns the node's newest process, running or not.
func (n *node) latest() *proc.Process { return (*n.lives.Load())[0] }

// debug reads a page of the node's debugging port.
func (n *node) debug(ctx context.Context, path string) ([]byte, error) {
	return fetch.Get(ctx, n.inside, "http://"+n.host.At(debugPort)+path)
}

// metrics returns the node's metrics, by name and labels.
func (n *node) metrics(ctx context.Context) (map[string]float64, error) {
	text, err := n.debug(ctx, "/metrics")
	metrics := map[string]float64{}
	for lines := bufio.NewScanner(bytes.NewReader(text)); lines.Scan(); {
		if at := strings.LastIndexByte(lines.Text(), ' '); at > 0 && lines.Text()[0] != '#' {
			metrics[lines.Text()[:at]], _ = strconv.ParseFloat(lines.Text()[at+1:], 64)
		}
	}
	return metrics, err
}

// Gauges returns what the running nodes of each role hold in all, under names such as "relay goroutines".
func (c *Cluster) Gauges(ctx context.Context) map[string]float64 {
	const megabyte = 1 << 20
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	gauges := map[string]float64{}
	for _, n := range c.running(c.nodes) {
		role, usage := string(n.role.Command()), n.latest().Usage()
		gauges[role+" memory in MB"] += float64(usage.RSS) / megabyte
		gauges[role+" open files"] += float64(usage.Files)
		metrics, _ := n.metrics(ctx) // one reading that is too low does not move a median
		gauges[role+" goroutines"] += metrics["go_goroutines"]
		databases, _ := filepath.Glob(filepath.Join(n.disk.Dir(), "ledger/*/member/snap/db"))
		for _, path := range databases {
			if info, err := os.Stat(path); err == nil {
				gauges["etcd size in MB"] += float64(info.Size()) / megabyte
			}
		}
	}
	return gauges
}

// Profile writes a CPU profile of every running node over the time to come, and then its heap and its goroutines,
// as NAME.cpu, NAME.heap and NAME.goroutines in dir.
func (c *Cluster) Profile(ctx context.Context, dir string, over time.Duration) {
	c.save(ctx, dir, ".cpu", fmt.Sprintf("/debug/pprof/profile?seconds=%d", max(1, over/time.Second)))
	c.save(ctx, dir, ".heap", "/debug/pprof/heap")
	c.save(ctx, dir, ".goroutines", "/debug/pprof/goroutine?debug=1")
}

// SaveMetrics writes the metrics of every running node, as NAME.metrics beside its log.
func (c *Cluster) SaveMetrics(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	c.save(ctx, c.cfg.LogDir, ".metrics", "/metrics")
}

func (c *Cluster) save(ctx context.Context, dir, suffix, path string) {
	var fetching sync.WaitGroup
	for _, n := range c.running(c.nodes) {
		fetching.Go(func() {
			body, err := n.debug(ctx, path)
			if err == nil {
				err = os.WriteFile(filepath.Join(dir, n.name+suffix), body, 0o644)
			}
			if err != nil {
				slog.Warn("could not save "+n.name+suffix, "err", err)
			}
		})
	}
	fetching.Wait()
}
