package e2e

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/problem"
)

//e2e:cores 4
func TestVideoThatTheMixerWillNotTakeIsReportedEverywhereUntilItIsMended(t *testing.T) {
	t.Parallel()
	type list = atomic.Pointer[[]problem.Problem]
	var hooked, signaled, shown list
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var d api.Delivery
		if json.NewDecoder(r.Body).Decode(&d) == nil && d.Problems != nil && d.Room.Engine == "real" {
			hooked.Store(&d.Problems)
		}
	}))
	defer receiver.Close()
	bad, good := encodeColour(t, onlyHigh, "red", "-profile:v", "high444", "-pix_fmt", "yuv444p"), encodeColour(t, onlyHigh, "red")
	c := startCell(t, "control=--admission=off", "control=--webhook="+receiver.URL)
	r := c.createRoom(api.NewRoom{})
	host := ann.open(t, c.API[0]+"/studio#token="+r.HostToken)
	host.enter(ann.name)

	const badFor = 10 // seconds
	camera := c.seatCamera(r.ID, onlyHigh, 0, slices.Concat(slices.Repeat(bad, badFor), slices.Repeat(good, 300)))
	began := time.Now()
	go func() {
		own := c.operator.As(must(c.operator.Token(t.Context(), r.ID, camera.id)).Token)
		_ = own.Follow(t.Context(), r.ID, func(s api.Signal) {
			if s.Presence != nil {
				signaled.Store(&s.Presence.Problems)
			}
		})
	}()
	expect := func(want bool, since time.Time) {
		t.Helper()
		eventually(t, "the signal, the room's state and the webhook to agree", func() bool {
			shown.Store(new(must(c.operator.Room(t.Context(), r.ID)).Problems))
			return !slices.ContainsFunc([]*list{&hooked, &signaled, &shown}, func(l *list) bool {
				return l.Load() == nil || want != slices.ContainsFunc(*l.Load(), func(p problem.Problem) bool {
					return p.Speaker == camera.id && p.Media == problem.Video && p.Reason == problem.Unsupported
				})
			})
		})
		if t.Logf("told after %v", time.Since(since)); time.Since(since) > 5*time.Second {
			t.Error("want that within 5 s")
		}
	}
	expect(true, began)
	host.until(`tiles.innerText.includes("Baseline, Main or High")`)
	c.expectLog("reason=unsupported")

	expect(false, began.Add(badFor*time.Second))
	host.until(`!tiles.innerText.includes("Baseline, Main or High")`)
	c.expectLog("a speaker's problem has ended")
}
