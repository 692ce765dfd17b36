package scenario

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

const (
	head  = "duration: 100s\ncluster: {control: 3, relay: 3, mixer: 3, store: 3, edge: 2}\n"
	small = head + "rooms: [{count: 2, speakers: {3: 1}}]\n"
)

func group(keys string) string { return head + "rooms: [{count: 2, speakers: {3: 1}, " + keys + "}]\n" }

func faults(list ...string) string { return small + "faults: [{" + strings.Join(list, "}, {") + "}]\n" }

func TestEveryShippedFileLoads(t *testing.T) {
	frozen, _ := filepath.Glob("../../../scenarios/*.yaml")
	extra, _ := filepath.Glob("../../../scenarios/extra/*.yaml")
	if len(frozen) == 0 {
		t.Fatal("found no scenario files")
	}
	for _, path := range append(frozen, extra...) {
		if _, err := Load(path); err != nil {
			t.Errorf("%s: %v", path, err)
		}
	}
}

func TestDefaultsGiveWayToWhatIsWritten(t *testing.T) {
	s, err := Parse([]byte(head + `rooms:
  - {count: 1, speakers: {2: 1}, viewers: {total: 5}}
  - {count: 1, speakers: {2: 1}, talking: 0, start: 0s, link: {loss: 0.1}, viewers: {arrive_over: 0s}}`))
	if err != nil {
		t.Fatal(err)
	}
	want := []Group{
		{Name: "group-0", Count: 1, Speakers: map[int]float64{2: 1}, Talking: 0.25,
			Link: Link{Delay: 40 * time.Millisecond}, Viewers: Viewers{Total: 5, ArriveOver: 10 * time.Second}},
		{Name: "group-1", Count: 1, Speakers: map[int]float64{2: 1}, Start: new(time.Duration), Link: Link{Loss: 0.1}},
	}
	if diff := cmp.Diff(want, s.Rooms); diff != "" {
		t.Error(diff)
	}
}

func TestBadFilesAreExplained(t *testing.T) {
	for _, test := range []struct{ file, want string }{
		{"", "empty"},
		{small + "colour: red", `unknown key "colour"`},
		{small + "ramp: 10", "`10` is not a valid time"},
		{small + "profile: thick", "use standard or thin"},
		{small + "cpus: {lab: 2}", `cpus has the unknown key "lab"`},
		{head, "rooms is empty"},
		{"duration: 1s\nrooms: [{count: 1, speakers: {1: 1}}]", "cluster has 0 control nodes"},
		{head + "rooms: [{count: 1, speakers: {10: 1}}]", "can't have 10 speakers"},
		{group("link: {los: 0.1}"), `unknown key "los"`},
		{group("link: {loss: 5}"), "link.loss is 5"},
		{group("link: {outage: {every: 1s, for: 2s}}"), "link.outage"},
		{group("place: {relay: 3}"), "there is no relay:3"},
		{group("odd_guests: [{rooms: 0.6}, {rooms: 0.6}]"), "add up to 1.2"},
		{faults("at: 1s, do: burn, node: 'relay:0'"), `do is "burn"`},
		{faults("at: 1s, do: kill, node: 'relay:leader'"), "names no node"},
		{faults("at: 1s, do: kill, node: speakers"), "only be named in the `from`"},
		{faults("at: 1s, do: kill, node: 'relay:0', one_way: true"), "only a cut"},
		{faults("at: 1s, do: degrade, node: 'relay:0'"), "needs a `link`"},
		{faults("at: 101s, do: kill, node: 'relay:0'"), "within the duration"},
	} {
		if _, err := Parse([]byte(test.file)); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("%s\ngave %v, want an error with %q", test.file, err, test.want)
		}
	}
}

func TestNoFileMayDestroyTheLastCopy(t *testing.T) {
	const wipe = "at: 30s, do: wipe, node: 'store:0', for: 1s"
	for _, test := range []struct {
		name, file string
		bad        bool
	}{
		{"another is dead", faults(wipe, "at: 0s, do: kill, node: 'store:1'"), true},
		{"another just came back", faults(wipe, "at: 0s, do: pause, node: 'store:1', for: 11s"), true},
		{"another came back long ago", faults(wipe, "at: 0s, do: pause, node: 'store:1', for: 10s"), false},
		{"another is cut off", faults(wipe, "at: 29s, do: cut, node: 'store:any', for: 5s"), true},
		{"another was corrupted", faults(wipe, "at: 15s, do: corrupt, node: 'store:1'"), true},
		{"another dies later", faults(wipe, "at: 31s, do: kill, node: 'store:1'"), false},
		{"the same node was down", faults(wipe, "at: 20s, do: kill, node: 'store:0', for: 1s"), false},
		{"another role is down", faults(wipe, "at: 20s, do: kill, node: 'control:1'"), false},
		{"one slow disk", faults(wipe, "at: 20s, do: slow_disk, node: 'store:1', by: 1s"), false},
		{"two slow disks", faults(wipe, "at: 20s, do: slow_disk, node: ['store:0', 'store:1'], by: 1s"), true},
		{"another is starved", faults(wipe, "at: 20s, do: starve, node: 'store:1', share: 0.1") + "cpus: {store: 1}", true},
		{"two at once", faults("at: 1s, do: rewind, node: ['store:0', 'store:1']"), true},
		{"a zone of two", faults("at: 1s, do: wipe, node: 'store:zone'") + "zones: 2", true},
		{"a zone of one", faults("at: 1s, do: wipe, node: 'store:zone'"), false},
	} {
		if _, err := Parse([]byte(test.file)); (err != nil) != test.bad {
			t.Errorf("%s: got %v, want bad = %v", test.name, err, test.bad)
		}
	}
}

func TestScalingKeepsProportionsAndEveryGroup(t *testing.T) {
	s := &Scenario{Rooms: []Group{{Count: 1}, {Count: 200}, {Count: 100}}}
	for n, want := range map[int][]int{602: {2, 400, 200}, 30: {1, 19, 10}, 3: {1, 1, 1}, 1: {0, 1, 0}} {
		var got []int
		for _, g := range s.Scaled(n).Rooms {
			got = append(got, g.Count)
		}
		if diff := cmp.Diff(want, got); diff != "" {
			t.Errorf("scaled to %d: %s", n, diff)
		}
	}
}

func TestLinkClasses(t *testing.T) {
	const ms = time.Millisecond
	for link, want := range map[Link]Class{
		{Loss: 0.05, Delay: 40 * ms, Jitter: 20 * ms, RebindEvery: time.Second}: Good,
		{Loss: 0.01, Burst: 2}:                                  Poor,
		{Loss: 0.15, Burst: 5, Delay: 90 * ms, Jitter: 80 * ms}: Poor,
		{Delay: 91 * ms}:                                        Worse,
		{Kbps: 5000}:                                            Worse,
		{Outage: Outage{Every: time.Minute, For: ms}}:           Worse,
	} {
		if got := link.Class(); got != want {
			t.Errorf("%+v is %v, want %v", link, got, want)
		}
	}
}
