// Package faults tests that each of the lab's faults does to real nodes what docs/reference/scenarios.md says. A fault that
// did nothing would let every scenario pass.
package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/lab/cluster"
	"kiteline.dev/kiteline/internal/lab/hog"
	"kiteline.dev/kiteline/internal/lab/network"
	"kiteline.dev/kiteline/internal/lab/proc"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

var segment *network.Network

// TestMain runs the tests in a network namespace.
func TestMain(m *testing.M) {
	hog.Assist()
	const inside, refused = "KITELAB_TEST_NAMESPACE", 3
	if os.Getenv(inside) != "" {
		var err error
		if segment, err = network.Breakable(); err != nil {
			os.Exit(refused)
		}
		os.Exit(m.Run())
	}
	for _, way := range network.Ways() {
		cmd := exec.Command(os.Args[0], os.Args[1:]...)
		cmd.Env, cmd.SysProcAttr, cmd.Stdout, cmd.Stderr = append(os.Environ(), inside+"=1"), way, os.Stdout, os.Stderr
		if _ = cmd.Run(); cmd.ProcessState != nil && cmd.ProcessState.ExitCode() != refused {
			os.Exit(cmd.ProcessState.ExitCode())
		}
	}
	fmt.Println("skipped: this system grants no network namespaces")
}

// A test applies one fault, given as in a scenario file, to a healthy cluster, and looks at what it did.
type test struct {
	fault string
	look  func(b bench)
}

var tests = []test{
	{`do: kill, node: "edge:0"`, func(b bench) {
		b.edge("silent")
		b.state("edge-0", "down")
	}},
	{`do: kill, node: "store:0"`, func(b bench) { b.disk("early late") }},
	{`do: kill, node: "edge:0", for: 1s`, func(b bench) { b.edge("answering") }},
	{`do: kill, node: "control:leader"`, func(b bench) {
		if !slices.Equal(b.applied.Nodes, []string{b.applied.Leader}) {
			b.Errorf("killed %v, but %q led", b.applied.Nodes, b.applied.Leader)
		}
	}},
	{`do: kill, node: "store:zone"`, func(b bench) {
		if !slices.Equal(b.applied.Nodes, []string{"store-0", "store-2"}) {
			b.Errorf("killed %v, want the two stores of the zone that has two", b.applied.Nodes)
		}
	}},
	{`do: cut, node: "zone:leader", from: viewers`, func(b bench) {
		zones := [][]string{{"control-0", "control-2", "store-0", "store-2", "relay-0", "mixer-0", "edge-0"}, {"control-1", "store-1"}}
		if !slices.Contains(b.applied.Nodes, b.applied.Leader) ||
			!slices.ContainsFunc(zones, func(zone []string) bool { return slices.Equal(zone, b.applied.Nodes) }) {
			b.Errorf("cut %v, and %q led", b.applied.Nodes, b.applied.Leader)
		}
	}},
	{`do: power_loss, node: "store:0"`, func(b bench) { b.disk("") }},
	{`do: wipe, node: "store:0"`, func(b bench) { b.disk("") }},
	{`do: rewind, node: "store:0"`, func(b bench) { b.disk("early") }},
	{`do: corrupt, node: "store:0"`, func(b bench) { b.disk("early late rotten") }},
	{`do: pause, node: "edge:0"`, func(b bench) { b.edge("silent") }},
	{`do: pause, node: "edge:0", for: 1s`, func(b bench) { b.edge("answering") }},
	{`do: cut, node: "edge:0", from: viewers`, func(b bench) {
		b.edge("silent")
		b.state("edge-0", "up")
	}},
	{`do: cut, node: "edge:0", from: speakers`, func(b bench) { b.edge("answering") }},
	{`do: cut, node: "edge:0", from: ["control:0", "control:1", "control:2"], one_way: true`, func(b bench) {
		b.state("edge-0", "down")
		b.edge("answering")
	}},
	{`do: degrade, node: "edge:0", link: {delay: 60ms}`, func(b bench) {
		// To learn that there is no such room, the edge must ask the ledger.
		b.takes(120*time.Millisecond, func() { _ = b.get("/live/nosuchroom/index.m3u8", time.Minute) })
	}},
	{`do: slow_disk, node: ["control:0", "control:1", "control:2"], by: 100ms`, func(b bench) {
		b.takes(100*time.Millisecond, func() { _, _ = b.operator.CreateRoom(b.Context(), api.NewRoom{Engine: room.Synthetic}) })
	}},
	{`do: starve, node: "mixer:0", share: 0.75`, func(b bench) {
		if got := shareOf(mixerCore); got > 0.35 {
			b.Errorf("a thread with the best priority that kiteline could take got %.2f of the core", got)
		}
	}},
	{`do: steal, node: "mixer:0", share: 0.75`, func(b bench) {
		// The pauses between bursts are random, so this is the mean of 2 s.
		if got := (shareOf(mixerCore) + shareOf(mixerCore) + shareOf(mixerCore) + shareOf(mixerCore)) / 4; got > 0.4 {
			b.Errorf("a thread with the best priority that kiteline could take got %.2f of the core", got)
		}
	}},
	{`do: skew, node: "control:0", by: -30s`, func(b bench) {
		if skew := time.Until(b.wallClock()).Round(10 * time.Second); skew != -30*time.Second {
			b.Errorf("its wall clock is %v ahead", skew)
		}
	}},
	{`do: drain, node: "edge:0"`, func(b bench) { b.edge("gone") }},
	{`do: drain, node: "edge:0", for: 3s`, func(b bench) { b.state("edge-0", "up") }},
}

//e2e:cores 4
func TestEachFaultDoesWhatItSays(t *testing.T) {
	const base = "duration: 1m\nzones: 2\ncpus: {mixer: 1}\ncluster: {control: 3, relay: 1, mixer: 1, store: 3, edge: 1}\n" +
		"rooms: [{count: 1, speakers: {1: 1}}]\n"
	all, dir := must(scenario.Parse([]byte(base))), t.TempDir()
	tests := slices.Clone(tests)
	if err := hog.Check(0.75); err != nil {
		t.Log("not testing starve and steal:", err)
		tests = slices.DeleteFunc(tests, func(t test) bool { return strings.Contains(t.fault, "share") })
	}
	for _, test := range tests {
		all.Faults = append(all.Faults, must(scenario.Parse([]byte(base+"faults: [{"+test.fault+"}]"))).Faults...)
	}
	c, err := cluster.Start(t.Context(), cluster.Config{
		Scenario: all, Binary: must(filepath.Abs("../../bin/kiteline")), Network: segment, DataDir: dir, LogDir: dir,
		Cores: cluster.Cores{Nodes: map[string][]int{"mixer-0": mixerCore}},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()

	for i, test := range tests {
		t.Run(test.fault, func(t *testing.T) {
			b := bench{T: t, access: c.Access, dir: filepath.Join(dir, "store-0")}
			b.operator = api.NewClient(c.Access.API, c.Access.AdminToken, &http.Client{Transport: &http.Transport{}})
			b.clear()
			b.must(c.Restart(t.Context()))
			b.plant("early")
			b.must(c.Snapshot())
			b.plant("late")
			applied, err := c.Play(t.Context(), record.Clock{Zero: time.Now(), Duration: time.Minute}, all.Faults[i:i+1])
			b.must(err)
			b.applied = applied[0]
			test.look(b)
		})
	}
	if crashes := c.Crashes(); len(crashes) > 0 {
		t.Error(crashes)
	}
}

var mixerCore = must(proc.Cores())[:1]

// shareOf spins on a core for half a second at the best ordinary priority, and returns the share of it that it got.
func shareOf(core []int) (share float64) {
	proc.OnThread(func() {
		_, _ = proc.PinThread(core), unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20)
		var before, after unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
		start := time.Now()
		for time.Since(start) < 500*time.Millisecond {
			_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
		}
		share = float64(after.Nano()-before.Nano()) / float64(time.Since(start))
	})
	return share
}

// A bench is a cluster with one fault on it, as seen from outside.
type bench struct {
	*testing.T
	access   cluster.Access
	operator *api.Client
	dir      string // the disk of store-0
	applied  record.Fault
}

func (b bench) must(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

// await waits for what look returns to be want, however slow the machine is.
func (b bench) await(what, want string, look func() string) {
	b.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if got := look(); got == want {
			return
		} else if time.Now().After(deadline) {
			b.Fatalf("%s is %q, want %q", what, got, want)
		}
	}
}

func (b bench) get(path string, patience time.Duration) error {
	client := http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get(b.access.Edges[0] + path)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (b bench) edge(want string) {
	b.await("the edge", want, func() string {
		switch err := b.get("/", time.Second); {
		case err == nil:
			return "answering"
		case errors.Is(err, syscall.ECONNREFUSED):
			return "gone"
		case errors.Is(err, context.DeadlineExceeded):
			return "silent"
		default:
			return err.Error()
		}
	})
}

func (b bench) state(name, want string) {
	b.await(name, want, func() string {
		nodes, err := b.operator.Nodes(b.Context())
		if i := slices.IndexFunc(nodes, func(n api.Node) bool { return n.Name == name }); i >= 0 {
			return nodes[i].State
		}
		return fmt.Sprint(err)
	})
}

func (b bench) takes(least time.Duration, do func()) {
	start := time.Now()
	if do(); time.Since(start) < least {
		b.Errorf("it took %v, want at least %v", time.Since(start), least)
	}
}

// wallClock asks control-0 for the time, as another node would.
func (b bench) wallClock() time.Time {
	identity := must(mesh.NewIdentity(must(mesh.ReadSecret(filepath.Join(b.dir, "../secret"))), "test"))
	url := strings.NewReplacer("http:", "https:", ":7001", ":7000").Replace(b.access.API[0])
	response := must(mesh.New(identity).HTTP.Get(url + clock.Route))
	defer response.Body.Close()
	var reading struct{ Wall clock.Time }
	b.must(json.NewDecoder(response.Body).Decode(&reading))
	return reading.Wall.UTC()
}

// plant puts files on the disk of store-0 that the store never syncs: enough that some are among any tenth.
func (b bench) plant(name string) {
	b.must(os.MkdirAll(filepath.Join(b.dir, "planted"), 0o700))
	for i := range 100 {
		b.must(os.WriteFile(filepath.Join(b.dir, "planted", fmt.Sprint(name, ".", i)), []byte(name), 0o600))
	}
}

func (b bench) clear() { b.must(os.RemoveAll(filepath.Join(b.dir, "planted"))) }

// disk checks which kinds of planted file are left.
func (b bench) disk(want string) {
	var kinds []string
	for _, path := range must(filepath.Glob(filepath.Join(b.dir, "planted", "*"))) {
		kind, _, _ := strings.Cut(filepath.Base(path), ".")
		if string(must(os.ReadFile(path))) != kind {
			kind = "rotten"
		}
		kinds = append(kinds, kind)
	}
	slices.Sort(kinds)
	if got := strings.Join(slices.Compact(kinds), " "); got != want {
		b.Errorf("the disk holds %q, want %q", got, want)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
