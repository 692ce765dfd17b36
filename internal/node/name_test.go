package node

import (
	"errors"
	"net"
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// starter returns a function that starts the mesh of a node of one cell.
func starter(t *testing.T) func(name string, role ledger.Role, disk Disk) *Node {
	secret := filepath.Join(t.TempDir(), "secret")
	if _, err := mesh.CreateSecret(secret); err != nil {
		t.Fatal(err)
	}
	return func(name string, role ledger.Role, disk Disk) *Node {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addr, _ := l.Addr().(*net.TCPAddr)
		n, _, err := prepare(role, Flags{Name: name, Dir: t.TempDir(), Listen: "127.0.0.1", Port: addr.Port, SecretFile: secret})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(n.folder.close)
		n.Disk = disk
		go n.Mesh.Serve(t.Context(), l) //nolint:errcheck // it ends only with the test
		return n
	}
}

func TestOnlyItsSuccessorMayTakeTheNameOfARunningMember(t *testing.T) {
	start := starter(t)
	running, newcomer := start("c", ledger.Control, Disk{}), start("c", ledger.Control, Disk{})
	for _, c := range []struct {
		what    string
		members []string
		want    error
	}{
		{"its successor", []string{running.Addr()}, nil},
		{"another member", []string{running.Addr(), newcomer.Addr()}, ledger.ErrNameTaken},
		{"the member that it succeeds", []string{newcomer.Addr()}, ledger.ErrNameTaken},
		{"another node for the API only", nil, ledger.ErrNameTaken},
	} {
		newcomer.memberList.Store(&ledger.Members{Addrs: c.members})
		if err := newcomer.mayReplace(t.Context(), ledger.Node{Addr: running.Addr()}); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.what, err, c.want)
		}
	}
}

func TestAStoreOutOfReachIsReplacedOnlyOnceControlHasLostItToo(t *testing.T) {
	empty := starter(t)("s", ledger.Store, Disk{ID: "new"})
	for state, want := range map[ledger.State]error{ledger.Up: errNamesakeHeard, ledger.Draining: errNamesakeHeard, ledger.Down: nil} {
		if err := empty.mayReplace(t.Context(), ledger.Node{Addr: "127.0.0.1:0", Disk: "own", State: state}); !errors.Is(err, want) {
			t.Errorf("while it is %s: got %v, want %v", state, err, want)
		}
	}
}

func TestANodeThatWouldDisplaceAStoreIsRefused(t *testing.T) {
	start := starter(t)
	own, other, empty := Disk{"own", true}, Disk{"other", true}, Disk{ID: "new"}
	running, stranger := start("s", ledger.Store, own), start("stranger", ledger.Store, empty)
	swapped := start("s", ledger.Store, other)
	_, port, _ := net.SplitHostPort(running.Addr())
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	for _, c := range []struct {
		what     string
		listedAt string
		newcomer *Node
		want     error
	}{
		{"an edge, while the store is down", stranger.Addr(), start("s", ledger.Edge, Disk{}), ledger.ErrNameTaken},
		{"an empty store, while the store runs", running.Addr(), start("s", ledger.Store, empty), ledger.ErrNameTaken},
		{"an empty store, while the store is paused", paused.Addr().String(), start("s", ledger.Store, empty), ledger.ErrNameTaken},
		{"a copy of its disk, while the store runs", running.Addr(), start("s", ledger.Store, own), ledger.ErrNameTaken},
		{"a copy of its disk, while the store is paused", paused.Addr().String(), start("s", ledger.Store, own), ledger.ErrNameTaken},
		{"another store's disk, while the store is down", stranger.Addr(), swapped, ledger.ErrNameTaken},
		{"a replacement on an empty disk", stranger.Addr(), start("s", ledger.Store, empty), nil},
		{"its own disk at a new address", stranger.Addr(), running, nil},
		{"its address in another spelling", "127.0.0.1:0" + port, running, nil},
		{"another disk at its address", swapped.Addr(), swapped, nil},
	} {
		kv, n := memory.New(), c.newcomer
		listed, err := ledger.Register(t.Context(), kv, ledger.Node{Name: "s", Role: ledger.Store, Addr: c.listedAt, Disk: own.ID})
		if err != nil {
			t.Fatal(err)
		}
		guard := func(earlier ledger.Node) error { return n.mayReplace(t.Context(), earlier) }
		_, err = ledger.Register(t.Context(), kv, ledger.Node{Name: "s", Role: n.Role, Addr: n.Addr()}, guard)
		stores, _ := ledger.Nodes(t.Context(), kv, ledger.Store)
		if kept := len(stores) == 1 && stores[0].Run == listed.Run; !errors.Is(err, c.want) || kept != (c.want != nil) {
			t.Errorf("%s: got %v, want %v; the stores are %+v", c.what, err, c.want, stores)
		}
	}
}
