package load

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/viewer"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestTheLabFindsWhoElseGetsTheQuarantine(t *testing.T) {
	const list, file = "/v1/rooms/id/quarantine", "/v1/rooms/id/quarantine/2.mkv"
	a := &audience{Audience: viewer.NewAudience(viewer.Config{ID: "id"}), tokens: map[room.Speaker]string{room.Host: "host", 2: "guest"}}
	for open, want := range map[[2]string]string{
		{}:              "",
		{list, ""}:      "a request with no token was given its list",
		{list, "host"}:  "the host was given its list",
		{file, "host"}:  "the host was given 2.mkv",
		{file, "guest"}: "the file's own speaker was given 2.mkv",
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			token := strings.TrimSpace(strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer"))
			if open != [2]string{r.URL.Path, token} {
				w.WriteHeader(http.StatusForbidden)
				_ = json.NewEncoder(w).Encode(api.Refusal(api.Forbidden, "only the operator may"))
				return
			}
			_ = json.NewEncoder(w).Encode(api.TrackList{})
		}))
		got, err := findExposure(t.Context(), api.NewClient([]string{server.URL}, "operator", nil), a, []api.Track{{Name: "2.mkv", Speaker: 2}})
		if server.Close(); got != want || err != nil {
			t.Errorf("with %v open, the lab says %q, and %v", open, got, err)
		}
	}
}

func TestAServerWithoutTheRouteHasQuarantinedNothing(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	a, saved := &audience{Audience: viewer.NewAudience(viewer.Config{ID: "id"})}, new(record.SavedTracks)
	err := readQuarantine(t.Context(), newOperator(cluster.Access{API: []string{server.URL}}), feed.Standard, a, saved)
	if err != nil || saved.Failure != "" || saved.Exposed != "" {
		t.Errorf("the read-back gave %v and %+v", err, saved)
	}
}
