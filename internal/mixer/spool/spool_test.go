package spool

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/space"
)

func TestMain(m *testing.M) {
	leaveFree, leaveShare = space.Amount{}, 0
	os.Exit(m.Run())
}

// A mixer is a spool with its server.
type mixer struct {
	*Spool
	node   ledger.Node
	server *httptest.Server
}

func start(t *testing.T, run uint64, dir string, others ...*mixer) *mixer {
	mux := http.NewServeMux()
	m := &mixer{server: httptest.NewTLSServer(mux)}
	t.Cleanup(m.server.Close)
	m.node = ledger.Node{Name: fmt.Sprint("mixer-", run), Run: run, Addr: m.server.Listener.Addr().String(), State: ledger.Up}
	m.Spool = Open(dir, mux, m.server.Client(), func() (nodes []ledger.Node) {
		for _, other := range others {
			nodes = append(nodes, other.node)
		}
		return nodes
	})
	return m
}

func copiesOf(id room.ID, letters string) (copies []publish.Copy) {
	for i := range letters {
		copies = append(copies, publish.Copy{Part: publish.Part{Room: id, Number: feed.Part(i), Data: []byte{letters[i]}}})
	}
	return copies
}

func (m *mixer) letters(t *testing.T, id room.ID, from feed.Part) string {
	var letters []byte
	copies, _ := m.Get(t.Context(), map[room.ID]feed.Part{id: from}, 0)
	for _, c := range copies {
		letters = append(letters, c.Data...)
	}
	slices.Sort(letters)
	return string(slices.Compact(letters))
}

func (m *mixer) await(t *testing.T, id room.ID, want string) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); m.letters(t, id, 0) != want; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s finds %q, want %q", m.node.Name, m.letters(t, id, 0), want)
		}
	}
}

func TestAllCopiesGoToTheNextMixerWhenTheirHolderFails(t *testing.T) {
	unwritable := filepath.Join(os.DevNull, "spool")
	first, second := start(t, 1, t.TempDir()), start(t, 2, unwritable)
	owner := start(t, 3, unwritable, first, second)
	go owner.send(t.Context())
	owner.Put(copiesOf("red", "abc"))
	first.await(t, "red", "abc")
	first.server.Close()
	owner.Put(copiesOf("blue", "x"))
	second.await(t, "red", "abc")
	start(t, 4, t.TempDir(), first, second).await(t, "blue", "x")
}

func TestAnEdgeHasTheCopiesOfTwoMixersThatAreAway(t *testing.T) {
	holder, edge := start(t, 1, t.TempDir()), start(t, 2, t.TempDir())
	edge.node.Role = ledger.Edge
	owner := start(t, 3, t.TempDir(), holder, edge)
	go owner.send(t.Context())
	owner.Put(copiesOf("red", "abc"))
	holder.await(t, "red", "abc")
	holder.server.Close()
	edge.await(t, "red", "abc")
	owner.server.Close()
	start(t, 4, t.TempDir(), owner, holder, edge).await(t, "red", "abc")
}

func TestAHolderWithAFullDiskIsPassedOver(t *testing.T) {
	full, other := start(t, 1, filepath.Join(os.DevNull, "spool")), start(t, 2, t.TempDir())
	full.inMemoryFor = 0
	full.Put(copiesOf("blue", "x"))
	owner := start(t, 3, t.TempDir(), full, other)
	go owner.send(t.Context())
	owner.Put(copiesOf("red", "abc"))
	other.await(t, "red", "abc")
	full.await(t, "red", "")
}

func TestARestartFindsTheCopiesThatAreSound(t *testing.T) {
	m := start(t, 1, t.TempDir())
	m.Put(copiesOf("red", "abcd"))
	b := m.list()[0]
	data, err := os.ReadFile(b.path)
	if err != nil {
		t.Fatal(err)
	}
	data[b.records[2].to-1] = 'z'
	if err := os.WriteFile(b.path, data[:len(data)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	if got := start(t, 2, m.dir).letters(t, "red", 1); got != "b" {
		t.Errorf("from the second part on, a damaged and torn batch gives %q", got)
	}
}

func TestCopiesAreErasedOnceTheyAreOfNoUse(t *testing.T) {
	m, kv := start(t, 1, t.TempDir()), memory.New()
	for id, head := range map[room.ID]feed.Head{"needed": {Next: 1}, "passed": {Next: 2}, "ended": {Ended: true}, "unknown": {}} {
		m.Put(copiesOf(id, "ab"))
		if head.Profile, head.Recent = feed.Standard, make([]feed.Ref, head.Next); id == "unknown" {
			continue
		}
		head.Anchors = []feed.Anchor{{At: 1}}
		if _, err := kv.Do(t.Context(), ledger.Txn{Then: []ledger.Op{ledger.Put(ledger.HeadKey(id), head.Encode())}}); err != nil {
			t.Fatal(err)
		}
	}
	m.collect(t.Context(), kv)
	if files, _ := os.ReadDir(m.dir); len(files) != 1 || m.letters(t, "needed", 0) != "ab" {
		t.Errorf("%d files are left, and the room that needs its copies has %q", len(files), m.letters(t, "needed", 0))
	}
}

func TestALongBacklogIsListedAndThenLoaded(t *testing.T) {
	holder := start(t, 1, t.TempDir())
	holder.Put(copiesOf("red", strings.Repeat("a", publish.Window)+"z"))
	m := start(t, 3, t.TempDir(), start(t, 2, holder.dir))
	copies, _ := m.Get(t.Context(), map[room.ID]feed.Part{"red": 0}, time.Minute)
	if len(copies) != publish.Window+1 || copies[publish.Window].Data != nil {
		t.Fatalf("the copies are %+v", copies)
	}
	key := copies[publish.Window].Key()
	if found, away := m.Load(t.Context(), []publish.Key{key}); string(found[key]) != "z" || away {
		t.Errorf("the last part is %q, and away is %v", found[key], away)
	}
}

func TestASpoolOfFormat3IsRead(t *testing.T) {
	dir, body := t.TempDir(), []byte(`{"Room":"red","Number":0}a`)
	header, _ := binary.Append(nil, binary.BigEndian, []uint32{uint32(len(body) - 1), 1, feed.Checksum(body)})
	if err := os.WriteFile(filepath.Join(dir, "0123456789abcdef"), append(header, body...), 0o600); err != nil {
		t.Fatal(err)
	}
	start(t, 2, t.TempDir(), start(t, 1, dir)).await(t, "red", "a")
}

func TestBatchesAreWrittenOnceTheDiskTakesThem(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "spool")
	if err := os.WriteFile(dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	m := start(t, 1, dir)
	if !m.Put(copiesOf("red", "ab")) || os.Remove(dir) != nil || m.Put(nil) {
		t.Fatal("the spool is not full while a file is in its way, or stays so")
	}
	start(t, 2, dir).await(t, "red", "ab")
}
