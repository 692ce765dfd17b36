package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/dial"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// A Disk describes the folder of a store.
type Disk struct {
	ID         string // see [ledger.Node]
	HoldsPacks bool
}

// errNamesakeHeard has a store wait for control's verdict on one that it cannot reach. Only the two may be cut off from each other.
var errNamesakeHeard = errors.New("control still hears the store of this name at another address; stop that one, or choose another --name")

// mayReplace returns an error unless this node is the successor of the one in an earlier record of its name and role.
// Nobody reads the folder of a node that has lost its record. Mixers and edges keep nothing there, so their newest run always wins.
func (n *Node) mayReplace(ctx context.Context, earlier ledger.Node) error {
	otherDisk := earlier.Disk != "" && earlier.Disk != n.Disk.ID
	switch {
	case earlier.Addr == n.Addr() || !n.keepsData() || n.succeedsMember(earlier):
		return nil
	case otherDisk && n.Disk.HoldsPacks:
		return fmt.Errorf("%w: %s is the store at %s, which has another disk; choose another --name to add these packs to the cell, "+
			"or use an empty folder to replace that store", ledger.ErrNameTaken, n.Name, earlier.Addr)
	}
	replacesDisk := n.Role == ledger.Store && earlier.Disk != n.Disk.ID
	asking, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
	defer cancel()
	other, answered := whoRunsAt(asking, n.Mesh.HTTP, earlier.Addr)
	// A program that refuses us at once is none of this cell's nodes. A store's disk is not given up on that evidence.
	mayBePaused := !answered && (replacesDisk || errors.Is(asking.Err(), context.DeadlineExceeded))
	switch {
	case other.Name == n.Name && other.Role == n.Role && other.Process != n.process,
		mayBePaused && Listens(ctx, earlier.Addr):
		return fmt.Errorf("%w: %s is running at %s; choose another --name, or stop that node first", ledger.ErrNameTaken, n.Name, earlier.Addr)
	case !answered && replacesDisk && earlier.State != ledger.Down:
		return errNamesakeHeard
	}
	return nil
}

// succeedsMember reports whether this node waits to replace a member of the ledger, which must vote until then.
// Members go by their addresses, so it does that without its record.
func (n *Node) succeedsMember(earlier ledger.Node) bool {
	members := n.memberList.Load()
	return n.Role == ledger.Control && members != nil && members.Has(earlier.Addr) && !members.Has(n.Addr())
}

// whoRunsAt returns the superblock of the node that answers at a mesh address, even one that is still joining.
func whoRunsAt(ctx context.Context, mesh *http.Client, addr string) (other servedSuperblock, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, fetch.PeerTimeout)
	defer cancel()
	body, err := fetch.Get(ctx, mesh, "https://"+addr+superblockRoute)
	answered = err == nil && json.Unmarshal(body, &other) == nil
	return other, answered
}

// ProcessOf returns the id of the process that answers to a record's name at its address, registered or not, or "".
func ProcessOf(ctx context.Context, mesh *http.Client, record ledger.Node) string {
	if found, _ := whoRunsAt(ctx, mesh, record.Addr); found.Name == record.Name && found.Role == record.Role {
		return found.Process
	}
	return ""
}

// Listens reports whether a process, even a paused one, has the port at addr.
func Listens(ctx context.Context, addr string) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetch.PeerTimeout)
	defer cancel()
	conn, err := dial.Context(ctx, "tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}
