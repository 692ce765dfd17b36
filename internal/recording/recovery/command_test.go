package recovery

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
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
