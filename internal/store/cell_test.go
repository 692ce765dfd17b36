package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

const writer = 0x5eed

// A cell is real stores on real sockets and disks, whose chores the test runs by hand.
type cell struct {
	t      testing.TB
	kv     *memory.Ledger
	mirror *ledger.Mirror
	stores []*member
	client *bucket.Disks
	zones  map[string]string // by store; one that is left out has a zone of its own
	refs   []feed.Ref        // of each pack's last entry
}

type member struct {
	*store
	dir     string
	stop    context.CancelFunc
	settler *settler
	auditor *auditor
}

func newCell(t testing.TB, stores int) *cell {
	c := &cell{t: t, kv: memory.New(), mirror: ledger.NewMirror(), stores: make([]*member, stores)}
	c.client = bucket.OpenDisks(c.node("mixer", ""))
	for i := range stores {
		c.start(i, t.TempDir(), Config{})
	}
	_, err := c.kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{
		ledger.NewFeed("first", &feed.Head{Profile: feed.Standard}), ledger.NewFeed("last", &feed.Head{Profile: feed.Standard}),
	}})
	c.must(err)
	_, err = ledger.Claim(t.Context(), c.kv, writer, []ledger.Bid{{Room: "last", Epoch: 1}})
	c.must(err)
	// Third copies may still be landing, and the folders are about to be removed.
	t.Cleanup(func() {
		for _, m := range c.stores {
			c.must(m.unsynced.Acquire(context.Background(), maxUnsynced))
		}
	})
	return c
}

func (c *cell) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cell) node(name, dir string) *node.Node {
	id, err := mesh.NewIdentity(mesh.Secret(strings.Repeat("s", 32)), name)
	c.must(err)
	return &node.Node{
		Flags: node.Flags{Name: name, Dir: dir}, Mesh: mesh.New(id), Mirror: c.mirror,
		Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	}
}

func witnessed(context.Context) bool { return true }

// start runs store i on dir, in place of its earlier run.
func (c *cell) start(i int, dir string, cfg Config) {
	if old := c.stores[i]; old != nil {
		old.stop()
	}
	ctx, stop := context.WithCancel(c.t.Context())
	n := c.node(fmt.Sprint("store-", i), dir)
	s, err := open(ctx, n, c.kv, cfg)
	c.must(err)
	go n.Mesh.Serve(ctx, c.listenAs(n.Name)) //nolint:errcheck // it ends only with ctx
	c.stores[i] = &member{s, dir, stop, newSettler(c.kv, s.diskState.reachOf), newAuditor(s, witnessed)}
}

// silence leaves store i up in the ledger, at an address where nothing answers.
func (c *cell) silence(i int) {
	c.stores[i].stop()
	c.listenAs(c.stores[i].name)
}

func (c *cell) listenAs(name string) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	c.t.Cleanup(func() { l.Close() })
	record := ledger.Node{Name: name, Role: ledger.Store, Zone: cmp.Or(c.zones[name], name), Addr: l.Addr().String()}
	_, err = ledger.Register(c.t.Context(), c.kv, record)
	c.must(err)
	c.mirror.Apply(c.kv.Since(ledger.StatePrefix, c.mirror.Rev()))
	return l
}

func (c *cell) nextPack() pack.Pack {
	b := pack.NewBuilder(feed.PackID{Writer: writer, Seq: uint64(len(c.refs))})
	b.Add(pack.Label{Room: "first"}, bytes.Repeat([]byte{1}, 20_000))
	c.refs = append(c.refs, b.Add(pack.Label{Room: "last"}, fmt.Append(nil, "part ", len(c.refs))))
	return b.Finish()
}

// save writes and commits n packs.
func (c *cell) save(n int) {
	c.t.Helper()
	for range n {
		p := c.nextPack()
		c.must(c.client.Write(c.t.Context(), p))
		if got := c.holders(p.ID); got < min(bucket.Quorum, len(c.stores)) {
			c.t.Fatalf("pack %s was acknowledged with %d copies", p.ID, got)
		}
		_, err := ledger.Commit(c.t.Context(), c.kv, p.ID, nil)
		c.must(err)
	}
}

// holders counts the sound copies of a pack.
func (c *cell) holders(id feed.PackID) (count int) {
	for _, m := range c.stores {
		if buf, err := m.disk.Get(id); err == nil && pack.Verify(id, buf.Data) == nil {
			count++
		}
	}
	return count
}

// converge runs the chores until each pack has as many sound copies as want says.
func (c *cell) converge(want func(seq uint64) int) {
	c.t.Helper()
	wrong := func(r feed.Ref) bool { return c.holders(r.Pack) != want(r.Pack.Seq) }
	for round := 0; round <= graceRounds || slices.ContainsFunc(c.refs, wrong); round++ {
		if round == 500 {
			id := c.refs[slices.IndexFunc(c.refs, wrong)].Pack
			c.t.Fatalf("pack %s has %d copies, want %d", id, c.holders(id), want(id.Seq))
		}
		for _, m := range c.stores {
			c.must(m.settler.settle(c.t.Context()))
			_ = m.auditor.audit(c.t.Context())
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func three(uint64) int { return 3 }

func (c *cell) readAll() {
	c.t.Helper()
	for seq, ref := range c.refs {
		data, err := c.client.Read(c.t.Context(), ref)
		if want := fmt.Sprint("part ", seq); err != nil || string(data) != want {
			c.t.Fatalf("read %q, %v; want %q", data, err, want)
		}
	}
}

// rot flips a byte of store i's copy of a pack.
func (c *cell) rot(i int, seq uint64, at uint32) {
	path := c.stores[i].disk.Path(c.refs[seq].Pack)
	data, err := os.ReadFile(path)
	c.must(err)
	data[at] ^= 1
	c.must(os.WriteFile(path, data, 0o600))
}
