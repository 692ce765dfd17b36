// Package up runs a whole cell on one machine, or several as one service, each node a process of its own,
// for trying Kiteline out and for testing it.
package up

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// Command is `kiteline up`.
type Command struct {
	Dir       string   `default:"data" type:"path" help:"Where the cell keeps its disks, logs and cluster.json (${default})."`
	Cells     int      `default:"1" help:"How many cells to run as one service (${default}). They are called main, b, c and so on."`
	DemoRooms int      `help:"Open this many rooms of synthetic speakers."`
	Port      int      `default:"7000" help:"The first port (${default}). Each node takes the next hundred."`
	Flag      []string `sep:"none" placeholder:"[ROLE=]--NAME=VALUE" help:"Pass a flag to every node, or to those of one role. May be repeated."`
}

// shape is the least that survives the death of any one node.
var shape = []group{{ledger.Control, 3}, {ledger.Relay, 2}, {ledger.Mixer, 2}, {ledger.Store, 3}, {ledger.Edge, 2}}

type group struct {
	role  ledger.Role
	count int
}

const (
	host         = "127.0.0.1"
	portsPerNode = 100
	// maxCells keeps the default ports below 16384.
	maxCells = 7
	// startTimeout is for a laptop that is busy with other things.
	startTimeout = 90 * time.Second
	// tokenLife is long, as the token lies beside the secret that could make another.
	tokenLife = 365 * 24 * time.Hour
)

// FileName is the file, in the cell's folder, that holds its Cluster.
const FileName = "cluster.json"

// Cluster tells scripts how to reach a running cell.
type Cluster struct {
	API        []string `json:"api"`
	Edges      []string `json:"edges"`
	AdminToken string   `json:"admin_token"`
	Nodes      []Node   `json:"nodes"`
}

// Node is one process of a Cluster.
type Node struct {
	Name string      `json:"name"`
	Role ledger.Role `json:"role"`
	PID  int         `json:"pid"`
	Cell string      `json:"cell,omitempty"`
}

// Validate refuses settings that cannot work.
func (c *Command) Validate() error {
	if c.Cells < 1 || c.Cells > maxCells {
		return fmt.Errorf("--cells must be from 1 to %d", maxCells)
	}
	if c.DemoRooms < 0 {
		return errors.New("--demo-rooms cannot be negative")
	}
	for _, flag := range c.Flag {
		if !slices.ContainsFunc(shape, func(g group) bool { return flagsFor(g.role, flag) != nil }) {
			return fmt.Errorf("--flag takes --NAME=VALUE, or the same after a role and '=', not %q", flag)
		}
	}
	return nil
}

// Run keeps the cell running until ctx ends, and then leaves nothing running.
func (c *Command) Run(ctx context.Context) error {
	claim, err := lock(c.Dir)
	if err != nil {
		return err
	}
	defer claim.Close()
	secret, err := mesh.CreateSecret(c.secretFile())
	if err != nil {
		return err
	}
	cell := c.plan(token.ForOperator(secret, tokenLife))
	_ = os.Remove(cell.file) // of a run that was killed
	defer os.Remove(cell.file)

	fmt.Fprintf(os.Stderr, "Starting %d nodes. Their disks and logs are in %s\n", len(cell.processes), c.Dir)
	starting, failed := context.WithCancelCause(ctx)
	defer failed(nil)
	defer cell.start(failed)()

	demo, err := c.open(starting, cell)
	defer demo.close()
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return err
	}
	if err := cell.publish(); err != nil {
		return err
	}
	if len(demo.rooms) > 0 {
		fmt.Printf("\nWatch the demo room at %s/watch/%s\n\n", cell.Edges[0], demo.rooms[0])
	}
	fmt.Fprintf(os.Stderr, "To host a show yourself, or to see the nodes: %s pages --cluster %s\nCtrl-C stops the cell.\n",
		os.Args[0], cell.file)
	<-ctx.Done()
	return nil
}

// open waits for every node, and starts the demo rooms.
func (c *Command) open(ctx context.Context, cell *cell) (*demo, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout,
		fmt.Errorf("the cell did not come up in %v; see the logs in %s", startTimeout, c.Dir))
	defer cancel()
	d := newDemo(cell.Cluster, c.Dir)
	err := poll(ctx, func() bool { return cell.ready(ctx, d.operator) })
	if err == nil {
		err = d.open(ctx, c.DemoRooms)
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return d, err
}

func (c *Command) secretFile() string { return filepath.Join(c.Dir, "secret") }

var errRunning = errors.New("another `kiteline up`")

// lock claims a cell's folder. The kernel lets go when the process ends.
func lock(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		return nil, fmt.Errorf("%w is using %s; stop it, or choose another --dir", errRunning, dir)
	}
	return f, nil
}

// A cell is the processes that one Command looks after.
type cell struct {
	processes []*process
	file      string

	mu sync.Mutex
	Cluster
	published bool
}

func (c *Command) plan(adminToken string) *cell {
	cl := &cell{file: filepath.Join(c.Dir, FileName), Cluster: Cluster{AdminToken: adminToken}}
	var peers []string
	for i := range max(c.Cells, 1) {
		if join := c.planCell(cl, cellName(i), peers); i == 0 {
			peers = join
		} else if i == 1 {
			for _, p := range cl.processes {
				if p.role == ledger.Control && p.cell == room.DefaultCell {
					p.args = append(p.args, "--peer", strings.Join(join, ","))
				}
			}
		}
	}
	return cl
}

// cellName returns the name of the cell with that index. The first has the default, so a folder of one cell can grow.
func cellName(index int) string {
	if index == 0 {
		return room.DefaultCell
	}
	return string(rune('a' + index))
}

// planCell adds the processes of one cell, which joins the service at peers, and returns its control nodes' addresses.
func (c *Command) planCell(cl *cell, cellName string, peers []string) (join []string) {
	first, prefix := len(cl.processes), cellName+"-"
	if len(peers) == 0 {
		prefix = ""
	}
	for _, s := range shape {
		for i := range s.count {
			name, port := fmt.Sprintf("%s%s-%d", prefix, s.role, i), c.Port+portsPerNode*len(cl.Nodes)
			public := fmt.Sprintf("http://%s:%d", host, port+1)
			switch s.role {
			case ledger.Control:
				cl.API, join = append(cl.API, public), append(join, fmt.Sprintf("%s:%d", host, port))
			case ledger.Edge:
				cl.Edges = append(cl.Edges, public)
			}
			cl.Nodes = append(cl.Nodes, Node{Name: name, Role: s.role, Cell: cellName})
			debug := fmt.Sprintf("%s:%d", host, port+portsPerNode-1)
			cl.processes = append(cl.processes, &process{name: name, cell: cellName, role: s.role,
				addr: fmt.Sprintf("%s:%d", host, port), debug: debug, log: filepath.Join(c.Dir, name+".log"), args: append([]string{
					string(s.role), "--name", name, "--dir", filepath.Join(c.Dir, name), "--secret-file", c.secretFile(),
					"--listen", host, "--port", strconv.Itoa(port), "--debug-addr", debug,
				}, flagsFor(s.role, c.Flag...)...)})
		}
	}
	for _, p := range cl.processes[first:] {
		p.args = append(p.args, "--join", strings.Join(join, ","))
		if bucket := S3Of(cellName, c.s3For(p.role)); bucket != "" {
			p.args = append(p.args, "--s3", bucket)
		}
		if p.role == ledger.Control && len(peers) > 0 {
			p.args = append(p.args, "--cell", cellName, "--peer", strings.Join(peers, ","))
		}
	}
	return join
}

// s3For returns the bucket that a role's nodes were given, or "".
func (c *Command) s3For(role ledger.Role) string {
	bucket := os.Getenv("KITELINE_S3")
	for _, flag := range flagsFor(role, c.Flag...) {
		if value, ok := strings.CutPrefix(flag, "--s3="); ok {
			bucket = value
		}
	}
	return bucket
}

// S3Of returns a cell's own place in the bucket that all cells of a folder were given, if there is one.
func S3Of(cellName, bucket string) string {
	if bucket == "" || cellName == room.DefaultCell {
		return bucket
	}
	return strings.TrimSuffix(bucket, "/") + "/cell-" + cellName
}

// flagsFor returns those of the given flags that go to a role.
func flagsFor(role ledger.Role, given ...string) (flags []string) {
	for _, flag := range given {
		if flag = strings.TrimPrefix(flag, string(role)+"="); strings.HasPrefix(flag, "-") {
			flags = append(flags, flag)
		}
	}
	return flags
}

// start runs every process until the returned function is called. exited hears
// of each one that ends before that.
func (c *cell) start(exited func(error)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var all sync.WaitGroup
	for i, p := range c.processes {
		all.Go(func() { p.supervise(ctx, func(pid int) { c.started(i, pid) }, exited) })
	}
	return func() {
		cancel()
		all.Wait()
	}
}

func (c *cell) started(i, pid int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Nodes[i].PID = pid
	if c.published {
		if err := c.write(); err != nil {
			fmt.Fprintln(os.Stderr, err)
		}
	}
}

// ready reports whether each of our nodes answers, and control knows that it is up.
// The ledger alone would not do: it remembers the nodes of the last run.
func (c *cell) ready(ctx context.Context, operator *api.Client) bool {
	nodes, err := operator.Nodes(ctx)
	if _, partial := errors.AsType[*api.PartialError](err); err != nil && !partial { // The folder may have had more cells.
		return false
	}
	return !slices.ContainsFunc(c.processes, func(p *process) bool {
		i := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == p.name && n.State == string(ledger.Up) })
		// A store that has reported its disk serves, even if it is not ready because it is full or refilling.
		return i < 0 || (p.role != ledger.Store || nodes[i].Disk == nil) && !p.ready(ctx)
	})
}

// publish writes the cell's file, and keeps it current from then on.
func (c *cell) publish() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.published = true
	return c.write()
}

func (c *cell) write() error {
	text, err := json.MarshalIndent(c.Cluster, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(c.file+".new", append(text, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(c.file+".new", c.file)
}

// poll returns once done reports true, or ctx has ended.
func poll(ctx context.Context, done func() bool) error {
	for !done() {
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}
