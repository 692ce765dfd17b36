// Package e2e tests real cells, as `kiteline up` starts them, with clients that
// we did not write. It needs `make build` first, and ffmpeg, GStreamer, Chromium and Firefox.
package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	kiteline = "../bin/kiteline"
	kitelab  = "../bin/kitelab"
)

// A cell is one `kiteline up`, with a demo room.
type cell struct {
	up.Cluster
	t        *testing.T
	dir      string
	port     int
	flags    []string
	cells    int // for `up --cells`, if it is more than one
	cmd      *exec.Cmd
	operator *api.Client
	demo     room.ID
}

// startCell starts a cell that lives as long as the test. Each flag is one for
// its nodes, as `kiteline up --flag` takes it.
func startCell(t *testing.T, flags ...string) *cell {
	t.Helper()
	return startUp(t, &cell{t: t, dir: t.TempDir(), port: freePorts(t), flags: flags})
}

func startUp(t *testing.T, c *cell) *cell {
	t.Helper()
	t.Cleanup(func() {
		c.stop()
		c.showLogsOfFailure()
	})
	c.start()
	return c
}

// portsTaken holds the blocks of ports that this process's cells have.
var portsTaken sync.Map

// freePorts picks a cell's first port, below the range of outgoing connections.
func freePorts(t *testing.T) int {
	for {
		block := rand.N(12)
		port := 17_000 + 1200*block + 10*rand.N(4)
		if _, taken := portsTaken.LoadOrStore(block, true); taken {
			continue
		}
		if l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil {
			l.Close()
			t.Cleanup(func() { portsTaken.Delete(block) })
			return port
		}
		portsTaken.Delete(block)
	}
}

func (c *cell) start() {
	c.t.Helper()
	c.cmd = exec.Command(kiteline, "up", "--dir", c.dir, "--port", strconv.Itoa(c.port),
		"--demo-rooms", "1", "--cells", strconv.Itoa(max(c.cells, 1)))
	for _, flag := range c.flags {
		c.cmd.Args = append(c.cmd.Args, "--flag="+flag)
	}
	c.cmd.Stdout, c.cmd.Stderr = c.t.Output(), c.t.Output()
	if err := c.cmd.Start(); err != nil {
		c.t.Fatalf("run `make build` first: %v", err)
	}
	eventually(c.t, "the cell to come up", c.reread)
	c.operator = api.NewClient(c.API, c.AdminToken, nil)
	if rooms := must(c.operator.Rooms(c.t.Context())); len(rooms) > 0 { // Full stores refuse the demo.
		c.demo = rooms[0].ID
	}
}

// reread refreshes the Cluster from the cell's file, and reports whether it is there.
func (c *cell) reread() bool {
	text, err := os.ReadFile(filepath.Join(c.dir, up.FileName))
	return err == nil && json.Unmarshal(text, &c.Cluster) == nil
}

// stopPatience is how long a process may take to stop.
const stopPatience = time.Minute

// stop presses Ctrl-C.
func (c *cell) stop() {
	if c.cmd.Process == nil || c.cmd.ProcessState != nil {
		return
	}
	_ = c.cmd.Process.Signal(os.Interrupt)
	defer time.AfterFunc(stopPatience, func() { _ = c.cmd.Process.Kill() }).Stop()
	if err := c.cmd.Wait(); err != nil {
		c.t.Errorf("kiteline up: %v", err)
	}
}

func (c *cell) pid(name string) int {
	c.reread()
	for _, n := range c.Nodes {
		if n.Name == name {
			return n.PID
		}
	}
	panic("no node is called " + name)
}

func (c *cell) kill(name string) {
	c.t.Logf("killing %s", name)
	if err := syscall.Kill(c.pid(name), syscall.SIGKILL); err != nil {
		c.t.Fatal(err)
	}
}

// file returns the URL of one file of a room's feed.
func (c *cell) file(id room.ID, name string) string {
	return fmt.Sprintf("%s/live/%s/%s", c.Edges[0], id, name)
}

func (c *cell) showLogsOfFailure() {
	for _, failure := range cluster.NonceReuses(must(filepath.Glob(filepath.Join(c.dir, "*.log")))...) {
		c.t.Error(failure)
	}
	showLogsOfFailure(c.t, c.dir)
}

// download returns the body at url, which must be there.
func download(t *testing.T, url string) []byte {
	t.Helper()
	status, body := request(t, http.MethodGet, url, "", "")
	if status != http.StatusOK {
		t.Fatalf("GET %s: %d %s", url, status, body)
	}
	return body
}

func request(t *testing.T, method, url, token, body string) (status int, answer []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	r := must(http.NewRequestWithContext(ctx, method, url, bytes.NewReader([]byte(body))))
	if token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	if body != "" {
		r.Header.Set("Content-Type", "application/json")
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, must(io.ReadAll(response.Body))
}

// eventually waits for something that must happen, however slow the machine is.
// Its failure has the last error that done has given to [succeeded].
func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	lastError.Store(nil)
	if within(time.Minute, done) {
		return
	}
	if err := lastError.Load(); err != nil {
		t.Fatalf("gave up waiting for %s; the last error was: %v", what, *err)
	}
	t.Fatalf("gave up waiting for %s", what)
}

// await is eventually for a call that must come to succeed. It returns the result, or fails with the last error.
func await[T any](t *testing.T, what string, try func() (T, error)) (result T) {
	t.Helper()
	var err error
	if !within(time.Minute, func() bool { result, err = try(); return err == nil }) {
		t.Fatalf("gave up waiting for %s: %v", what, err)
	}
	return result
}

// within reports whether done becomes true in time.
func within(limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// panicked says that check has failed. A test that panics has not failed yet when it cleans up.
var panicked atomic.Bool

func check(err error) {
	if err != nil {
		panicked.Store(true)
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
