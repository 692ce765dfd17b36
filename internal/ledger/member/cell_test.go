package member

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/testaddr"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// configVariable turns the test binary into a member, so that the tests can
// kill and freeze real processes.
const configVariable = "KITELINE_TEST_MEMBER"

func TestMain(m *testing.M) {
	text, ok := os.LookupEnv(configVariable)
	if !ok {
		os.Exit(m.Run())
	}
	var cfg Config
	if err := json.Unmarshal([]byte(text), &cfg); err != nil {
		panic(err)
	}
	cfg.Log = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("member", cfg.Self)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	go func() {
		_, _ = os.Stdin.Read(make([]byte, 1)) // It returns if the test dies.
		stop()
	}()
	starveOnSignal()
	testHookDiskIsShort = strings.Contains(cfg.Dir, "ShortDisk") // The folder is named after its test.
	member, err := Start(cfg)
	if err != nil {
		panic(err)
	}
	<-ctx.Done()
	member.Close()
}

// cell is three members, a client, and a writer that remembers what was acknowledged.
type cell struct {
	testing.TB
	configs   []Config
	endpoints []string
	identity  *mesh.Identity
	processes []*exec.Cmd
	client    *ledger.Client
	peers     *http.Client
	acked     []int64 // The revision of each write that was acknowledged.
	log       lockedBuffer
}

type lockedBuffer struct {
	mu sync.Mutex
	b  bytes.Buffer
}

func (l *lockedBuffer) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.b.Write(p)
}

func (l *lockedBuffer) count(text string) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return bytes.Count(l.b.Bytes(), []byte(text))
}

func newCell(t testing.TB) *cell { return newCellOf(t, 3, 3) }

// newCellOf starts so many nodes, of which the first are members and the rest stand by.
func newCellOf(t testing.TB, listed, nodes int) *cell {
	c := &cell{TB: t, processes: make([]*exec.Cmd, nodes)}
	var err error
	c.identity, err = mesh.NewIdentity(mesh.Secret("a secret for the members' tests"), "member", "127.0.0.1")
	c.must(err)
	files, err := c.identity.WriteFiles(t.TempDir())
	c.must(err)
	var members []string
	var all []int
	for i := range nodes {
		members, all = append(members, testaddr.Reserve(t)), append(all, i)
	}
	for i := range members {
		c.configs = append(c.configs, Config{
			Seeds: members[:listed], Self: members[i], Listen: "127.0.0.1", Dir: t.TempDir(),
			CertFile: files.Cert, KeyFile: files.Key, CAFile: files.Authority,
		})
	}
	c.endpoints, err = Endpoints(members)
	c.must(err)
	c.client, c.peers = c.dial(c.endpoints...), newPeerClient(c.identity.TLS())
	t.Cleanup(func() {
		if t.Failed() { // The members' goroutines may say why.
			c.signal(syscall.SIGCONT, all...)
			c.signal(syscall.SIGQUIT, all...)
			c.reap(all...)
		}
		c.kill(all...)
		if bytes.Contains(c.log.b.Bytes(), []byte("panic")) || bytes.Contains(c.log.b.Bytes(), []byte("DATA RACE")) {
			t.Error("a member crashed")
		}
		if t.Failed() {
			t.Log("\n" + c.log.b.String())
		}
	})
	c.start(all...)
	c.awaitVoting(all[:listed]...)
	return c
}

// addStores gives the cell an identity, and three stores that do nothing but promise. Each is down while its flag is set.
func (c *cell) addStores() (down *[3]atomic.Bool) {
	down = new([3]atomic.Bool)
	superblock := ledger.Superblock{Identity: ledger.NewIdentity()}
	steps := []ledger.Op{ledger.PutIdentity(superblock.Identity)}
	for i := range down {
		witness := NewWitness(c.TempDir(), func() ledger.Superblock { return superblock })
		store := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if down[i].Load() {
				panic(http.ErrAbortHandler)
			}
			witness.ServeHTTP(w, r)
		}))
		store.TLS, store.Config.ErrorLog = c.identity.TLS(), log.New(io.Discard, "", 0)
		store.StartTLS()
		c.Cleanup(store.Close)
		name := fmt.Sprint("store-", i)
		steps = append(steps, ledger.PutJSON(ledger.NodeKey(name), ledger.Node{
			Name: name, Role: ledger.Store, Addr: store.Listener.Addr().String(),
		}))
	}
	c.eventually("the stores are listed", func() bool { _, err := c.client.Do(c.Context(), ledger.Txn{Then: steps}); return err == nil })
	return down
}

func (c *cell) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cell) note(format string, args ...any) {
	_, _ = fmt.Fprintf(&c.log, "time=%s TEST %s\n", time.Now().Format("2006-01-02T15:04:05.000Z07:00"), fmt.Sprintf(format, args...))
}

func (c *cell) dial(endpoints ...string) *ledger.Client {
	client, err := ledger.Dial(ledger.Config{Endpoints: endpoints, TLS: c.identity.TLS()})
	c.must(err)
	c.Cleanup(client.Close)
	return client
}

func (c *cell) start(members ...int) {
	c.note("start %v", members)
	for _, i := range members {
		text, err := json.Marshal(c.configs[i])
		c.must(err)
		cmd := exec.Command(os.Args[0])
		cmd.Env = append(os.Environ(), configVariable+"="+string(text))
		cmd.Stderr = &c.log
		_, err = cmd.StdinPipe()
		c.must(err)
		c.must(cmd.Start())
		c.processes[i] = cmd
	}
}

func (c *cell) signal(sig syscall.Signal, members ...int) {
	c.note("%v %v", sig, members)
	for _, i := range members {
		if c.processes[i] != nil {
			c.must(c.processes[i].Process.Signal(sig))
		}
	}
}

// pause returns once all of a member's threads have stopped.
func (c *cell) pause(i int) {
	c.signal(syscall.SIGSTOP, i)
	var status syscall.WaitStatus
	for {
		if _, err := syscall.Wait4(c.processes[i].Process.Pid, &status, syscall.WUNTRACED, nil); !errors.Is(err, syscall.EINTR) {
			c.must(err)
			return
		}
	}
}

func (c *cell) kill(members ...int) {
	c.signal(syscall.SIGKILL, members...)
	c.reap(members...)
}

func (c *cell) reap(members ...int) {
	for _, i := range members {
		if c.processes[i] != nil {
			if _ = c.processes[i].Wait(); c.processes[i].ProcessState.String() != "signal: killed" {
				c.note("member %d: %v", i, c.processes[i].ProcessState)
			}
			c.processes[i] = nil
		}
	}
}

func (c *cell) wipe(i int) { c.must(os.RemoveAll(c.configs[i].Dir)) }

// backUp copies a member's disk, and returns the function that puts it back.
func (c *cell) backUp(i int) (rewind func()) {
	backup := c.TempDir()
	c.pause(i)
	c.must(os.MkdirAll(c.configs[i].Dir, 0o700)) // It may have been wiped a moment ago.
	c.must(fs.WalkDir(os.DirFS(c.configs[i].Dir), ".", func(name string, d fs.DirEntry, err error) error {
		switch {
		case err != nil || filepath.Ext(name) == ".tmp" && !d.IsDir():
			return err
		case name == "reserve" || filepath.Ext(name) == ".tmp":
			return fs.SkipDir
		case d.IsDir():
			return os.MkdirAll(filepath.Join(backup, name), 0o700)
		default:
			return copySparsely(filepath.Join(c.configs[i].Dir, name), filepath.Join(backup, name))
		}
	}))
	c.signal(syscall.SIGCONT, i)
	return func() {
		c.note("rewind %d", i)
		c.wipe(i)
		c.must(os.Rename(backup, c.configs[i].Dir))
	}
}

// copySparsely does not write the zeros with which etcd fills out a new log.
func copySparsely(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	used, zeros := data, make([]byte, 4096)
	for bytes.HasSuffix(used, zeros) {
		used = used[:len(used)-len(zeros)]
	}
	if err := os.WriteFile(to, used, 0o600); err != nil {
		return err
	}
	return os.Truncate(to, int64(len(data)))
}

func (c *cell) eventually(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(*patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("gave up waiting until %s", what)
		}
	}
}

// answers reports whether a member lets clients in.
func (c *cell) answers(i int) bool {
	conn, err := net.Dial("tcp", c.endpoints[i])
	return err == nil && conn.Close() == nil
}

func (c *cell) awaitVoting(members ...int) {
	c.Helper()
	for _, i := range members {
		c.eventually(fmt.Sprint("member ", i, " votes"), func() bool { return c.answers(i) })
	}
}

// roles returns the leader and the two others.
func (c *cell) roles() (leader, second, third int) {
	c.Helper()
	c.eventually("there is a leader", func() bool {
		leader = slices.Index(c.endpoints, c.client.Leader())
		return leader >= 0
	})
	return leader, (leader + 1) % 3, (leader + 2) % 3
}

func ackKey(n int) string { return fmt.Sprintf("ack/%08d", n) }

// tryWrite makes one attempt at the next write, of which only one can apply.
func (c *cell) tryWrite() bool {
	key := ackKey(len(c.acked))
	res, err := c.client.Do(c.Context(), ledger.Txn{
		If:   []ledger.Compare{ledger.Absent(key)},
		Then: []ledger.Op{ledger.Put(key, nil), ledger.Get(key)},
		Else: []ledger.Op{ledger.Get(key)},
	})
	if err == nil {
		c.acked = append(c.acked, res.Ops[len(res.Ops)-1].Entry().Rev)
	}
	return err == nil
}

func (c *cell) write(n int) {
	c.Helper()
	for range n {
		c.eventually("a write is acknowledged", c.tryWrite)
	}
}

// verify checks that each of the members holds every acknowledged write, at the
// revision that it was given.
func (c *cell) verify(members ...int) {
	c.Helper()
	c.awaitVoting(members...)
	for _, i := range members {
		client := c.dial(c.endpoints[i])
		var res ledger.Result
		c.eventually(fmt.Sprint("member ", i, " is read"), func() (ok bool) {
			var err error
			res, err = client.Do(c.Context(), ledger.Txn{Then: []ledger.Op{ledger.GetPrefix("ack/")}})
			return err == nil
		})
		client.Close()
		held := res.Ops[0].Entries
		for n, rev := range c.acked {
			if n >= len(held) || held[n].Key != ackKey(n) || held[n].Rev != rev {
				c.Fatalf("member %d has lost write %d of %d", i, n, len(c.acked))
			}
		}
	}
}

// expectSilence checks that the members let no client in, for longer than a return takes.
func (c *cell) expectSilence(members ...int) {
	c.Helper()
	for end := time.Now().Add(2 * ledger.MaxElection); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if i := slices.IndexFunc(members, c.answers); i >= 0 {
			c.Fatalf("member %d answers, though it cannot know that it has caught up", members[i])
		}
	}
}
