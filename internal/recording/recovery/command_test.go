package recovery

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

func TestOneStoreUnderTwoSpellingsIsNotCountedTwice(t *testing.T) {
	store := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		check(json.NewEncoder(w).Encode(ledger.Superblock{Name: "store-0", Role: ledger.Store, Storage: ledger.OnDisks}))
	}))
	defer store.Close()
	addr := store.Listener.Addr().String()
	c := Command{Store: []string{addr, strings.Replace(addr, ":", ":0", 1)}, Wait: time.Minute}
	err := c.reachStores(t.Context(), &recovery{out: t.Output()}, &mesh.Mesh{HTTP: store.Client()})
	if err == nil || !strings.Contains(err.Error(), "both called store-0") {
		t.Errorf("got %v", err)
	}
}

func TestAStoreThatCannotReadItsDiskCountsAsAbsent(t *testing.T) {
	var c Command
	var client *http.Client
	for _, name := range []string{"dead", "sound"} {
		dir, mux := t.TempDir(), http.NewServeMux()
		if name == "dead" {
			check(os.WriteFile(filepath.Join(dir, "packs"), nil, 0o600)) // It is no folder, so it cannot be listed.
		}
		serveDisk(mux, dir, func() bool { return false })
		mux.HandleFunc("GET /stamp", func(w http.ResponseWriter, _ *http.Request) {
			check(json.NewEncoder(w).Encode(ledger.Superblock{Name: name, Role: ledger.Store, Storage: ledger.OnDisks}))
		})
		store := httptest.NewTLSServer(mux)
		defer store.Close()
		c.Store, c.Wait, client = append(c.Store, store.Listener.Addr().String()), time.Minute, store.Client()
	}
	r := &recovery{out: t.Output()}
	check(c.reachStores(t.Context(), r, &mesh.Mesh{HTTP: client}))
	if len(r.sources) != 1 || r.superblocks[0].Name != "sound" || !slices.Equal(r.absent, c.Store[:1]) {
		t.Errorf("the recovery reads %+v, and does without %v", r.superblocks, r.absent)
	}
}
