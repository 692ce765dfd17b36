package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/member"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/ledger/testaddr"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// startEtcd returns a client of a new cluster of one member, once that answers.
func startEtcd(t *testing.T) *ledger.Client { return dial(t, startMember(t)) }

func startMember(t *testing.T) ledger.Config {
	t.Helper()
	identity, err := mesh.NewIdentity(mesh.Secret("a secret for the ledger's tests"), "member", "127.0.0.1")
	must(t, err)
	files, err := identity.WriteFiles(t.TempDir())
	must(t, err)
	self := testaddr.Reserve(t)
	cfg := member.Config{
		Self: self, Seeds: []string{self}, Listen: "127.0.0.1", Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler),
		CertFile: files.Cert, KeyFile: files.Key, CAFile: files.Authority,
	}
	m, err := member.Start(cfg)
	must(t, err)
	t.Cleanup(m.Close)
	endpoints, err := member.Endpoints(cfg.Seeds)
	must(t, err)
	return ledger.Config{Endpoints: endpoints, TLS: identity.TLS(), Prefix: "/a cell/"}
}

func dial(t *testing.T, cfg ledger.Config) *ledger.Client {
	t.Helper()
	c, err := ledger.Dial(cfg)
	must(t, err)
	t.Cleanup(c.Close)
	eventually(t, "etcd leads", func() bool { return c.Leader() != "" })
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// onBoth runs a test against real etcd and against its twin in memory.
func onBoth(t *testing.T, test func(*testing.T, ledger.Ledger)) {
	t.Parallel()
	t.Run("etcd", func(t *testing.T) { test(t, startEtcd(t)) })
	t.Run("memory", func(t *testing.T) { test(t, newTwin(t)) })
}

// newRev is the revision of a new etcd, once its member has written the member list and who may vote.
const newRev = 5

// newTwin returns a ledger in memory at the revision of a new etcd.
func newTwin(t *testing.T) ledger.Ledger {
	twin := memory.New()
	for write(t, twin, ledger.Put(ledger.MembersKey, nil)) < newRev {
		continue
	}
	return twin
}

func write(t *testing.T, kv ledger.KV, ops ...ledger.Op) int64 {
	t.Helper()
	res, err := kv.Do(t.Context(), ledger.Txn{Then: ops})
	must(t, err)
	return res.Rev
}

func TestNestedComparesSeeThePastAndReadsThePresent(t *testing.T) {
	onBoth(t, func(t *testing.T, l ledger.Ledger) {
		got, err := l.Do(t.Context(), ledger.Txn{Then: []ledger.Op{
			ledger.Put("a", []byte("1")),
			ledger.Nest(ledger.Txn{If: []ledger.Compare{ledger.Absent("a")}, Then: []ledger.Op{ledger.Get("a")}}),
			ledger.Nest(ledger.Txn{If: []ledger.Compare{ledger.Present("a")}, Then: []ledger.Op{ledger.Put("b", nil)}}),
		}})
		must(t, err)
		const rev = newRev + 1
		want := ledger.Result{Rev: rev, OK: true, Ops: []ledger.Result{
			{Rev: rev},
			{Rev: rev, OK: true, Ops: []ledger.Result{{Rev: rev, Entries: []ledger.Entry{{Key: "a", Value: []byte("1"), Rev: rev}}}}},
			{Rev: rev},
		}}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Error(diff)
		}
	})
}

func TestATransactionThatIsFarTooLargeIsInvalid(t *testing.T) {
	onBoth(t, func(t *testing.T, kv ledger.Ledger) {
		_, err := kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put("k", make([]byte, 3*ledger.MaxBytes))}})
		if !errors.Is(err, ledger.ErrInvalid) {
			t.Errorf("got %v, after which a caller would try again", err)
		}
	})
}

func TestMalformedTransactionsAreRejected(t *testing.T) {
	gets := func(n int) (ops []ledger.Op) {
		for range n {
			ops = append(ops, ledger.Get("a"))
		}
		return ops
	}
	put := ledger.Put("k/a", nil)
	onBoth(t, func(t *testing.T, l ledger.Ledger) {
		for _, tc := range []struct {
			name  string
			ops   []ledger.Op
			valid bool
		}{
			{"a full list", gets(128), true},
			{"a longer list", gets(129), false},
			{"full with nesting", append(gets(99), ledger.Nest(ledger.Txn{Else: gets(28)})), true},
			{"longer with nesting", append(gets(99), ledger.Nest(ledger.Txn{Else: gets(29)})), false},
			{"put twice", []ledger.Op{put, ledger.Nest(ledger.Txn{Else: []ledger.Op{put}})}, false},
			{"put and deleted", []ledger.Op{put, ledger.DeleteRange("k/", "k0")}, false},
			{"put in both branches", []ledger.Op{ledger.Nest(ledger.Txn{Then: []ledger.Op{put}, Else: []ledger.Op{put}})}, true},
			{"deleted twice", []ledger.Op{ledger.Delete("k/a"), ledger.DeleteRange("k/", "k0")}, true},
		} {
			if _, err := l.Do(t.Context(), ledger.Txn{Then: tc.ops}); (err == nil) != tc.valid {
				t.Errorf("%s: got error %v", tc.name, err)
			}
		}
	})
}

// generator draws well-formed transactions over a few keys.
type generator struct {
	*rand.Rand
	rev     int64
	written map[string]bool
}

func (g *generator) key() string   { return fmt.Sprintf("k/%d", g.IntN(8)) }
func (g *generator) value() []byte { return []byte("abc"[:g.IntN(4)]) }

func (g *generator) txn(depth int) (t ledger.Txn) {
	for range g.IntN(3) {
		c := ledger.Compare{Key: g.key(), Is: ledger.Relation(g.IntN(3)), Rev: max(0, g.rev-g.Int64N(6)) * g.Int64N(2)}
		if g.IntN(2) == 0 {
			c = ledger.ValueIs(c.Key, c.Is, g.value())
		}
		t.If = append(t.If, c)
	}
	t.Then, t.Else = g.ops(depth), g.ops(depth)
	return t
}

func (g *generator) ops(depth int) (ops []ledger.Op) {
	for range g.IntN(5) {
		switch key, kind := g.key(), g.IntN(7); {
		case kind == 0 && depth > 0:
			ops = append(ops, ledger.Nest(g.txn(depth-1)))
		case kind == 1:
			ops = append(ops, ledger.GetRange(key, "k/7", g.IntN(3)))
		case kind == 2 || g.written[key]:
			ops = append(ops, ledger.Get(key))
		case kind == 3:
			g.written[key] = true
			ops = append(ops, ledger.DeleteRange(key, key+"~"))
		default:
			g.written[key] = true
			ops = append(ops, ledger.Put(key, g.value()))
		}
	}
	return ops
}

func TestMemoryAnswersAsEtcdDoes(t *testing.T) {
	t.Parallel()
	etcd, twin := startEtcd(t), newTwin(t)
	g := generator{Rand: rand.New(rand.NewPCG(1, 1))}
	for range 500 {
		g.written = map[string]bool{}
		txn := g.txn(2)
		want, err := etcd.Do(t.Context(), txn)
		must(t, err)
		got, err := twin.Do(t.Context(), txn)
		must(t, err)
		if diff := cmp.Diff(want, got, cmpopts.EquateEmpty()); diff != "" {
			t.Fatalf("%+v (-etcd +memory):\n%s", txn, diff)
		}
		g.rev = want.Rev
	}
}

func TestWatchGivesASnapshotThenWholeTransactions(t *testing.T) {
	onBoth(t, func(t *testing.T, l ledger.Ledger) {
		rev := write(t, l, ledger.Put("w/a", nil), ledger.Put("w/b", nil), ledger.Put("x", nil))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		updates := make(chan ledger.Update, 1024)
		go func() {
			defer close(updates)
			l.Watch(ctx, "w/", func(u ledger.Update) { updates <- u })
		}()
		view := map[string]int64{}
		expect := func(rev int64, snapshot bool, want map[string]int64) {
			t.Helper()
			u := <-updates
			for _, e := range u.Events {
				view[e.Key] = e.Rev
				if e.Deleted {
					delete(view, e.Key)
				}
			}
			if u.Rev != rev || u.Snapshot != snapshot || !maps.Equal(view, want) {
				t.Fatalf("got %+v, which makes %v; want %v at revision %d", u, view, want, rev)
			}
		}
		expect(rev, true, map[string]int64{"w/a": rev, "w/b": rev})
		expect(write(t, l, ledger.Delete("w/a"), ledger.Put("w/c", nil)), false, map[string]int64{"w/b": rev, "w/c": rev + 1})
		write(t, l, ledger.Put("x", nil))
		expect(write(t, l, ledger.Delete("w/b")), false, map[string]int64{"w/c": rev + 1})
	})
}

func TestEachRegistrationIsANewIncarnation(t *testing.T) {
	onBoth(t, func(t *testing.T, l ledger.Ledger) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		first, err := ledger.Register(ctx, l, ledger.Node{Name: "mixer-0", Role: ledger.Mixer})
		must(t, err)
		second, err := ledger.Register(ctx, l, first)
		must(t, err)
		if second.Run <= first.Run {
			t.Errorf("run %d follows run %d", second.Run, first.Run)
		}
		if res, err := l.Do(ctx, ledger.SetState(first, ledger.Down)); err != nil || res.OK {
			t.Errorf("a verdict on the first run befell the second: %v, %v", res.OK, err)
		}
	})
}

func TestReadingManyFilesWritesNothingToTheLog(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	cfg.Superblock.Role = ledger.Control
	node := dial(t, cfg)
	bind(t, node)
	conn, err := grpc.NewClient(cfg.Endpoints[0], grpc.WithTransportCredentials(credentials.NewTLS(cfg.TLS)))
	must(t, err)
	defer conn.Close()
	logLength := func() uint64 {
		status, err := pb.NewMaintenanceClient(conn).Status(t.Context(), &pb.StatusRequest{})
		must(t, err)
		return status.RaftIndex
	}
	var ids []room.ID
	for i := range ledger.RoomsPerTxn {
		ids = append(ids, room.ID(fmt.Sprint("room", i)))
		write(t, node, ledger.PutJSON(ledger.SeatsKey(ids[i]), room.Seats{Version: uint64(i)}))
	}
	before := logLength()
	for n := range len(ids) {
		files, err := ledger.ReadFiles(t.Context(), node, ids[n:])
		must(t, err)
		for i, f := range files {
			if f.SeatsRev == 0 || f.Seats.Version != uint64(n+i) {
				t.Fatalf("of %d files, that of %s has version %d", len(files), f.ID, f.Seats.Version)
			}
		}
	}
	if grown := logLength() - before; grown > 20 { // Compactions are in the log too, one every 5 s.
		t.Errorf("%d reads have added %d entries to the log", len(ids), grown)
	}
}
