package rehearsal

import (
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/token"
)

var (
	cells = flag.Int("cells", 5, "how many cells BenchmarkOpenings runs")
	byKey = flag.Bool("by-key", false, "BenchmarkOpenings uses POST with an idempotency key, and no ids")
)

// BenchmarkOpenings opens rooms through any node of several cells. Each room's feed is committed from then on, but nobody joins.
// Both -rooms and -open-rate are for each cell.
//
//	make build && go test ./e2e/rehearsal -bench Openings -benchtime 1x -rooms 4000 -open-rate 200
func BenchmarkOpenings(b *testing.B) {
	site := site{port: *firstPort, secretFile: filepath.Join(b.TempDir(), "secret"), peer: fmt.Sprint(*host, ":", *firstPort)}
	var stages []*stage
	var urls []string
	for i := range *cells {
		site.name = fmt.Sprint("c", i) // The first is the home.
		s := newStage(b, site)
		s.castUnderstudies()
		stages, urls, site.port = append(stages, s), append(urls, s.urls...), site.port+100
	}
	home, web := stages[0], &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2000}}
	operator := token.ForOperator(home.secret, time.Hour)
	service := api.NewClient(urls, operator, web)
	time.Sleep(3 * time.Second) // for the understudies' first heartbeats, and the cells' news of them
	clients := make([]*api.Client, 4*len(urls))
	for i := range clients {
		clients[i] = service.Via(i)
	}

	sample := func(metric string) (ofLeaders []float64) {
		for _, s := range stages {
			ofLeaders = append(ofLeaders, s.metric(s.leader(), metric))
		}
		return ofLeaders
	}
	// Nothing is applied while the database is being written out, so that counts as busy too.
	const busy = "etcd_(?:server_apply|disk_backend_commit)_duration_seconds_sum"
	busyBefore, cpuBefore, began := sample(busy), sample("process_cpu_seconds_total"), time.Now()
	var opening sync.WaitGroup
	for i := range *cells * *rooms {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*cells**openRate))
		time.Sleep(time.Until(due))
		opening.Go(func() {
			var err error
			if *byKey {
				err = openByKey(web, urls[i%len(urls)], operator)
			} else {
				_, err = clients[i%len(clients)].CreateRoom(b.Context(), api.NewRoom{Engine: room.Synthetic, Profile: feed.Thin})
			}
			if home.openings.add(due, err); err != nil {
				home.refusal.Store(&err)
			}
		})
	}
	opening.Wait()
	took := time.Since(began).Seconds()
	report := func(unit string, before, after []float64, per float64) {
		for i := range after {
			after[i] = (after[i] - before[i]) / per
		}
		b.ReportMetric(after[0], "home-"+unit)
		b.ReportMetric(slices.Max(append(after[1:], 0)), "others-"+unit)
	}
	report("apply-busy", busyBefore, sample(busy), took)
	report("leader-cores", cpuBefore, sample("process_cpu_seconds_total"), took)
	report("keys", make([]float64, *cells), sample("etcd_debugging_mvcc_keys_total"), 1)
	openings := home.openings.take()
	home.report("open", openings)
	opened, _ := slices.BinarySearch(openings, time.Hour)
	b.ReportMetric(float64(opened)/took, "rooms/s")
	b.ReportMetric(0, "ns/op")
	if refusal := home.refusal.Load(); refusal != nil {
		b.Logf("the last opening that failed: %v", *refusal)
	}
}

// openByKey makes one try.
func openByKey(web *http.Client, url, operator string) error {
	r := must(http.NewRequest(http.MethodPost, url+"/v1/rooms", strings.NewReader(`{"engine":"synthetic","profile":"thin"}`)))
	r.Header = http.Header{"Authorization": {"Bearer " + operator}, api.KeyHeader: {rand.Text()}}
	res, err := web.Do(r)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusCreated {
		return api.ReadRefusal(res)
	}
	_, err = io.Copy(io.Discard, res.Body)
	return err
}
