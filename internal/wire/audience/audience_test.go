package audience

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/room"
)

func TestATallyFollowsItsViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tally Tally
		segment := uint64(100)
		watch := func(seconds, viewers int) {
			for range seconds {
				time.Sleep(time.Second)
				segment++
				for i := range viewers {
					tally.Add("r", segment-uint64(i%4), 1) // Some are further behind than others.
				}
			}
		}
		expect := func(when string, want int) {
			t.Helper()
			if got := Count(tally.Report(everyRoom))["r"]; got != want {
				t.Errorf("%s there are %d viewers; want %d", when, got, want)
			}
		}
		watch(6, 40)
		expect("at first", 40)
		for early := range uint64(90) {
			tally.Add("r", early, 1)
		}
		tally.Add("r", segment-4, 9)
		expect("after a download and some changes of rendition", 40)
		time.Sleep(5 * time.Second)
		expect("in a failover", 40)
		watch(6, 7)
		expect("after most have left", 7)
		watch(7, 0)
		expect("after all have left", 0)
		if len(tally.rooms) > 0 {
			t.Error("the room is remembered")
		}
	})
}

func TestACensusAddsUpEdgesAndForgetsASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var census Census
		edges := map[string]Report{"a": {"r": {viewers: 3}, "s": {viewers: 1}}, "b": {"r": {viewers: 4}}}
		for i, want := range []Counts{{"r": 7, "s": 1}, {"r": 7, "s": 1}, {"r": 4}} {
			census.Round(t.Context(), []string{"a", "b"}, func(ctx context.Context, addr string) (Report, error) {
				if edges[addr] == nil {
					<-ctx.Done()
				}
				return edges[addr], ctx.Err()
			})
			if got := census.Totals(); !maps.Equal(got, want) {
				t.Errorf("round %d gives %v; want %v", i, got, want)
			}
			delete(edges, "a")
			time.Sleep(Interval)
		}
	})
}

func everyRoom(room.ID) bool { return true }

func TestViewersWhoseFetchesAlternateBetweenEdgesCountOnce(t *testing.T) {
	var tallies [3]Tally
	for segment := range uint64(20) {
		tallies[segment%3].Add("r", segment, 20)
	}
	edges := []http.Handler{Handler(func(string) Counts { return Counts{"r": 1} })} // It is of an earlier build.
	for i := range tallies {
		edges = append(edges, EdgeHandler(func(string) Report { return tallies[i].Report(everyRoom) }))
	}
	var reports []Report
	for _, edge := range edges {
		server := httptest.NewTLSServer(edge)
		report, err := Fetch(t.Context(), server.Client(), server.Listener.Addr().String(), "")
		if server.Close(); err != nil {
			t.Fatal(err)
		}
		reports = append(reports, report)
	}
	if got := Count(reports...)["r"]; got != 21 {
		t.Errorf("there are %d viewers; want 21", got)
	}
}

// A cache may ask one edge for every segment. After the fault it asks the other, or the first again.
func TestAnEdgesRestartOrDeathDoesNotChangeTheCount(t *testing.T) {
	for _, fault := range []struct {
		next string
		dies bool
	}{{"a", false}, {"b", false}, {"b", true}} {
		for _, at := range []uint64{21, 22, 23} {
			synctest.Test(t, func(t *testing.T) {
				const viewers, last = 20, 40
				var census Census
				edges, serving := map[string]*Tally{"a": {}, "b": {}}, "a"
				for segment := uint64(1); segment <= last+8; segment++ {
					if time.Sleep(time.Second); segment <= last {
						edges[serving].Add("r", segment, viewers)
					}
					if segment == at {
						edges["a"], serving = new(Tally), fault.next
					}
					if segment%2 == 1 {
						continue
					}
					census.Round(t.Context(), []string{"a", "b"}, func(_ context.Context, addr string) (Report, error) {
						if addr == "a" && fault.dies && segment >= at {
							return nil, context.DeadlineExceeded
						}
						return edges[addr].Report(everyRoom), nil
					})
					if got := census.Totals()["r"]; segment > Reach && segment <= last && got != viewers {
						t.Errorf("after %+v at segment %d, the count at %d is %d", fault, at, segment, got)
					}
				}
				if left := census.Totals(); len(left) > 0 {
					t.Errorf("after all have left, the counts are %v", left)
				}
			})
		}
	}
}
