package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// verb runs one of the operator's verbs, and returns what it printed with the
// columns closed up.
func (c *cell) verb(line string) (string, error) {
	out, err := exec.Command(kiteline, append(strings.Fields(line), "--cluster", filepath.Join(c.dir, up.FileName))...).CombinedOutput()
	return strings.Join(strings.Fields(string(out)), " "), err
}

//e2e:quick
//e2e:shared 8
func TestTheOperatorRunsARoomAndTheWebhookHearsOfItThroughADeath(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	heard := map[room.ID][]room.Op{}
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		_ = json.NewDecoder(r.Body).Decode(&d)
		mu.Lock()
		defer mu.Unlock()
		for _, e := range d.Events {
			if int(e.Version) > len(heard[d.Room.ID]) {
				heard[d.Room.ID] = append(heard[d.Room.ID], e.Op)
			}
		}
	}))
	t.Cleanup(receiver.Close)
	c := startOpenCell(t, "control=--webhook="+receiver.URL)

	var r api.CreatedRoom
	if out := must(c.verb("room create --engine synthetic --speakers 2 --json")); json.Unmarshal([]byte(out), &r) != nil {
		t.Fatalf("room create printed %s", out)
	}
	must(c.operator.As(r.HostToken).JoinAs(t.Context(), r.ID, "Ada"))
	c.connectBare(r.ID, r.HostToken, false) // Without media she would be listed as disconnected after 3 s.
	must(c.operator.As(r.AudienceToken).Ask(t.Context(), r.ID, "Ben"))
	c.kill("control-0")

	for _, step := range []struct {
		line, want string
		fails      bool
	}{
		{"room list", "ROOM synthetic standard 1 " + r.Relay, false},
		{"seat list ROOM", "0 1 Ada on air none 2 Ben asking", false},
		{"seat accept ROOM 2", "change 3 of", false},
		{"seat mute ROOM 2", "has no seat", true},
		{"seat spotlight ROOM 1", "change 4 of", false},
		{"room show ROOM", "Ada in the spotlight FEED http", false},
		{"room show ROOM", "/index.m3u8 ADAPTIVE FEED, FOR PLAYERS http", false},
		{"token room ROOM 2", "eyJ", false},
		{"seat kick ROOM 2", "change 5 of", false},
		{"token room ROOM 2", "was kicked", true},
		{"node list", "mixer-0 mixer", false},
		{"capacity", "2 rooms are live", false},
		{"node drain nobody", "there is no node", true},
		{"room end ROOM", "has ended", false},
	} {
		named := strings.NewReplacer("ROOM", string(r.ID))
		if out, err := c.verb(named.Replace(step.line)); !strings.Contains(out, named.Replace(step.want)) || (err != nil) != step.fails {
			t.Fatalf("kiteline %s: %v: %s", step.line, err, out)
		}
	}
	eventually(t, "the webhook to hear every event in order", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return slices.Equal(heard[r.ID], []room.Op{room.Join, room.Ask, room.Accept, room.Spotlight, room.Kick, room.End})
	})
}

//e2e:shared 4
func TestDrainedNodesComeBackUnderTheNextSecret(t *testing.T) {
	c := startOpenCell(t)
	rotate := func(step string) {
		if err := mesh.RotateSecret(filepath.Join(c.dir, "secret"), step); err != nil {
			t.Fatal(err)
		}
	}
	c.stop()
	rotate("add")
	c.start()
	rotate("use")

	// What is left of each role still signs with the old secret.
	drained := map[string]int{}
	for _, name := range []string{"relay-0", "mixer-0", "store-0", "edge-0", "control-1"} {
		drained[name] = c.pid(name)
		must(c.operator.Drain(t.Context(), name))
	}
	for name, pid := range drained {
		eventually(t, name+" to stop and come back", func() bool {
			return c.pid(name) != pid && c.pid(name) != 0 && slices.ContainsFunc(must(c.operator.Nodes(t.Context())), func(n api.Node) bool {
				return n.Name == name && n.State == "up"
			})
		})
	}
	r := must(c.operator.Via(1).CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Relay: "relay-1", Mixer: "mixer-0"}))
	must(c.operator.As(r.HostToken).Via(0).JoinAs(t.Context(), r.ID, "Ada"))
	eventually(t, "the new room's first segment", func() bool {
		return getOnce(c.file(r.ID, "0.m4s")).status == http.StatusOK
	})
}
