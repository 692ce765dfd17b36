package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

// A chartCell is a cell that the Helm chart describes. Its clients reach it through its two Services.
type chartCell struct {
	*manualCell
	kube   *kubelet
	values []string
}

func installChart(t *testing.T, values ...string) *chartCell {
	const control, edge = "127.0.0.1:8080", "127.0.0.1:8081"
	c := &chartCell{manualCell: &manualCell{cell: &cell{t: t, dir: t.TempDir()}}}
	t.Cleanup(c.showLogsOfFailure)
	c.kube = newKubelet(t, c.dir)
	check(os.Mkdir(filepath.Join(c.dir, "secret"), 0o700))
	c.AdminToken = token.ForOperator(must(mesh.CreateSecret(filepath.Join(c.dir, "secret", "cell"))), time.Hour)
	c.API, c.Edges = []string{"http://" + control}, []string{"http://" + edge}
	c.operator = api.NewClient(c.API, c.AdminToken, nil)
	c.values = append(values, "image=kiteline", "control.publicURL="+c.API[0], "edge.publicURL="+c.Edges[0])
	c.kube.apply(c.values...)
	c.kube.expose("show-control", control)
	c.kube.expose("show-edge", edge)
	c.awaitOnlyPodsListed()
	return c
}

// upgrade changes some values, and starts the pods that are then missing.
func (c *chartCell) upgrade(values ...string) {
	c.t.Helper()
	c.values = append(c.values, values...)
	c.kube.apply(c.values...)
	c.awaitOnlyPodsListed()
}

// awaitOnlyPodsListed waits until the cell lists the running pods as up, and no other node.
func (c *chartCell) awaitOnlyPodsListed() {
	c.t.Helper()
	await(c.t, "the cell to list its pods", func() (any, error) {
		nodes, err := c.operator.Nodes(c.t.Context())
		odd := func(n api.Node) bool { return n.State != string(ledger.Up) || len(c.kube.podsOf(n.Name)) == 0 }
		if err == nil && (len(nodes) != len(c.kube.pods) || slices.ContainsFunc(nodes, odd)) {
			err = fmt.Errorf("it lists %s", must(json.Marshal(nodes)))
		}
		return nil, err
	})
}

//e2e:shared 3
func TestTheChartGivesALargeCellFiveMembersAndAPINodes(t *testing.T) {
	const apiNodes = "127.0.0.1:8082"
	c := installChart(t, "rooms=1000", "api.publicURL=http://"+apiNodes, "relay.replicas=1", "mixer.replicas=1", "edge.replicas=1",
		"control.args={--admission=off}")
	c.kube.expose("show-api", apiNodes)
	if members := must(c.operator.Members(t.Context())).Members; len(members) != 5 || len(c.kube.podsOf("show-api")) != 2 {
		t.Errorf("there are %d API nodes, and the members are %v", len(c.kube.podsOf("show-api")), members)
	}
	r, _ := c.emptyRoom()
	detail := must(api.NewClient([]string{"http://" + apiNodes}, r.HostToken, nil).Room(t.Context(), r.ID))
	if !slices.Equal(slices.Compact(detail.Control), []string{"http://" + apiNodes}) || !slices.Equal(detail.Fallback, c.API) {
		t.Errorf("clients are given %v, and the fallback %v", detail.Control, detail.Fallback)
	}
}

//e2e:cores 4
func TestTheChartsCellScalesDrainsAndFollowsItsPods(t *testing.T) {
	c := installChart(t, "relay.replicas=1", "mixer.replicas=1", "edge.replicas=1", "relay.cores=2", "mixer.cores=2", "relay.storage=",
		"relay.publicAddrs={$(NODE_NAME).public.test}", "control.args={--admission=off}")
	for _, m := range c.kube.manifests {
		if m.Kind == "StatefulSet" && m.Spec.Update.Type != "OnDelete" {
			t.Errorf("an upgrade would stop a pod of %s, whichever others are down", m.Metadata.Name)
		}
	}
	// Clients reach a relay at its public address alone.
	shell(t, `nft add table ip outside; nft add chain ip outside out '{ type filter hook output priority 0; }'
		nft add rule ip outside out ip daddr 10.9.0.0/24 ip protocol udp drop`)
	shows := []room.ID{c.openShow(3), c.openShow(3), c.openShow(2)}
	b := c.cell.join(must(c.operator.Invite(t.Context(), shows[2])).Token)
	everyoneTalks := func(when string) {
		t.Helper()
		t.Log(time.Now().Format(time.TimeOnly), when)
		for _, id := range shows {
			c.letRun(id, 1)
			c.expectSpeakers(id, 3)
		}
		now := time.Now().UnixMilli()
		b.until(`(await inbound("video")).filter((s) => s.framesDecoded && s.lastPacketReceivedTimestamp > %d).length === 2`, now)
		b.until(`(await speaker.stats()).some((s) => s.type === "remote-candidate" && s.address.startsWith("198.51.100."))`)
	}
	everyoneTalks("The chart is installed.")

	first := slices.Concat(c.kube.podsOf("show-relay"), c.kube.podsOf("show-mixer"), c.kube.podsOf("show-edge"))
	c.upgrade("relay.replicas=2", "mixer.replicas=2", "edge.replicas=2")
	c.kube.drain(first...)
	c.awaitOnlyPodsListed()
	everyoneTalks("After a scale-up, the pods that had every room have been deleted, with their folders.")

	announced := c.announced(shows[0])
	c.kube.crash(slices.Concat(c.kube.podsOf("show-control-0"), c.kube.podsOf("show-store-0"))...)
	c.upgrade()
	c.kube.drain(c.kube.podsOf("show-relay-1")...)
	everyoneTalks("A control node, a store and the first relay are back at new addresses, and that relay has every room again.")
	c.wantServed(shows[0], announced)
	c.end(shows[0])
	c.expectKept(shows[0], media.Video, room.Host, room.Host+1, room.Host+2)

	t.Log(time.Now().Format(time.TimeOnly), "An uninstall during two shows does not wait for the relays' hour.")
	c.kube.delete(slices.Clone(c.kube.pods)...)
}
