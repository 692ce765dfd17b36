// Package cluster runs a scenario's cluster as real kiteline processes, and does its faults to them from outside.
//
// What the cluster costs it learns from the kernel. It asks a node only for what the operator could ask: which rooms
// are where, and who leads. Once Stop has returned, none of its processes is left.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// Config says which cluster to run, and where.
type Config struct {
	Scenario *scenario.Scenario
	Binary   string // kiteline
	StandIn  string // kitestandin, for a backbone run
	Network  *network.Network
	Cores    Cores
	DataDir  string // for the nodes' disks
	LogDir   string
}

// Access is what a client needs to know of a cluster. It is the form of the cluster.json of `kiteline up`.
type Access struct {
	API        []string `json:"api"`   // of control-0, control-1 and so on, unless Names says otherwise
	Edges      []string `json:"edges"` // of edge-0, edge-1 and so on
	AdminToken string   `json:"admin_token"`
	Names      []string `json:"api_names,omitempty"` // of the node behind each URL in API
}

// Join returns the access to the service that some cells make up.
func Join(cells []Access) (all Access) {
	for _, cell := range cells {
		all = Access{append(all.API, cell.API...), append(all.Edges, cell.Edges...), cell.AdminToken, append(all.Names, cell.Names...)}
	}
	return all
}

// A Cluster is a running cluster.
type Cluster struct {
	Access Access
	// Cells holds the part of Access that is in each cell.
	Cells []Access
	// OnFault, if set, is called by Play each time that it has applied or undone a fault, with all those so far.
	OnFault func([]record.Fault)

	cfg       Config
	nodes     []*node
	operators []*api.Client // of each cell
	borders   map[record.Route]*network.Wire
	zoneWires map[zonePair]*network.Wire

	mu      sync.Mutex // guards what follows, and the state of the nodes
	active  []*fault
	crashes []string
}

// maxMembers is as many etcd members as survive two deaths. Further control nodes only serve the API.
const maxMembers = 5

// Start starts every node, and returns once the cluster admits rooms.
func Start(ctx context.Context, cfg Config) (*Cluster, error) {
	if err := checkNetwork(cfg.Scenario, cfg.Network); err != nil {
		return nil, err
	}
	if err := checkHogs(cfg.Scenario); err != nil {
		return nil, err
	}
	c := &Cluster{cfg: cfg, borders: newBorders(cfg.Scenario), zoneWires: newZoneWires(cfg.Scenario)}
	if err := errors.Join(os.MkdirAll(cfg.DataDir, 0o700), os.MkdirAll(cfg.LogDir, 0o755)); err != nil {
		return nil, err
	}
	secret, err := mesh.CreateSecret(c.secretFile())
	if err != nil {
		return nil, err
	}
	for group, role := range scenario.Roles {
		for index := range cfg.Scenario.Count(role) {
			n, err := c.newNode(role, group+1, index)
			if err != nil {
				return nil, err
			}
			c.nodes = append(c.nodes, n)
		}
	}
	admin := token.ForOperator(secret, cfg.Scenario.Ramp+cfg.Scenario.Duration+time.Hour)
	for cell := range cfg.Scenario.Cells() {
		access := c.access(cell, admin)
		c.Cells = append(c.Cells, access)
		c.operators = append(c.operators, api.NewClient(access.API, admin, &http.Client{Transport: &http.Transport{}}).In(api.OwnCell))
	}
	c.Access = Join(c.Cells)
	if err := c.boot(ctx); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// BreaksPaths reports whether a scenario needs a network whose paths can fail. A silent death is such a failure, and so is distance.
func BreaksPaths(s *scenario.Scenario) bool {
	return len(s.Regions.Names) > 1 || linksZones(s) || slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool {
		return f.Do.Kills() || f.Do == scenario.Cut || f.Do == scenario.Degrade
	})
}

// checkNetwork refuses faults that the network can't carry out, and warns of those that it weakens.
func checkNetwork(s *scenario.Scenario, net *network.Network) error {
	if net.Breakable() {
		return nil
	}
	if len(s.Regions.Names) > 1 || linksZones(s) {
		return network.ErrLoopback
	}
	for _, f := range s.Faults {
		if f.Do == scenario.Cut || f.Do == scenario.Degrade {
			return fmt.Errorf("cannot carry out %v: %w", f, network.ErrLoopback)
		}
	}
	if BreaksPaths(s) {
		slog.Warn("without network namespaces a killed node's peers hear a reset, so its death is easier to notice")
	}
	return nil
}

func (c *Cluster) secretFile() string { return filepath.Join(c.cfg.DataDir, "secret") }

func (c *Cluster) role(role scenario.Role) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.role != role })
}

func inCell(nodes []*node, cell int) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.cell != cell })
}

func (c *Cluster) urls(role scenario.Role, cell int) (urls []string) {
	for _, n := range inCell(c.role(role), cell) {
		urls = append(urls, "http://"+n.host.At(publicPort))
	}
	return urls
}

// bootLimit is generous because etcd's first syncs wait behind all else that a busy disk has to write.
const bootLimit = 90 * time.Second

// boot starts every node, with no fault left on it, and waits until all are at work.
func (c *Cluster) boot(ctx context.Context) error {
	c.mu.Lock()
	c.active = nil
	crashes := len(c.crashes)
	err := c.reconcile()
	c.mu.Unlock()
	if err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(ctx, bootLimit)
	defer cancel()
	for {
		missing := c.ready(ctx)
		if crashed := c.Crashes()[crashes:]; len(crashed) > 0 {
			return errors.New(crashed[0])
		}
		if missing == nil {
			return nil
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("the cluster did not come up: %w", missing)
		}
	}
}

// ready returns what still keeps the cluster from taking load.
func (c *Cluster) ready(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for _, n := range c.nodes {
		if _, err := n.debug(ctx, "/readyz"); err != nil {
			return fmt.Errorf("%s is not ready: %w", n.name, err)
		}
	}
	for cell, operator := range c.operators {
		capacity, err := operator.Capacity(ctx)
		if err == nil && capacity.Rooms == 0 && !capacity.AdmitsAny() {
			err = fmt.Errorf("control would admit no room: %+v", capacity.Resources)
		}
		if err == nil && len(c.Cells) > 1 {
			err = c.joined(ctx, cell)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// joined returns an error unless each control node of a cell knows that every cell takes rooms.
func (c *Cluster) joined(ctx context.Context, cell int) error {
	for i, url := range c.Cells[cell].API {
		listed, err := c.operators[cell].Via(i).Cells(ctx)
		if err != nil {
			return err
		}
		usable := slices.DeleteFunc(listed, func(other api.Cell) bool {
			return !other.Reachable || other.Rooms == 0 && !slices.ContainsFunc(other.Kinds, api.RoomKind.Fits)
		})
		if len(usable) < len(c.Cells) {
			return fmt.Errorf("the control node at %s can use %d of the %d cells", url, len(usable), len(c.Cells))
		}
	}
	return nil
}

// Restart kills every node at once and starts them all again, on their disks and with every fault undone. What they
// serve after that, they had saved.
func (c *Cluster) Restart(ctx context.Context) error {
	c.Stop()
	return c.boot(ctx)
}

// Stop kills every node.
func (c *Cluster) Stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range c.nodes {
		n.stopHogs()
	}
	kill(c.nodes)
}

// Crashes describes each time that a node stopped without being told to.
func (c *Cluster) Crashes() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.crashes)
}

// Usage returns what each role's processes have cost so far, dead ones included.
func (c *Cluster) Usage() map[string]proc.Usage {
	usage := map[string]proc.Usage{}
	for _, n := range c.nodes {
		if lives := n.lives.Load(); lives != nil {
			for _, life := range *lives {
				role := string(n.role.Command())
				usage[role] = usage[role].Add(life.Usage())
			}
		}
	}
	return usage
}
