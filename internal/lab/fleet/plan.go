// Package fleet runs a scenario on many machines, with one command on each.
//
// Lay turns a list of machines, a scenario and a size into a Plan. Every machine gets the same plan and the same start
// time, and then acts alone: it starts its own nodes and its own shard of the lab, applies the faults that fall to its
// nodes, and writes a Record. No machine commands another. They only read how far the others have got, so that all
// nodes are restarted, and all feeds read back, together. Check judges the records.
package fleet

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A Plan says what runs where, and what is done to it.
type Plan struct {
	ID       string             // tells its records from those of another plan
	Scenario *scenario.Scenario // at the size of the run; its Cluster counts the nodes of one cell
	Cells    int
	Shards   int
	Zones    int // one room in so many asks for the nodes that a fault of a zone kills
	Port     int // at which each machine tells its stage; shard 0's hub has the next one
	Machines []*Machine
	Nodes    []*Node
	Faults   []Fault
	Crossing []string // which traffic crosses the network, in words
}

// A Machine is one computer of the run.
type Machine struct {
	Name   string
	Addr   netip.Addr
	Cores  int
	Region string `json:",omitempty"` // each role of each cell is spread over all regions
	Shard  *int   `json:",omitempty"` // the shard of the lab that it drives, in cell Shard modulo Cells
	Measurement
}

// A Node is one kiteline process. Its name is unique within its cell.
type Node struct {
	Name    string        `json:"name"`
	Role    scenario.Role `json:"role"`
	Cell    int           `json:"cell_index"`
	Machine string        `json:"machine"`
	Zone    string        `json:"zone"`
	Addr    netip.Addr    `json:"addr"`
	Port    int           `json:"port"`            // the first of portsPerNode
	Cores   int           `json:"cores,omitempty"` // if it may use fewer than its machine has
}

// Offsets from a node's first port. A relay also takes a UDP port for each of its cores.
const (
	publicPort   = 1
	debugPort    = 4
	portsPerNode = 128
)

func (n *Node) at(offset int) string {
	return netip.AddrPortFrom(n.Addr, uint16(n.Port+offset)).String()
}

// site tells apart the two relays of a machine, so that a room can ask for either.
func (n *Node) site() string {
	if n.Zone == faultZone {
		return n.Machine + "-" + faultZone
	}
	return n.Machine
}

func (n *Node) String() string { return scenario.CellName(n.Cell) + "/" + n.Name }

// A Fault is one of the scenario's faults in one cell.
type Fault struct {
	Index int             `json:"index"` // in the scenario's list
	Cell  int             `json:"cell"`
	Do    scenario.Action `json:"do"`
	Nodes []string        `json:"nodes,omitempty"`
	// Picks are resolved just before the fault, by each machine that has a candidate.
	Picks []scenario.Selector `json:"picks,omitempty"`
}

func (p *Plan) nodes(match func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(n *Node) bool { return !match(n) })
}

// role returns a cell's nodes of one role, in the order of their numbers.
func (p *Plan) role(cell int, role scenario.Role) []*Node {
	return p.nodes(func(n *Node) bool { return n.Cell == cell && n.Role == role })
}

func (p *Plan) on(m *Machine) []*Node {
	return p.nodes(func(n *Node) bool { return n.Machine == m.Name })
}

// arguments returns a node's command line.
func (p *Plan) arguments(n *Node, dir, secret string) []string {
	var members []string
	for _, control := range p.role(n.Cell, scenario.Control) {
		members = append(members, control.at(0))
	}
	args := []string{
		string(n.Role.Command()), "--name", n.Name, "--zone", n.Zone, "--site", n.site(), "--machine", n.Machine,
		"--dir", dir, "--secret-file", secret,
		"--listen", n.Addr.String(), "--port", strconv.Itoa(n.Port), "--debug-addr", n.at(debugPort), "--join", strings.Join(members, ","),
	}
	if n.Role.Command() == scenario.Control && p.Cells > 1 {
		args = append(args, "--cell", scenario.CellName(n.Cell), "--peer", p.role(0, scenario.Control)[0].at(0))
	}
	if n.Role.Command() == scenario.Control && p.Scenario.NodeRooms > 0 {
		args = append(args, "--node-rooms", strconv.Itoa(p.Scenario.NodeRooms))
	}
	return append(args, p.Scenario.FlagsOf(n.Role)...)
}

// access returns what the lab's clients need to know of each cell.
func (p *Plan) access(secret mesh.Secret) []cluster.Access {
	const life = 24 * time.Hour // of the token: a plan may be run several times
	cells := make([]cluster.Access, p.Cells)
	for i := range cells {
		cells[i].AdminToken = token.ForOperator(secret, life)
	}
	for _, n := range p.Nodes {
		switch cell, url := &cells[n.Cell], "http://"+n.at(publicPort); n.Role {
		case scenario.Control, scenario.API:
			cell.API, cell.Names = append(cell.API, url), append(cell.Names, n.Name)
		case scenario.Edge:
			cell.Edges = append(cell.Edges, url)
		}
	}
	return cells
}

// The files of a plan's folder. A machine reads the first two; the others are for people and their tools.
const (
	planFile     = "plan.json"
	secretFile   = "secret"
	clusterFile  = "cluster.json"
	faultsFile   = "faults.json"
	commandsFile = "commands.txt"
)

// Save writes the plan's folder, which every machine needs a copy of.
func (p *Plan) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	secret, err := mesh.CreateSecret(filepath.Join(dir, secretFile))
	if err != nil {
		return err
	}
	return errors.Join(
		writeJSON(filepath.Join(dir, planFile), p),
		writeJSON(filepath.Join(dir, clusterFile), p.cluster(secret)),
		writeJSON(filepath.Join(dir, faultsFile), p.Faults),
		os.WriteFile(filepath.Join(dir, commandsFile), []byte(p.commands()), 0o644),
	)
}

// cluster returns the whole service in the form of the cluster.json of `kiteline up`.
func (p *Plan) cluster(secret mesh.Secret) any {
	type listed struct {
		*Node
		Cell string `json:"cell"`
		Site string `json:"site"`
	}
	var all struct {
		cluster.Access
		Nodes []listed `json:"nodes"`
	}
	for _, cell := range p.access(secret) {
		all.API, all.Edges, all.AdminToken = append(all.API, cell.API...), append(all.Edges, cell.Edges...), cell.AdminToken
	}
	for _, n := range p.Nodes {
		all.Nodes = append(all.Nodes, listed{n, scenario.CellName(n.Cell), n.site()})
	}
	return all
}

// commands lists each machine's one command, and under it what that command starts.
func (p *Plan) commands() string {
	var text strings.Builder
	for _, m := range p.Machines {
		fmt.Fprintf(&text, "# %s (%v)\nkitelab machine PLAN --name %s --start TIME --record DIR\n", m.Name, m.Addr, m.Name)
		for _, n := range p.on(m) {
			words := slices.Concat(n.environment(), []string{"kiteline"}, p.arguments(n, "DISK", secretFile))
			fmt.Fprintf(&text, "#   %s\n", strings.Join(words, " "))
		}
		if m.Shard != nil {
			fmt.Fprintf(&text, "#   shard %d/%d of the lab, in cell %s\n", *m.Shard, p.Shards, scenario.CellName(*m.Shard%p.Cells))
		}
		text.WriteString("\n")
	}
	return text.String()
}

// environment returns what is added to a node's. A node tells control that it has as many cores as Go may use.
func (n *Node) environment() []string {
	if n.Cores == 0 {
		return nil
	}
	return []string{"GOMAXPROCS=" + strconv.Itoa(n.Cores)}
}

// Load reads a folder that Save wrote.
func Load(dir string) (*Plan, error) {
	p := new(Plan)
	if err := readJSON(filepath.Join(dir, planFile), p); err != nil {
		return nil, fmt.Errorf("%s holds no plan; `kitelab plan` writes one: %w", dir, err)
	}
	return p, nil
}

// ReadMachines reads a list with a line of "[NAME=]HOST CORES [REGION] [speed=N steal=N]" for each machine.
// A # begins a comment.
func ReadMachines(list io.Reader) (machines []*Machine, _ error) {
	lines := bufio.NewScanner(list)
	for number := 1; lines.Scan(); number++ {
		line, _, _ := strings.Cut(lines.Text(), "#")
		if strings.TrimSpace(line) == "" {
			continue
		}
		m, err := parseMachine(strings.Fields(line))
		if err == nil && slices.ContainsFunc(machines, func(o *Machine) bool { return o.Name == m.Name || o.Addr == m.Addr }) {
			err = fmt.Errorf("%s (%v) is listed twice", m.Name, m.Addr)
		}
		if err == nil && len(machines) > 0 && (m.Speed == 0) != (machines[0].Speed == 0) {
			err = errors.New("give a speed for every machine, or for none")
		}
		if err != nil {
			return nil, fmt.Errorf("line %d of the list of machines: %w", number, err)
		}
		machines = append(machines, m)
	}
	return machines, lines.Err()
}

func parseMachine(fields []string) (*Machine, error) {
	var measured Measurement
	if i := slices.IndexFunc(fields[1:], func(field string) bool { return strings.Contains(field, "=") }); i >= 0 {
		words := strings.Join(fields[1+i:], " ")
		_, err := fmt.Sscanf(words+"\n", "speed=%g steal=%g\n", &measured.Speed, &measured.Steal)
		if sound := measured.Speed > 0 && measured.Steal >= 0 && measured.Steal < 1; err != nil || !sound {
			return nil, fmt.Errorf("%q is not what `kitelab measure` prints", words)
		}
		fields = fields[:1+i]
	}
	if len(fields) < 2 || len(fields) > 3 {
		return nil, errors.New("write [NAME=]HOST CORES [REGION] [speed=N steal=N]")
	}
	name, host, named := strings.Cut(fields[0], "=")
	if !named {
		name, host = strings.ReplaceAll(name, ".", "-"), name
	}
	addr, err := net.ResolveIPAddr("ip4", host)
	if err != nil {
		return nil, err
	}
	m := &Machine{Name: name, Region: strings.Join(fields[2:], ""), Measurement: measured}
	m.Addr, _ = netip.AddrFromSlice(addr.IP.To4())
	if m.Cores, err = strconv.Atoi(fields[1]); err != nil || m.Cores < 1 {
		return nil, fmt.Errorf("%q is not a number of cores", fields[1])
	}
	return m, nil
}

func writeJSON(path string, value any) error {
	text, err := json.MarshalIndent(value, "", " ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func readJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}
