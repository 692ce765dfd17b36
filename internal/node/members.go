package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/member"
)

// seedsFile, in a node's folder, lets the node find its cell when every address in --join has
// been replaced. It only says where to look: the superblock decides whether to obey what is there.
const seedsFile = "seeds"

type savedSeeds struct {
	Members []string `json:"members"`
	// Ever holds every address that has been a member or in --join. A file that shares none
	// with the present --join came on the disk of another cell, and is not followed there.
	Ever []string `json:"ever"`
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (f *Flags) loadSeeds() (saved savedSeeds) {
	text, err := os.ReadFile(filepath.Join(f.Dir, seedsFile))
	inJoin := func(addr string) bool { return slices.Contains(f.Join, addr) }
	if err != nil || json.Unmarshal(text, &saved) != nil || !slices.ContainsFunc(saved.Ever, inJoin) {
		return savedSeeds{}
	}
	if _, err := member.Endpoints(saved.Members); err != nil {
		return savedSeeds{}
	}
	return saved
}

func (f *Flags) saveSeeds(members []string) error {
	saved, path := f.loadSeeds(), filepath.Join(f.Dir, seedsFile)
	if slices.Equal(saved.Members, members) {
		return nil
	}
	text, err := json.Marshal(savedSeeds{members, union(saved.Ever, members, f.Join)})
	if err := errors.Join(err, writeSynced(path+".new", os.O_CREATE|os.O_TRUNC, text, 0)); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// seeds returns the addresses at which a starting node looks for an embedded ledger.
func (n *Node) seeds() []string {
	if n.member != nil {
		return union(n.Join, n.loadSeeds().Members, []string{n.Addr()})
	}
	return union(n.Join, n.loadSeeds().Members)
}

// members returns the control nodes that hold the ledger and keep the time, and whether this
// node is one of them. They are those of --join until the ledger has been read, and always
// with an etcd of the operator's.
func (n *Node) members() (addrs []string, includeSelf bool) {
	addrs = n.Join
	if list := n.memberList.Load(); list != nil {
		addrs = list.Addrs
	}
	return addrs, n.Role == ledger.Control && slices.Contains(addrs, n.Addr())
}

// followMembers keeps the ledger's client, the clock and the saved seeds on the current member
// list for as long as the runtime lives. It returns once it has the first list.
func (n *Node) followMembers(ctx, runtime context.Context) error {
	if !n.embedded() {
		return nil
	}
	first := make(chan struct{})
	go ledger.WatchMembers(runtime, n.Ledger, func(list ledger.Members) {
		endpoints, err := member.Endpoints(list.WithJoining())
		if err == nil {
			err = errors.Join(n.Ledger.SetEndpoints(endpoints), n.saveSeeds(list.Addrs))
		}
		if err != nil {
			n.Log.Warn("after a restart this node may need a current --join", "members", list.Addrs, "err", err)
		}
		if n.memberList.Swap(&list) == nil {
			close(first)
		}
	})
	select {
	case <-first:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// MemberList returns the members of an embedded ledger. It is zero with an etcd of the operator's.
func (n *Node) MemberList() ledger.Members { return *cmp.Or(n.memberList.Load(), new(ledger.Members)) }

// MemberStates asks each member of list what it is doing now. Only a control node with an
// embedded ledger may call it.
func (n *Node) MemberStates(ctx context.Context, list ledger.Members) map[string]member.Health {
	return n.member.States(ctx, list)
}
