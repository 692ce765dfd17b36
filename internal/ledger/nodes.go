package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kiteline.dev/kiteline/internal/sys/machine"
)

// Role is the job that a node does.
type Role string

// The five roles.
const (
	Control Role = "control"
	Relay   Role = "relay"
	Mixer   Role = "mixer"
	Store   Role = "store"
	Edge    Role = "edge"
)

// State is control's judgement of a node. It guides placement and nothing else:
// a node that is wrongly thought to be down costs work, never a wrong answer.
type State string

// A node registers as up. Control marks it down when its heartbeats stop, degraded when it is a relay
// or a mixer that does far worse than the others, and draining when the operator asks.
const (
	Up       State = "up"
	Degraded State = "degraded"
	Down     State = "down"
	Draining State = "draining"
)

// Node is the record of one process of the cell.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	Zone string `json:"zone"`
	// ZoneRun is the run with which a store joined its zone.
	ZoneRun uint64 `json:"zone_run,omitempty"`
	// Site is where the node is. Unlike Zone, it says nothing of which nodes fail together.
	Site string `json:"site,omitempty"`
	// Far says that a relay's site is in another region than the cell.
	Far bool `json:"far,omitempty"`
	// Probe is the UDP address at which a relay answers the probes of clients who look for their nearest site.
	Probe string `json:"probe,omitempty"`
	// Addr is the host and port of the node's mesh listener.
	Addr string `json:"addr"`
	// Disk is drawn at random for a store's folder. It is empty if that is not known.
	Disk string `json:"disk,omitempty"`
	// DiskFails says that a store's disk refuses writes or hangs, by the store's own word.
	DiskFails bool `json:"disk_fails,omitempty"`
	// URL is where a control node serves the API, or an edge the feeds.
	URL string `json:"url,omitempty"`
	// API says that a control node is not a member of the embedded ledger, and only serves clients.
	API bool `json:"api,omitempty"`
	// RTMP is where an edge takes encoders, if it does.
	RTMP string `json:"rtmp,omitempty"`
	// Webhook says that a control node has one, which whoever deletes a recording must know.
	Webhook bool `json:"webhook,omitempty"`
	// Peers is a control node's --peer.
	Peers []string `json:"peers,omitempty"`
	// Version names the process's build, for the operator.
	Version string `json:"version,omitempty"`
	// Resources is what the process has to work with.
	Resources machine.Resources `json:"resources,omitzero"`
	// Run names this life of the process. It grows with every restart, whatever
	// became of the node's disk, and no two nodes of a cell ever share one.
	Run   uint64 `json:"run"`
	State State  `json:"state"`
	// FirstRun is a relay's first run on its present folder, so it has no log of an earlier one. It is 0 if that is not known.
	FirstRun uint64 `json:"first_run,omitempty"`
	// NewFolder says that a relay has started on an empty folder. FolderRev is otherwise the revision of the high-water mark that it
	// found there. Both are only for [Register], which counts an old copy of a folder as a new one.
	NewFolder bool  `json:"-"`
	FolderRev int64 `json:"-"`
	// Drain says that the operator has asked this run to stop. Whenever it is not down, it is draining.
	Drain bool `json:"drain,omitempty"`
	// DrainConfirmed says that the run has heard of that. Only the run itself sets it.
	DrainConfirmed bool `json:"drain_confirmed,omitempty"`
	// DrainedProcess is the Process that answered at Addr when that was asked. It may have been starting.
	DrainedProcess string `json:"drained_process,omitempty"`
	// Process is drawn at random by each process, and is only for [Register].
	Process string `json:"-"`
	// LastDrain is the latest request that marked any run of this node. Later runs keep it, so that a late copy cannot drain them.
	LastDrain DrainRequest `json:"last_drain,omitzero"`
	// EarlierDrains are up to keptDrains before that, the oldest first.
	EarlierDrains []DrainRequest `json:"earlier_drains,omitempty"`
	// Disposable says that the record is to be removed once the node has left. See placement.ForgetAfter.
	Disposable bool `json:"disposable,omitempty"`
	// Spooled says that a mixer last ran with format 4 or 5, so its folder may have the only copy of what its rooms have yet to save.
	Spooled bool `json:"spooled,omitempty"`
	// Rev is the revision of the record, to compare when changing it.
	Rev int64 `json:"-"`
}

// FarSite returns the node's site if that is far from the cell, and otherwise "".
func (n *Node) FarSite() string {
	if n.Far {
		return n.Site
	}
	return ""
}

// A DrainRequest is the hash of a drain's idempotency key, and the run that it marked.
type DrainRequest struct {
	Key uint64 `json:"key"`
	Run uint64 `json:"run"`
	// Confirmed says that the run had confirmed its drain when the next one registered.
	Confirmed bool `json:"confirmed,omitempty"`
}

// keptDrains bounds a node's record, which every node mirrors.
const keptDrains = 16

// DrainOf returns the drain that was asked for under a key, if the record has it.
func (n *Node) DrainOf(key uint64) (_ DrainRequest, found bool) {
	for _, d := range append(slices.Clip(n.EarlierDrains), n.LastDrain) {
		if d.Key == key {
			d.Confirmed = d.Confirmed || d.Run == n.Run && n.DrainConfirmed
			return d, true
		}
	}
	return DrainRequest{}, false
}

// NoteDrain records that a drain under a key is for this run.
func (n *Node) NoteDrain(key uint64) {
	earlier := slices.DeleteFunc(append(slices.Clone(n.EarlierDrains), n.LastDrain), func(d DrainRequest) bool {
		return d.Key == key || d == DrainRequest{}
	})
	n.EarlierDrains, n.LastDrain = earlier[max(0, len(earlier)-keptDrains):], DrainRequest{Key: key, Run: n.Run}
}

// inheritDrains gives the record of a new run the drains of the earlier ones.
func (n *Node) inheritDrains(earlier Node) {
	n.LastDrain, _ = earlier.DrainOf(earlier.LastDrain.Key)
	n.EarlierDrains = nil
	for _, d := range earlier.EarlierDrains {
		d, _ = earlier.DrainOf(d.Key)
		n.EarlierDrains = append(n.EarlierDrains, d)
	}
	if n.Process != "" && n.Process == earlier.DrainedProcess {
		n.Drain, n.State, n.DrainedProcess = true, Draining, n.Process
		n.NoteDrain(earlier.LastDrain.Key)
	}
}

// DecodeNode returns the node that an entry under [NodesPrefix] holds.
func DecodeNode(e Entry) (Node, error) {
	n, err := Decode[Node](e)
	n.Rev = e.Rev
	return n, err
}

// ErrNameTaken says that a node may not register, because it would displace another.
var ErrNameTaken = errors.New("the name belongs to another node")

// Register records n as up under a new Run, and returns the record. It may be called again after an error.
//
// A name keeps its role until it is removed: writes count the stores that are listed. Each of guards is given
// the record that n would replace, if there is one, and may forbid that with an error.
func Register(ctx context.Context, kv KV, n Node, guards ...func(earlier Node) error) (Node, error) {
	entry, err := read(ctx, kv, NodeKey(n.Name))
	if err != nil {
		return Node{}, fmt.Errorf("register %s: %w", n.Name, err)
	}
	earlier, _ := DecodeNode(entry) // A record that is missing or damaged has nothing to keep.
	if earlier.Role != "" {
		if earlier.Role != n.Role {
			return Node{}, fmt.Errorf("%w: %s is the %s node at %s; choose another --name, or first retire that node with `kiteline node remove`",
				ErrNameTaken, n.Name, earlier.Role, earlier.Addr)
		}
		for _, guard := range guards {
			if err := guard(earlier); err != nil {
				return Node{}, err
			}
		}
	}
	newFolder, err := n.lacksItsLog(ctx, kv)
	if err != nil {
		return Node{}, fmt.Errorf("register %s: %w", n.Name, err)
	}
	// A revision belongs to one transaction, so a write of our own yields a
	// number that nobody else has or will have.
	res, err := kv.Do(ctx, Txn{Then: []Op{Put(runKey, nil), putBuild(n.Name)}})
	if err != nil {
		return Node{}, fmt.Errorf("register %s: %w", n.Name, err)
	}
	n.Run, n.State = uint64(res.Rev), Up
	if n.FirstRun = earlier.FirstRun; newFolder {
		n.FirstRun = n.Run
	}
	if n.ZoneRun = earlier.ZoneRun; n.Role == Store && n.Zone != earlier.Zone {
		n.ZoneRun = n.Run
	}
	n.inheritDrains(earlier)
	// The compare keeps a try that timed out from landing after a later one.
	res, err = kv.Do(ctx, Txn{
		If:   []Compare{Unchanged(NodeKey(n.Name), entry.Rev)},
		Then: []Op{PutJSON(NodeKey(n.Name), n)},
	})
	if err != nil {
		return Node{}, fmt.Errorf("register %s: %w", n.Name, err)
	}
	if !res.OK {
		return Node{}, fmt.Errorf("register %s: its record changed meanwhile; try again", n.Name)
	}
	n.Rev = res.Rev
	return n, nil
}

// SetState is the transaction that moves n to state, unless its record has
// changed since n was read.
func SetState(n Node, state State) Txn {
	n.State, n.Drain = state, n.Drain || state == Draining
	if n.Drain && state != Down {
		n.State = Draining
	}
	return Txn{
		If:   []Compare{Unchanged(NodeKey(n.Name), n.Rev)},
		Then: []Op{PutJSON(NodeKey(n.Name), n)},
	}
}

// Nodes returns the records of the nodes of some roles, or of all, for a caller that has no mirror.
func Nodes(ctx context.Context, kv KV, roles ...Role) (nodes []Node, err error) {
	err = scan(ctx, kv, NodesPrefix, func(e Entry) error {
		n, err := DecodeNode(e)
		if len(roles) == 0 || slices.Contains(roles, n.Role) {
			nodes = append(nodes, n)
		}
		return err
	})
	return nodes, err
}
