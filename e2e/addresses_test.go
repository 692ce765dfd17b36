package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A namedCell is a cell whose nodes know each other by name. Each sees a hosts file of the test's in place of the machine's.
type namedCell struct {
	*manualCell
	hosts string
}

func startNamedCell(t *testing.T) *namedCell {
	c := &namedCell{planOpenCell(t), filepath.Join(t.TempDir(), "hosts")}
	c.join = nil
	for i, n := range c.nodes {
		n.wrapper = []string{"unshare", "--mount", "sh", "-c", `mount --bind "$0" /etc/hosts && exec "$@"`, c.hosts}
		n.host = fmt.Sprint("127.0.1.", i+1)
		n.flags = append(slices.Clip(n.flags), "--advertise", n.name+".test", "--listen", n.host)
		if n.role == ledger.Control {
			c.join = append(c.join, fmt.Sprint(n.name, ".test:", n.port))
		}
	}
	c.publish()
	c.startWithout()
	return c
}

// publish gives the names their nodes' present addresses.
func (c *namedCell) publish() {
	var hosts strings.Builder
	c.API, c.Edges = nil, []string{c.node("edge-0").url()}
	for _, n := range c.nodes {
		if fmt.Fprintf(&hosts, "%s %s.test\n", n.host, n.name); n.role == ledger.Control {
			c.API = append(c.API, n.url())
		}
	}
	file := must(os.OpenFile(c.hosts, os.O_WRONLY|os.O_CREATE, 0o600)) // Its length stays, so no reader finds it empty.
	defer file.Close()
	must(file.WriteString(hosts.String()))
	c.operator = api.NewClient(c.API, c.AdminToken, nil)
}

// move restarts nodes at new addresses, and silences the old ones, which their names still have.
func (c *namedCell) move(nodes ...*manualNode) {
	killNodes(nodes...)
	for _, n := range nodes {
		shell(c.t, "nft add rule ip moved in ip daddr %s drop", n.host)
		n.host = strings.Replace(n.host, "127.0.1.", "127.0.2.", 1)
		n.flags[len(n.flags)-1] = n.host
		n.start()
	}
}

// Every node restarts at a new address, as a pod does, and its name follows only once it has registered.
//
//e2e:shared 2
func TestACellFollowsAllItsNodesToNewAddresses(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	shell(t, "nft add table ip moved; nft add chain ip moved in '{ type filter hook input priority 0; }'")
	c := startNamedCell(t)
	old, announced := c.recordShow(1)
	for i, other := range c.ofRole(ledger.Relay, ledger.Mixer, ledger.Edge) {
		moved := []*manualNode{c.ofRole(ledger.Control)[i], c.ofRole(ledger.Store)[i], other}
		c.move(moved...)
		for _, n := range moved {
			n.awaitLog("msg=up")
		}
		c.publish()
		awaitReady(c.nodes...)
	}
	for _, n := range c.nodes {
		n.awaitState(ledger.Up)
	}
	id := c.openShow(2)
	c.expectSpeakers(id, 2)
	must(c.operator.Change(t.Context(), id, room.Kick, 2))
	c.wantServed(old, announced)
}

//e2e:shared 2
func TestAControlNodeIsNotReadyWhileItMissesTheHeartbeatsOfRunningNodes(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	c := startManualCell(t)
	deaf := c.node("control-2")
	c.dropHeartbeats(nil, deaf)
	deaf.awaitUnready("no heartbeat comes from")
	shell(t, "nft delete table ip deaf")
	awaitReady(c.nodes...)

	t.Log("Nodes that are dead are not held against it.")
	killNodes(append(c.ofRole(ledger.Store, ledger.Relay, ledger.Mixer, ledger.Edge), deaf)...)
	deaf.start()
	awaitReady(c.ofRole(ledger.Control)...)
}
