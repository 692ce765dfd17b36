package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Every process of the service's home is killed, amid shows, viewers, openings and seat changes in all three cells.
//
//e2e:cores 4
func TestACellDiesWholeAndReturnsWithItsRecordings(t *testing.T) {
	const showsInEach, hosts = 4, 12
	main := planCell(t)
	b, c := main.planPeer("b"), main.planPeer("c")
	shows := map[*manualCell][]room.ID{}
	for _, cell := range []*manualCell{main, b, c} {
		startUnlimited(cell)
		cell.operator = cell.operator.In(api.OwnCell)
	}
	b.awaitCells("b active, c active, main active")
	ended, recording := main.recordShow(1)
	for range showsInEach {
		for _, cell := range []*manualCell{main, b, c} {
			shows[cell] = append(shows[cell], cell.openShow(2))
		}
	}

	loading, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for own, other := range map[*manualCell]*manualCell{b: c, c: b} {
		load.Go(func() { churn(loading, t, own.operator) })
		for _, id := range shows[own] {
			load.Go(func() { other.viewWithoutAFault(loading, id) })
		}
	}
	main.letRun(shows[main][0], 2)
	announced := recordings{ended: recording}
	for _, id := range shows[main] {
		announced[id] = main.announced(id)
	}
	died := time.Now()
	killNodes(main.nodes...)

	t.Log("Its hosts open new rooms, each through a client that asks the dead cell first.")
	service := api.NewClient(slices.Concat(main.API, b.API, c.API), main.AdminToken, nil)
	var opening sync.WaitGroup
	for host := range hosts {
		opening.Go(func() {
			promised, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			if _, err := service.Via(host%len(main.API)).CreateRoom(promised, emptyRoom); err != nil {
				t.Errorf("host %d gets no room: %v", host, err)
			}
		})
	}
	opening.Wait()
	t.Logf("All had one %v after the kill began.", time.Since(died).Round(time.Millisecond))
	b.letRun(b.openShow(2), 3)

	restarted := time.Now()
	startNodes(main.nodes...)
	awaitReady(main.nodes...)
	b.awaitCells("b active, c active, main active")
	for id, segments := range announced {
		main.wantServed(id, segments)
	}
	for _, id := range shows[main] {
		main.awaitProgress(id, 1)
		main.end(id)
		main.expectSpeechUntil(id, died, restarted)
	}
	stop()
	load.Wait()
	for _, cell := range []*manualCell{b, c} {
		for _, id := range shows[cell] {
			cell.expectNoHole(id)
		}
	}
}

var emptyRoom = api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin, Speakers: 1}

// churn opens, joins and ends rooms until loading ends, and wants no call to fail.
func churn(loading context.Context, t *testing.T, operator *api.Client) {
	for clock.Sleep(loading, 200*time.Millisecond) {
		r, err := operator.CreateRoom(t.Context(), emptyRoom)
		if err == nil {
			_, err = operator.As(r.HostToken).Change(t.Context(), r.ID, room.Join, room.Host)
		}
		if err == nil {
			_, err = operator.EndRoom(t.Context(), r.ID)
		}
		if err != nil {
			t.Errorf("a call in a healthy cell: %v", err)
			return
		}
	}
}

// viewWithoutAFault follows a feed by blocking reloads until viewing ends. It wants no error, and so no hold of over 3 s.
func (c *cell) viewWithoutAFault(viewing context.Context, id room.ID) {
	for n := 0; viewing.Err() == nil; n++ {
		for _, name := range []string{fmt.Sprint("index.m3u8?_HLS_msn=", n), fmt.Sprint(n, ".m4s")} {
			if _, err := fetch.Get(viewing, http.DefaultClient, c.file(id, name)); err != nil && viewing.Err() == nil {
				c.t.Errorf("a viewer of room %s: %v", id, err)
				return
			}
		}
	}
}

// expectSpeechUntil wants both speakers in a recording up to their cell's death.
func (c *cell) expectSpeechUntil(id room.ID, died, restarted time.Time) {
	c.t.Helper()
	moved := map[int]time.Time{}
	c.eachFrame(id, string(download(c.t, c.file(id, "replay.m3u8"))), func(at clock.Time, inputs []synthetic.Input) {
		if at.UTC().Before(restarted) {
			c.noteMoves(moved, at, inputs)
		}
	})
	for seat := range 2 {
		missing := died.Sub(moved[seat])
		if c.t.Logf("Seat %d of room %s is recorded until %v before the death.", seat, id, missing); missing > 500*time.Millisecond {
			c.t.Errorf("the recording of room %s lacks the last %v of seat %d", id, missing, seat)
		}
	}
}
