package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A Layout says how to divide the machines. Each count is for one cell, and a zero is worked out from the scenario.
type Layout struct {
	Cells   int    `placeholder:"N" help:"How many cells. By default, one for each 4,000 rooms."`
	Relays  int    `placeholder:"N" help:"Machines for relays in each cell. By default, enough to keep each under 40,000 packets a second."`
	Mixers  int    `placeholder:"N" help:"Machines for mixers in each cell."`
	Stores  int    `placeholder:"N" help:"Machines for stores in each cell."`
	Edges   int    `placeholder:"N" help:"With --apart=viewers, machines for edges in each cell, and as many for their viewers."`
	API     *int   `name:"api" placeholder:"N" help:"API nodes in each cell. By default, none under 1,000 rooms, and then one for each 10,000 speakers and a spare."`
	Members int    `placeholder:"N" help:"Members of each cell's ledger. By default, three under 1,000 rooms, and then five."`
	Apart   string `enum:",speakers,viewers" default:"" placeholder:"WHO" help:"Put the speakers on other machines than the relays, or the viewers on other machines than the edges."`
	// ControlAlone spares the ledger a store's traffic and disk. It is off because it takes more machines for each cell. Turn it on
	// where hosts steal. See journal/twenty-thousand-rooms.md.
	ControlAlone bool `help:"Give the control nodes machines of their own. By default they share with the stores."`
	// Share fits a plan on fewer machines; the saving was not measured. It is off because shared machines spoil the figures. Turn it on
	// for a rehearsal. See journal/one-command-a-machine.md.
	Share bool `help:"If machines are short, let the cells' control nodes, mixers and stores share what the others leave. This is for rehearsals."`
	Port  int  `default:"7000" help:"The first port to use on each machine (${default}). Each node takes 128."`
}

// What one machine is given, by profile. The network is the limit before the cores are.
type machineLoad struct {
	relayNear  int // rooms whose speakers are on the same machine, so that only a failover's cross the network
	relayApart int // rooms whose speakers are all on other machines
	mixer      int // rooms
	store      int // rooms of the cell, for each store
	edgeApart  int // viewers on other machines
	feedBytes  int // that a room saves in a second
}

var machineLoads = map[string]machineLoad{
	"thin":     {relayNear: 310, relayApart: 75, mixer: 1400, store: 1400, edgeApart: 2500, feedBytes: 16_000},
	"standard": {relayNear: 25, relayApart: 20, mixer: 50, store: 70, edgeApart: 300, feedBytes: 102_000},
}

const (
	cellRooms    = 4000   // keep etcd's apply thread a quarter busy
	fullCores    = 8      // of the machine that machineLoads is for; a smaller one gets less, and a larger one no more
	largeRooms   = 1000   // from which a cell has five members and API nodes
	apiStreams   = 10_000 // for each API node
	controlZones = 3
	// faultZone holds a small relay or mixer on each machine that has a large one. It is what "ROLE:zone" kills.
	faultZone = "small"
	// A small node has one of so many of the cores that its machine gives to its role.
	smallShare = 9
)

func divideUp(a, b int) int { return (a + b - 1) / b }

// complete fills in the counts that were left at zero, for machines of so many cores.
func (l Layout) complete(s *scenario.Scenario, cores int) Layout {
	each := machineLoads[s.Profile]
	l.Cells = cmp.Or(l.Cells, divideUp(s.RoomCount(), cellRooms))
	machines := func(least, load, each int) int {
		return max(least, divideUp(load*fullCores, l.Cells*each*min(cores, fullCores)))
	}
	if l.Apart != "" { // The shards follow the viewers, or stand alone, so the speakers are apart in both cases.
		each.relayNear = each.relayApart
	}
	l.Relays = cmp.Or(l.Relays, machines(2, s.RoomCount(), each.relayNear))
	l.Mixers = cmp.Or(l.Mixers, machines(3, s.RoomCount(), each.mixer))
	l.Stores = cmp.Or(l.Stores, machines(3, s.RoomCount(), each.store))
	l.Edges = cmp.Or(l.Edges, machines(2, s.ViewerCount(), each.edgeApart))
	members, apiNodes := 3, 0
	if s.RoomCount() >= largeRooms*l.Cells {
		members, apiNodes = 5, divideUp(s.SpeakerCount(), l.Cells*apiStreams)+1
	}
	l.Members, l.API = cmp.Or(l.Members, members), cmp.Or(l.API, &apiNodes)
	return l
}

// A duty is what one machine does for a cell.
type duty struct {
	cell  int
	roles []scenario.Role
	shard bool
}

// duties returns those that face the lab's clients, with the cells in turn so that shard I is in cell I modulo the
// number of cells, and those behind them.
func (l Layout) duties() (front, back []duty) {
	face := func(machines int, shard bool, roles ...scenario.Role) {
		for i := range machines * l.Cells {
			front = append(front, duty{i % l.Cells, roles, shard})
		}
	}
	switch l.Apart {
	case "speakers":
		face(l.Relays, false, scenario.Relay)
		face(l.Relays, true, scenario.Edge)
	case "viewers":
		face(l.Relays, false, scenario.Relay)
		face(l.Edges, false, scenario.Edge)
		face(max(l.Edges, l.Relays), true)
	default:
		face(l.Relays, true, scenario.Relay, scenario.Edge)
	}
	serve := func(machines int, roles ...scenario.Role) {
		for i := range machines * l.Cells {
			back = append(back, duty{cell: i / machines, roles: roles})
		}
	}
	shared := min(l.Members, l.Stores)
	if l.ControlAlone {
		shared = 0
	}
	// An API node takes about a third of a core, so it needs no machine of its own. The members that have no store get one first.
	for cell := range l.Cells {
		for i := range l.Members {
			roles := []scenario.Role{scenario.Control}
			if i < shared {
				roles = append(roles, scenario.Store)
			}
			for range (*l.API + i) / l.Members {
				roles = append(roles, scenario.API)
			}
			back = append(back, duty{cell: cell, roles: roles})
		}
	}
	serve(l.Stores-shared, scenario.Store)
	serve(l.Mixers, scenario.Mixer)
	return front, back
}

// Lay makes the plan for a scenario, on as many of the machines as it needs: the best, or the first if they were not
// measured. The scenario's own cluster, zones and cpus are replaced.
func Lay(s *scenario.Scenario, machines []*Machine, l Layout) (*Plan, error) {
	if len(s.Regions.Names) > 0 {
		return nil, errors.New("`regions` is for a run on one machine; leave it out, and give each machine a region")
	}
	if s.Backbone != nil {
		return nil, errors.New("`backbone` is for a run on one machine; leave it out")
	}
	if s.Cells() > 1 {
		return nil, errors.New("`cells` is for a run on one machine; leave it out, and give --cells")
	}
	if l.Members < 0 || l.API != nil && *l.API < 0 {
		return nil, errors.New("--members and --api cannot be negative")
	}
	cores := fullCores
	for _, m := range machines {
		cores = min(cores, m.Cores)
	}
	l = l.complete(s, cores)
	front, back := l.duties()
	needed := len(front) + len(back)
	if l.Share {
		needed = max(min(needed, len(machines)), len(front)+max(l.Members, l.Mixers, l.Stores))
	}
	if len(machines) < needed {
		return nil, fmt.Errorf("%d rooms in %d cells need %d machines, and the list has %d", s.RoomCount(), l.Cells, needed, len(machines))
	}

	sized := *s
	sized.Cluster, sized.Zones, sized.CPUs = map[scenario.Role]int{}, 0, nil
	p := &Plan{ID: strconv.FormatUint(rand.Uint64(), 36), Scenario: &sized, Cells: l.Cells, Port: l.Port, Crossing: l.crossing()}
	p.Zones = cmp.Or(s.Zones, smallShare)
	for _, m := range alternateRegions(bestFirst(machines))[:needed] {
		p.Machines = append(p.Machines, new(*m))
	}
	// A late control node delays a whole cell, so those get the best machines. A viewer's buffer hides a late mixer.
	ledgers := min(needed-len(front), len(back)-l.Mixers*l.Cells)
	facing := p.Machines[ledgers : ledgers+len(front)]
	behind := slices.Concat(p.Machines[:ledgers], p.Machines[ledgers+len(front):])
	if machines[0].Region != "" { // A cell's duties then go to neighbouring machines, which are in different regions.
		slices.SortStableFunc(front, func(a, b duty) int { return cmp.Compare(a.cell, b.cell) })
	}
	shardsIn := make([]int, l.Cells)
	for i, d := range front {
		if p.assign(facing[i], d); d.shard {
			facing[i].Shard = new(shardsIn[d.cell]*l.Cells + d.cell)
			shardsIn[d.cell]++
			p.Shards++
		}
	}
	for i, d := range back {
		p.assign(behind[i%len(behind)], d)
	}
	for _, role := range scenario.Roles {
		sized.Cluster[role] = len(p.role(0, role))
	}
	return p, p.placeFaults()
}

// StoreBytes returns about how much the run writes to each store.
func (p *Plan) StoreBytes() float64 {
	const copies = 3
	s := p.Scenario
	roomSeconds := float64(s.RoomCount()) / float64(p.Cells) * (s.Ramp/2 + s.Duration).Seconds()
	return roomSeconds * float64(machineLoads[s.Profile].feedBytes) * min(1, copies/float64(s.Cluster[scenario.Store]))
}

// alternateRegions orders machines so that the regions take turns.
func alternateRegions(machines []*Machine) []*Machine {
	rank, seen := map[*Machine]int{}, map[string]int{}
	for _, m := range machines {
		rank[m] = seen[m.Region]
		seen[m.Region]++
	}
	return slices.SortedStableFunc(slices.Values(machines), func(a, b *Machine) int { return cmp.Compare(rank[a], rank[b]) })
}

// assign gives a machine the nodes of a duty.
//
// To kill a tenth of the machines would send their rooms' speakers across the network to a few others, and fill those.
// So where the scenario kills a zone, each machine has a second, small node in that zone, and the failover is spread
// over all machines. The zone's share of the rooms ask for those nodes, to which control would give only the small rooms.
func (p *Plan) assign(m *Machine, d duty) {
	add := func(role scenario.Role, zone string, cores int) {
		p.Nodes = append(p.Nodes, &Node{
			Name: role.Node(len(p.role(d.cell, role))), Role: role, Cell: d.cell, Zone: zone, Cores: cores,
			Machine: m.Name, Addr: m.Addr, Port: p.Port + portsPerNode*(1+len(p.on(m))),
		})
	}
	for _, role := range d.roles {
		add(role, p.zoneOf(m, d.cell, role), 0)
		zone := scenario.Selector{Role: role, Pick: scenario.Zone}
		killed := slices.ContainsFunc(p.Scenario.Faults, func(f scenario.Fault) bool { return slices.Contains(f.Node, zone) })
		if killed && (role == scenario.Relay || role == scenario.Mixer) {
			add(role, faultZone, divideUp(m.Cores, smallShare))
		}
	}
}

// zoneOf returns the zone of a cell's next node of a role. A machine is a zone of its own, but for the control nodes. Those are
// in their machines' regions, or else take turns in three zones, so five members are two, two and one.
func (p *Plan) zoneOf(m *Machine, cell int, role scenario.Role) string {
	if role.Command() != scenario.Control {
		return m.Name
	}
	if beside := p.nodes(func(n *Node) bool { return n.Machine == m.Name && n.Cell == cell && n.Role == scenario.Control }); len(beside) > 0 {
		return beside[0].Zone
	}
	return cmp.Or(m.Region, fmt.Sprint("control-zone-", len(p.role(cell, role))%controlZones))
}

// placeFaults gives every cell each of the scenario's faults, at the same time.
func (p *Plan) placeFaults() error {
	for i, f := range p.Scenario.Faults {
		if f.Do != scenario.Kill && f.Do != scenario.PowerLoss {
			return fmt.Errorf("cannot plan %v: across machines, only kill and power_loss are applied", f)
		}
		if f.Node.NamesZone() {
			return fmt.Errorf("cannot plan %v: across machines, each machine is a zone of its own", f)
		}
		draw := rand.New(rand.NewPCG(p.Scenario.Seed, uint64(i)))
		for cell := range p.Cells {
			placed := Fault{Index: i, Cell: cell, Do: f.Do}
			for _, s := range f.Node {
				nodes := p.role(cell, s.Role)
				small := slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Zone != faultZone })
				switch hasRooms := s.Role == scenario.Relay || s.Role == scenario.Mixer; {
				case s.Pick == scenario.Leader || s.Pick == scenario.Busiest && hasRooms:
					placed.Picks, nodes = append(placed.Picks, s), nil
				case s.Pick == scenario.Zone && hasRooms:
					nodes = small
				case s.Pick == scenario.Numbered && s.Index < len(nodes):
					nodes = nodes[s.Index : s.Index+1]
				case s.Pick == scenario.Numbered || len(nodes) == 0:
					return fmt.Errorf("cannot plan %v: the layout has no %v", f, s)
				default: // Stores, edges and control nodes share their work evenly, each in a zone of its own.
					nodes = []*Node{nodes[draw.IntN(len(nodes))]}
				}
				for _, n := range nodes {
					placed.Nodes = append(placed.Nodes, n.Name)
				}
			}
			p.Faults = append(p.Faults, placed)
		}
	}
	return nil
}

// crossing says which traffic the layout sends from one machine to another.
func (l Layout) crossing() []string {
	speakers := "speakers' media: only after a failover, since rooms ask for a relay on their speakers' machine"
	viewers := "viewers' requests: only after an edge fails them, since each begins at the edge on its own machine"
	if l.Apart != "" {
		speakers = "speakers' media: all"
	}
	if l.Apart == "viewers" {
		viewers = "viewers' requests: all"
	}
	rest := "standby connections, signaling, the API, trunks, packs, edges' reads and etcd: all, except between nodes that share a machine"
	return []string{speakers, viewers, rest}
}
