package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// streamsAt counts the signaling streams at some control nodes.
func streamsAt(nodes ...*manualNode) (total int) {
	for _, n := range nodes {
		metrics, _ := tryDownload("http://" + n.debugAddr() + "/metrics")
		_, rest, _ := bytes.Cut(metrics, []byte("\nkiteline_control_streams "))
		var streams int
		_, _ = fmt.Sscan(string(rest), &streams) // A node that does not answer has none.
		total += streams
	}
	return total
}

//e2e:shared 2
func TestSignalingLeavesTheMembersWhileAnAPINodeIsUp(t *testing.T) {
	c := planCell(t)
	members := c.ofRole(ledger.Control)
	apiNodes := []*manualNode{c.add(ledger.Control), c.add(ledger.Control)}
	members[0].flags, members[1].flags = []string{"--zone", "crowded"}, []string{"--zone", "crowded"}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	status := await(t, "the status", func() (api.Status, error) { return c.operator.Status(t.Context()) })
	if said := fmt.Sprint(status.Findings); !strings.Contains(said, "Zone crowded holds") {
		t.Errorf("with two members of three in one zone, the status is %s", said)
	}
	if nodes := must(c.operator.Nodes(t.Context())); !nodes[1].ZoneHoldsLedger || nodes[2].ZoneHoldsLedger || nodes[2].API || !nodes[3].API {
		t.Errorf("the control nodes are listed as %+v", nodes[:5])
	}
	r, host := c.emptyRoom()
	must(host.Change(t.Context(), r.ID, room.Join, room.Host))
	var detail api.RoomDetail
	listed := func(nodes ...*manualNode) func() bool {
		return func() bool {
			detail, _ = c.operator.Room(t.Context(), r.ID)
			return len(detail.Control) == len(nodes) && !slices.ContainsFunc(nodes, func(n *manualNode) bool {
				return !slices.Contains(detail.Control, n.url())
			})
		}
	}
	eventually(t, "only the API nodes to be listed", listed(apiNodes...))

	const clients = 24
	var toldOfAbsence, toldOfMute atomic.Int64
	for range clients {
		var absent bool
		go api.NewClient(detail.Control, c.AdminToken, nil).Follow(t.Context(), r.ID, func(s api.Signal) { //nolint:errcheck // It ends with t.
			if s.Presence != nil && len(s.Presence.Disconnected) > 0 && !absent {
				absent = true
				toldOfAbsence.Add(1)
			}
			if s.Event != nil && s.Event.Op == room.Mute {
				toldOfMute.Add(1)
			}
		})
	}
	eventually(t, "the streams to be at the API nodes", func() bool { return streamsAt(apiNodes...) == clients && streamsAt(members...) == 0 })
	eventually(t, "the API nodes to tell that the host has not connected", func() bool { return toldOfAbsence.Load() == clients })

	killNodes(apiNodes...)
	eventually(t, "the members to be listed", listed(members...))
	must(c.operator.Change(t.Context(), r.ID, room.Mute, room.Host))
	eventually(t, "the members to tell of a mute", func() bool { return toldOfMute.Load() == clients })

	t.Log("One API node returns, and the other becomes a member.")
	startNodes(apiNodes...)
	awaitReady(apiNodes...)
	eventually(t, "the streams to go back", func() bool { return streamsAt(apiNodes...) == clients && streamsAt(members...) == 0 })
	await(t, "a member to be added", func() (api.MemberList, error) {
		return c.operator.ChangeMembers(t.Context(), api.MemberChange{Add: apiNodes[0].name})
	})
	eventually(t, "the new member's streams to leave", func() bool { return streamsAt(apiNodes[1]) == clients })
}

//e2e:shared 3
func TestAPINodesNeitherBlockNorMissARecovery(t *testing.T) {
	c := planCell(t)
	members := c.ofRole(ledger.Control)
	plain, demoted := c.add(ledger.Control), c.add(ledger.Control)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	c.run("node add " + demoted.name)
	c.run("node demote " + demoted.name)
	id, announced := c.recordShow(2)
	eventually(t, "the API nodes to have no log", func() bool {
		logs := must(filepath.Glob(filepath.Join(demoted.dir, "ledger", "life-*")))
		return len(logs) == 0 && !c.superblockOf(plain).HoldsLog && !c.superblockOf(demoted).HoldsLog
	})
	wipeNodes(members...)
	startNodes(members...)
	c.mustRecover()
	c.wantServed(id, announced)
}

func (c *manualCell) superblockOf(n *manualNode) ledger.Superblock {
	peers := mesh.New(must(mesh.NewIdentity(must(mesh.ReadSecret(c.secretFile())), "test")))
	return must(node.FetchSuperblock(c.t.Context(), peers.HTTP, n.addr()))
}
