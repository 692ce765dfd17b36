package ledger_test

import (
	"errors"
	"testing"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
)

var rolling = ledger.Identity{Format: format.Rolling, Cell: "ours", RecoveryGeneration: 2}

func expectUpgrade(t *testing.T, kv ledger.KV, waitsFor string, wantFormat int) {
	t.Helper()
	outdated, err := ledger.FinishUpgrade(t.Context(), kv)
	must(t, err)
	identity, err := ledger.ReadIdentity(t.Context(), kv)
	if must(t, err); outdated != waitsFor || identity.Format != wantFormat {
		t.Errorf("the upgrade waits for %q at format %d, want %q and %d", outdated, identity.Format, waitsFor, wantFormat)
	}
}

func TestTheFormatRisesOnlyOnceEveryNodeRunsThisBuild(t *testing.T) {
	kv := memory.New()
	write(t, kv, ledger.PutIdentity(rolling))
	startOld := func(name string, ops ...ledger.Op) {
		run := write(t, kv, append(ops, ledger.Put("run", nil))...)
		write(t, kv, ledger.PutJSON(ledger.NodeKey(name), ledger.Node{Name: name, Run: uint64(run)}))
	}
	startNew := func(name string) {
		_, err := ledger.Register(t.Context(), kv, ledger.Node{Name: name})
		must(t, err)
	}
	startOld("a")
	startOld("b", ledger.Put(ledger.BuildKey("b"), nil))
	expectUpgrade(t, kv, "a", format.Rolling)
	startNew("a")
	expectUpgrade(t, kv, "b", format.Rolling)
	startOld("a")
	startNew("b")
	expectUpgrade(t, kv, "a", format.Rolling)
	startNew("a")
	expectUpgrade(t, kv, "", format.Version)
	expectUpgrade(t, kv, "", format.Version)
}

func TestAnUpgradeWaitsForAnOlderNodeThatTookItselfOffTheList(t *testing.T) {
	for name, end := range map[string]func(ledger.KV, ledger.Node) error{
		"it comes back upgraded": func(kv ledger.KV, n ledger.Node) error { _, err := ledger.Register(t.Context(), kv, n); return err },
		"its time is up": func(kv ledger.KV, _ ledger.Node) error {
			_, err := kv.Do(t.Context(), ledger.StopAwaiting())
			return err
		},
		"the operator removes it": func(kv ledger.KV, n ledger.Node) error {
			_, err := kv.Do(t.Context(), ledger.Txn{Then: ledger.RemoveNode(n).Then})
			return err
		},
	} {
		t.Log(name)
		kv, edge := memory.New(), ledger.Node{Name: "edge", Role: ledger.Edge, Disposable: true, Run: 1}
		write(t, kv, ledger.PutIdentity(rolling), ledger.PutJSON(ledger.NodeKey(edge.Name), edge))
		expectUpgrade(t, kv, edge.Name, format.Rolling)
		write(t, kv, ledger.Deregister(edge).Then...)
		if _, err := ledger.FinishUpgrade(t.Context(), kv); !errors.Is(err, ledger.ErrMayReturn) {
			t.Errorf("while the edge restarts, finishing the upgrade gives %v", err)
		}
		must(t, end(kv, edge))
		expectUpgrade(t, kv, "", format.Version)
	}
}

func TestANodeFollowsARiseToAFormatBelowItsOwn(t *testing.T) {
	t.Parallel()
	cfg, between := startMember(t), rolling
	operator, node := dial(t, cfg), dial(t, cfg)
	write(t, operator, ledger.PutIdentity(rolling))
	bind(t, node)
	between.Format++
	write(t, operator, ledger.PutIdentity(between))
	if write(t, node, ledger.Put("k/a", nil)); node.Superblock().Identity != between {
		t.Errorf("the superblock has %+v", node.Superblock().Identity)
	}
}

func TestANodeLeavesTheFormatBeforeAsItIsAndFollowsItsRiseWithNoRestart(t *testing.T) {
	t.Parallel()
	cfg := startMember(t)
	operator := dial(t, cfg)
	write(t, operator, ledger.PutIdentity(rolling))
	cfg.Superblock.Role = ledger.Control
	node := dial(t, cfg)
	if bind(t, node); node.Superblock().Identity != rolling {
		t.Errorf("beside older nodes, the superblock has %+v", node.Superblock().Identity)
	}
	expectUpgrade(t, operator, "", format.Version)
	if write(t, node, ledger.Put("k/a", nil)); node.Superblock().Format != format.Version {
		t.Errorf("after the upgrade, the superblock has %+v", node.Superblock().Identity)
	}
	select {
	case <-node.Replaced():
		t.Error("the node restarts")
	default:
	}
}

func TestAfterARecoveryTheFormatWaitsForTheNodesThatHaveYetToRegister(t *testing.T) {
	kv := memory.New()
	write(t, kv, ledger.PutIdentity(rolling), ledger.PutJSON(ledger.MembersKey, ledger.Members{Addrs: []string{"a:1", "b:1"}}))
	must(t, ledger.ListStore(t.Context(), kv, "store", "store:1"))
	start := func(name string, role ledger.Role) {
		_, err := ledger.Register(t.Context(), kv, ledger.Node{Name: name, Role: role, Addr: name + ":1"})
		must(t, err)
	}
	start("a", ledger.Control)
	expectUpgrade(t, kv, "store", format.Rolling)
	start("store", ledger.Store)
	expectUpgrade(t, kv, "b:1", format.Rolling)
	start("b", ledger.Control)
	expectUpgrade(t, kv, "", format.Version)
}
