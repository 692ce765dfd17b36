package control

import (
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestAnAskThatIsRepeatedFromAnotherAddressHappensOnce(t *testing.T) {
	f := newFront(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
	opened := must(f.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic}))
	ask := func(address, secret string) string {
		body := strings.NewReader(`{"name":"Ann","secret":"` + secret + `"}`)
		r := must(http.NewRequestWithContext(t.Context(), http.MethodPost, f.urls[0]+"/v1/rooms/"+string(opened.ID)+"/asks", body))
		r.Header = http.Header{"Authorization": {"Bearer " + opened.AudienceToken}, api.KeyHeader: {"key"}, "X-Forwarded-For": {address}}
		res := must(http.DefaultClient.Do(r))
		defer res.Body.Close()
		return res.Status + string(must(io.ReadAll(res.Body)))
	}
	f.servers[0].upgrading.Store(true)
	early := ask("192.0.2.3", "from before the upgrade")
	if f.servers[0].upgrading.Store(false); ask("192.0.2.3", "from before the upgrade") != early {
		t.Error("an ask from before the upgrade was finished happened again")
	}
	first := ask("192.0.2.1", "what only Ann knows")
	if again := ask("192.0.2.2", "what only Ann knows"); again != first || !strings.HasPrefix(first, "201") {
		t.Errorf("the ask got %s, and its repeat %s", first, again)
	}
	if other := ask("192.0.2.2", "a neighbour's own secret"); other == first {
		t.Error("another viewer with the same key got the asker's token")
	}
}
