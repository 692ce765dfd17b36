package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

const oldService = "testdata/format-5-service.tar.gz"

// oldKeys are the idempotency keys that an older build's service opened rooms for.
type oldKeys struct {
	Stopped  time.Time
	Operator string
	Live     map[string]room.ID
	// Spent are those whose rooms have ended, or have left the service with their cell.
	Spent map[string]room.ID
}

// openWithoutID opens a small room as every build can.
func (c *manualCell) openWithoutID() (api.CreatedRoom, error) {
	r := c.open(c.API[0], "")
	if r.Code != "" {
		return api.CreatedRoom{}, errors.New(r.Reason)
	}
	return r.CreatedRoom, nil
}

// planOldService lays out the cells main and b at fixed ports, with all their folders in main's.
func planOldService(t *testing.T) (main, b *manualCell) {
	main, b = planOldCell(t), planCell(t)
	b.dir, b.flags, b.join, b.API = filepath.Join(main.dir, "b"), main.flags, nil, nil
	for _, n := range b.nodes {
		n.port, n.dir = n.port-b.port+oldPort+portsPerNode*len(main.nodes), filepath.Join(b.dir, n.name)
		if n.role == ledger.Control {
			b.join, b.API = append(b.join, n.addr()), append(b.API, n.url())
		}
	}
	main.flagControl("--admission=off", "--empty-room-timeout=0")
	b.flagControl("--admission=off", "--empty-room-timeout=0", "--cell", "b", "--peer", main.join[0])
	return main, b
}

func useToken(operator string, cells ...*manualCell) {
	for _, c := range cells {
		c.AdminToken, c.operator = operator, api.NewClient(c.API, operator, nil)
	}
}

// The archive holds two cells of a service that commit 3298f5c ran, in which a quorum of cells recorded each key.
// If KITELINE_OLD names that build, the archive is made anew.
//
//e2e:shared 3
func TestKeysOfFormat5OpenNoSecondRoomInAService(t *testing.T) {
	if binary := os.Getenv("KITELINE_OLD"); binary != "" {
		recordOldService(t, binary)
	}
	main, b := planOldService(t)
	runTar(t, "-xzf", oldService, "-C", main.dir)
	var old oldKeys
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(main.dir, "keys"))), &old))
	check(os.WriteFile(filepath.Join(main.dir, "seams"),
		must(json.Marshal(node.Seams{WallSkewMS: time.Until(old.Stopped).Milliseconds()})), 0o600))
	useToken(old.Operator, main, b)
	main.flagControl("--admission=off", "--empty-room-timeout=0", "--peer", b.join[0])
	startNodes(slices.Concat(main.nodes, b.nodes)...)
	awaitReady(slices.Concat(main.nodes, b.nodes)...)

	expectSameRooms := func(when string) {
		t.Helper()
		for key, id := range old.Live {
			if r := b.open(b.API[0], key); r.ID != id {
				t.Errorf("%s, the key of room %s gets %+v", when, id, r)
			}
		}
		for key, id := range old.Spent { // A room that has ended is given again until it is a minute old.
			if r := b.open(b.API[1], key); r.Code != api.KeyReused && r.ID != id {
				t.Errorf("%s, the spent key %q gets %+v", when, key, r)
			}
		}
		b.openIn("b")
	}
	expectSameRooms("after the upgrade")
	b.awaitImports()
	expectSameRooms("after the import")

	main.run("cell drain main")
	b.awaitCells("b active, main draining")
	b.awaitImports()
	killNodes(main.nodes...)
	b.run("cell remove main --force")
	b.awaitCells("b active")
	for key, id := range old.Live {
		if id.Cell() != "b" {
			old.Spent[key] = id
			delete(old.Live, key)
		}
	}
	expectSameRooms("without the first cell")
}

// recordOldService makes the archive. It takes three minutes, most of them until the first keys have reached the catalogs.
func recordOldService(t *testing.T, binary string) {
	main, b := planOldService(t)
	old := oldKeys{Operator: token.ForOperator(must(mesh.ReadSecret(main.secretFile())), 24*time.Hour)}
	old.Live, old.Spent = map[string]room.ID{}, map[string]room.ID{}
	useToken(old.Operator, main, b)
	check(os.Mkdir(b.dir, 0o700))
	check(os.WriteFile(b.secretFile(), must(os.ReadFile(main.secretFile())), 0o600))
	gone := main.planPeer("c")
	for _, n := range slices.Concat(main.nodes, b.nodes, gone.nodes) {
		n.wrapper = []string{"sh", "-c", `shift; exec "$0" "$@"`, binary}
	}
	openIn := func(cells ...string) {
		for _, cell := range cells {
			ended, key := main.openIn(cell)
			must(main.operator.EndRoom(t.Context(), ended.ID))
			if old.Spent[key] = ended.ID; cell != "c" {
				live, key := main.openIn(cell)
				old.Live[key] = live.ID
			}
		}
	}
	startNodes(main.nodes...)
	awaitReady(main.nodes...)
	openIn("main")
	startNodes(b.nodes...)
	awaitReady(b.nodes...)
	startUnlimited(gone)
	openIn("main", "b", "c")
	time.Sleep(130 * time.Second)
	openIn("c")
	must(main.operator.DrainCell(t.Context(), "c"))
	eventually(t, "the removal", func() bool {
		_, err := main.operator.RemoveCell(t.Context(), "c", api.CellRemoval{AbandonRecordings: true})
		return succeeded(err)
	})
	killNodes(gone.nodes...)
	openIn("main", "b")

	for _, roles := range [][]ledger.Role{{ledger.Relay, ledger.Mixer, ledger.Edge}, {ledger.Store}, {ledger.Control}} {
		stopNodes(slices.Concat(main.ofRole(roles...), b.ofRole(roles...))...)
	}
	old.Stopped = time.Now()
	check(os.WriteFile(filepath.Join(main.dir, "keys"), must(json.MarshalIndent(old, "", "\t")), 0o600))
	archive := []string{"-czf", oldService, "--owner=0", "--group=0"}
	for _, spare := range []string{"reserve", "tls", "*.tmp", "*.log", "cluster.json"} {
		archive = append(archive, fmt.Sprint("--exclude=", spare))
	}
	runTar(t, append(archive, "-C", main.dir, ".")...)
}
