package control

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestAFeedIsStalledOnlyWhenItIsOverFourSecondsBehind(t *testing.T) {
	at := func(seconds float64) clock.Time {
		return clock.Time(1e18).Add(time.Duration(seconds * float64(time.Second)))
	}
	tenSeconds := feed.Head{Profile: feed.Standard, Next: feed.FirstPart(10), Anchors: []feed.Anchor{{At: at(0)}}}
	for name, c := range map[string]struct {
		staging     room.Staging
		head        feed.Head
		now, behind float64
		want        api.FeedState
	}{
		"just opened":           {now: 0.5, behind: 0.5, want: api.FeedStarting},
		"never begun":           {now: 5, behind: 5, want: api.FeedStalled},
		"in a long rehearsal":   {staging: room.Staging{Rehearsal: true}, now: 600, want: api.FeedRehearsal},
		"just gone live":        {staging: room.Staging{LiveAt: at(600)}, now: 601, behind: 1, want: api.FeedStarting},
		"in a failover":         {head: tenSeconds, now: 13.5, behind: 3.5, want: api.FeedLive},
		"frozen":                {head: tenSeconds, now: 27, behind: 17, want: api.FeedStalled},
		"saved during the read": {head: tenSeconds, now: 9.9, want: api.FeedLive},
	} {
		r := ledger.Room{Seats: room.Seats{Staging: c.staging}, Placement: room.Placement{Booking: room.Booking{At: at(0)}}}
		if state, behind := feedState(&r, &c.head, at(c.now)); state != c.want || behind != c.behind {
			t.Errorf("a feed that is %s is %s, and %v s behind", name, state, behind)
		}
	}
}

func TestStoresAreCriticalWhenTooFewCanTakeAPack(t *testing.T) {
	store := func(state ledger.State, disk string) api.Node {
		return api.Node{Role: string(ledger.Store), State: string(state), Disk: &api.Disk{State: disk}}
	}
	well, down, full := store(ledger.Up, api.DiskOK), store(ledger.Down, api.DiskOK), store(ledger.Up, api.DiskFull)
	for i, c := range []struct {
		stores   []api.Node
		critical bool
	}{
		{[]api.Node{well}, false},
		{[]api.Node{well, well, down}, false},
		{[]api.Node{well, store(ledger.Degraded, api.DiskLow), full}, false},
		{[]api.Node{well, down, down}, true},
		{[]api.Node{well, down, full}, true},
		{[]api.Node{full}, true},
	} {
		var found findings
		if found.judgeStores(c.stores, nil); (len(found) > 0) != c.critical {
			t.Errorf("case %d has the findings %v", i, found)
		}
	}
}

func TestACellThatCannotSaveAnOpeningHasNoSpaceAndSaysWhy(t *testing.T) {
	f := newFront(t, Config{Admission: "off"})
	if c := must(f.operator.Capacity(t.Context())); !c.AdmitsAny() {
		t.Fatalf("with its stores, the cell has the capacity %+v", c)
	}
	for _, s := range f.servers {
		s.storesLacking = func() error { return errors.New("1 store is up") }
	}
	c := must(f.operator.Capacity(t.Context()))
	if c.AdmitsAny() || !slices.ContainsFunc(c.Resources, func(r api.Resource) bool { return strings.Contains(r.Shortage, "stores") }) {
		t.Errorf("the capacity is %+v", c)
	}
	status := must(f.operator.Status(t.Context()))
	saysSo := func(f api.Finding) bool {
		return f.Severity == api.HealthCritical && strings.Contains(f.Message, "stores")
	}
	if status.Health != api.HealthCritical || !slices.ContainsFunc(status.Findings, saysSo) {
		t.Errorf("the status is %+v", status)
	}
}

func TestTheStatusListsOnlyASampleOfTheLiveRooms(t *testing.T) {
	f := newFront(t, Config{Admission: "off"})
	var ids []room.ID
	for range sampledRooms + 2 {
		ids = append(ids, must(f.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Private: true, Rehearsal: true})).ID)
	}
	slices.Sort(ids)
	must(f.operator.EndRoom(t.Context(), ids[0]))
	rooms := must(f.operator.Status(t.Context())).Rooms
	if len(rooms) != sampledRooms || rooms[0].ID != ids[1] || rooms[0].Feed != api.FeedRehearsal {
		t.Fatalf("the sample is %+v", rooms)
	}
	if _, err := f.servers[0].viewerKeys.Check(rooms[0].ViewerToken, ids[1], time.Now().Add(time.Hour)); err != nil {
		t.Errorf("the operator cannot watch a private room: %v", err)
	}
}
