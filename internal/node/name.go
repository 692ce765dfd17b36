package node

import (
	"context"
	"encoding/json"
	"fmt"

	"kiteline.dev/kiteline/internal/fetch"
	"kiteline.dev/kiteline/internal/ledger"
)

// A Disk describes the folder of a store.
type Disk struct {
	ID         string // see [ledger.Node]
	HoldsPacks bool
}

// mayReplace returns [ledger.ErrNameTaken] unless this node is the successor of the one in an earlier record of its name and role.
// Nobody reads the folder of a node that has lost its record. Mixers and edges keep nothing there, so their newest run always wins.
func (n *Node) mayReplace(ctx context.Context, earlier ledger.Node) error {
	otherDisk := earlier.Disk != "" && earlier.Disk != n.Disk.ID
	switch {
	case earlier.Addr == n.Addr() || n.Role == ledger.Mixer || n.Role == ledger.Edge:
		return nil
	case otherDisk && n.Disk.HoldsPacks:
		return fmt.Errorf("%w: %s is the store at %s, which has another disk; choose another --name to add these packs to the cell, "+
			"or use an empty folder to replace that store", ledger.ErrNameTaken, n.Name, earlier.Addr)
	case n.namesakeRunsAt(ctx, earlier.Addr):
		return fmt.Errorf("%w: %s is running at %s; choose another --name, or stop that node first", ledger.ErrNameTaken, n.Name, earlier.Addr)
	}
	return nil
}

// namesakeRunsAt reports whether another process with this node's name and role answers at a mesh address, even one that is still joining.
func (n *Node) namesakeRunsAt(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
	defer cancel()
	var other servedSuperblock
	if body, err := fetch.Get(ctx, n.Mesh.HTTP, "https://"+addr+superblockRoute); err != nil || json.Unmarshal(body, &other) != nil {
		return false
	}
	return other.Name == n.Name && other.Role == n.Role && other.Process != n.process
}
