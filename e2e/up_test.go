package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func alive(pid int) bool { return syscall.Kill(pid, 0) == nil }

//e2e:quick
//e2e:shared 4
func TestCtrlCLeavesNothingRunningAndASecondStartFindsTheRecordings(t *testing.T) {
	c := startCell(t)
	first, nodes := c.demo, append(c.Nodes[:0:0], c.Nodes...)
	segment := download(t, c.file(first, "1.m4s"))

	c.stop()
	for _, n := range nodes {
		if alive(n.PID) {
			t.Errorf("%s is still running", n.Name)
		}
	}

	c.start()
	if _, ended := c.segments(first); !ended || c.demo == first {
		t.Error("the old demo room has not ended")
	}
	if !bytes.Equal(download(t, c.file(first, "1.m4s")), segment) {
		t.Error("a saved segment has changed")
	}
}

//e2e:shared 4
func TestANodeThatDiesIsRestarted(t *testing.T) {
	c := startCell(t)
	old := c.pid("edge-0")
	c.kill("edge-0")
	eventually(t, "edge-0 to serve again", func() bool {
		response, err := http.Get(c.file(c.demo, "0.m4s"))
		return succeeded(err) && response.Body.Close() == nil && response.StatusCode == http.StatusOK && c.pid("edge-0") != old
	})
}

//e2e:shared 8
func TestAnEmptyRoomYieldsItsSegments(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	for _, profile := range []feed.Profile{feed.Standard, feed.Thin} {
		id := c.createRoom(api.NewRoom{Engine: room.Synthetic, Profile: profile}).ID
		c.letRun(id, 1)
		c.end(id)
		ffmpeg(t, c.file(id, "replay.m3u8"), "-f", "null")
	}
}

//e2e:shared 8
func TestBadInputHarmsNothing(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	before := append(c.Nodes[:0:0], c.Nodes...)

	rooms := c.API[0] + "/v1/rooms"
	for _, bad := range []struct {
		method, url, token, body string
		status                   int
	}{
		{"GET", rooms, "", "", 401},
		{"GET", rooms, c.AdminToken + "x", "", 401},
		{"POST", rooms, c.AdminToken, `{"profile":`, 400},
		{"GET", rooms + "/nosuchroom", c.AdminToken, "", 404},
		{"POST", fmt.Sprintf("%s/%s/offers", rooms, c.demo), c.AdminToken, `{"sdp": "v=nonsense"}`, 400},
		{"GET", c.file("nosuchroom", "index.m3u8"), "", "", 404},
		{"GET", c.file(c.demo, "99999.m4s"), "", "", 404},
	} {
		if status, reason := request(t, bad.method, bad.url, bad.token, bad.body); status != bad.status || len(reason) == 0 {
			t.Errorf("%s %s %s: want %d and a reason, got %d %s", bad.method, bad.url, bad.body, bad.status, status, reason)
		}
	}
	for i := range c.Nodes {
		for offset := range 4 {
			sendGarbage(fmt.Sprint("127.0.0.1:", c.port+100*i+offset))
		}
	}

	c.letRun(c.demo, 3)
	for _, n := range before {
		if !alive(n.PID) || c.pid(n.Name) != n.PID {
			t.Errorf("%s died", n.Name)
		}
	}
	c.expectSpeakers(c.demo, 4)
}

// sendGarbage sends noise that opens with every byte, so that it passes for
// STUN, DTLS, RTP and TLS in turn.
func sendGarbage(addr string) {
	for _, network := range []string{"udp", "tcp"} {
		conn, err := net.Dial(network, addr)
		if err != nil {
			continue
		}
		for first := range 256 {
			noise := []byte{byte(first)}
			for range rand.N(1400) {
				noise = append(noise, byte(rand.Uint32()))
			}
			_, _ = conn.Write(noise)
		}
		conn.Close()
	}
}

//e2e:shared 2
func TestABadCommandLineGetsAClearError(t *testing.T) {
	t.Parallel()
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	port, dir := strconv.Itoa(taken.Addr().(*net.TCPAddr).Port), t.TempDir()

	for want, args := range map[string][]string{
		"unknown flag --colour":  {"up", "--colour"},
		"cannot be negative":     {"up", "--demo-rooms=-1"},
		"address already in use": {"up", "--dir", dir, "--port", port},
		"missing flags":          {"relay"},
		"--join takes HOST:PORT": {"relay", "--name", "r", "--join", "nowhere", "--secret-file", "none"},
		"kiteline secret":        {"relay", "--name", "r", "--join", "a:1", "--secret-file", "none"},
	} {
		if out, err := exec.Command(kiteline, args...).CombinedOutput(); err == nil || !strings.Contains(string(out), want) {
			t.Errorf("kiteline %q: want a failure with %q, got %v:\n%s", args, want, err, out)
		}
	}
}

//e2e:shared 2
func TestUpStartsWithFullStoresAndWithoutANodeThatWasAddedByHand(t *testing.T) {
	c := startCell(t)
	recorded := c.demo
	config := filepath.Join(t.TempDir(), "edge.json")
	debugAddr := fmt.Sprint("127.0.0.1:", c.port+62)
	check(os.WriteFile(config, must(json.Marshal(map[string]any{
		"name": "edge-x", "dir": t.TempDir(), "port": c.port + 60, "join": []string{fmt.Sprint("127.0.0.1:", c.port)},
		"secret_file": filepath.Join(c.dir, "secret"), "debug-addr": debugAddr,
	})), 0o600))
	extra := exec.CommandContext(t.Context(), kiteline, "edge", "--config", config)
	check(extra.Start())
	eventually(t, "the edge to be ready at the address in its file", func() bool {
		_, ok := tryDownload("http://" + debugAddr + "/readyz")
		return ok
	})
	_, _ = extra.Process.Kill(), extra.Wait()
	eventually(t, "the edge to be down", func() bool {
		return slices.ContainsFunc(must(c.operator.Nodes(t.Context())), func(n api.Node) bool { return n.Name == "edge-x" && n.State == "down" })
	})
	c.stop()

	c.flags = []string{"store=--keep-free=100"}
	c.start()
	download(t, c.file(recorded, "0.m4s"))
}

//e2e:shared 2
func TestAKeyOfTheConfigFileThatIsNoFlagIsRefused(t *testing.T) {
	t.Parallel()
	config := filepath.Join(t.TempDir(), "edge.json")
	check(os.WriteFile(config, []byte(`{"name": "e", "join": ["a:1"], "secret-file": "none", "keep-free": 5, "tls-certs": "x"}`), 0o600))
	out, _ := exec.Command(kiteline, "edge", "--config", config).CombinedOutput()
	if !strings.HasSuffix(string(out), "name no flag: tls-certs\n") {
		t.Errorf("it says %s", out)
	}
}
