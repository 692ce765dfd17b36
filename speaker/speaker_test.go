package speaker

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kiteline.dev/kiteline"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

func TestAJoinThatNeverConnectsFreesOnlyASeatThatItFoundEmpty(t *testing.T) {
	t.Parallel()
	for name, tt := range map[string]struct {
		taken bool
		watch time.Duration
	}{"empty": {false, 30 * time.Second}, "taken": {true, time.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			seat, free := context.WithCancel(t.Context())
			defer free()
			routes := http.NewServeMux()
			routes.HandleFunc("POST /v1/rooms/r/changes", func(w http.ResponseWriter, r *http.Request) {
				var change kiteline.SeatChange
				var answer any = kiteline.Event{Version: 1}
				if _ = json.NewDecoder(r.Body).Decode(&change); change.Op == kiteline.Leave {
					if !tt.taken || !change.Unconnected { // Control leaves the seat to the earlier client otherwise.
						free()
					}
				} else if tt.taken {
					w.WriteHeader(http.StatusConflict)
					answer = api.Refusal(api.Seated, "the speaker has a seat")
				}
				_ = json.NewEncoder(w).Encode(answer)
			})
			routes.HandleFunc("GET /v1/rooms/r", func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) })
			routes.HandleFunc("GET /v1/rooms/r/signals", func(_ http.ResponseWriter, r *http.Request) {
				giveUp()
				<-r.Context().Done()
			})
			control := httptest.NewServer(routes)
			defer control.Close() // It waits for signaling to end, so the speaker must have stopped.

			host := token.NewKey(mesh.Secret("secret")).Sign(token.Speaker("r", 1), time.Now().Add(time.Hour))
			if _, err := Join(ctx, Config{Control: []string{control.URL}, Token: host}); !errors.Is(err, context.Canceled) {
				t.Fatalf("Join returned %v", err)
			}
			select {
			case <-seat.Done():
			case <-time.After(tt.watch):
			}
			if freed := seat.Err() != nil; freed == tt.taken {
				t.Errorf("the seat was freed: %t", freed)
			}
		})
	}
}
