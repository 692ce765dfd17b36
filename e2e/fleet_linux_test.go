package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	labnet "kiteline.dev/kiteline/internal/lab/network"
)

// inOwnNetwork reports whether this process has a loopback of its own. If not, it runs the test again in one that has.
func inOwnNetwork(t *testing.T) bool {
	const inside = "KITELINE_TEST_OWN_NETWORK"
	if os.Getenv(inside) != "" {
		if _, err := labnet.Private(); err != nil {
			t.Skip(err)
		}
		// There outgoing connections may have any port from 10,000 up, so they must be kept off those of freePorts.
		check(os.WriteFile("/proc/sys/net/ipv4/ip_local_reserved_ports", []byte("17000-31499"), 0))
		return true
	}
	for _, way := range labnet.Ways() {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), inside+"=1"), way
		switch output, err := cmd.CombinedOutput(); {
		case cmd.ProcessState == nil:
			continue
		case err != nil:
			t.Fatalf("%v:\n%s", err, output)
		case strings.Contains(string(output), "--- SKIP"):
			t.Skipf("%s", output)
		default:
			t.Logf("%s", output)
		}
		return false
	}
	t.Skip("this system grants no network namespaces")
	return false
}

// Five addresses on one loopback stand for five machines.
//
//e2e:cores 4
func TestAPlanIsPlayedWithOneCommandOnEachMachine(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	const machines = 5
	file := writeScenario(t, `
profile: thin
ramp: 2s
duration: 12s
cluster: {control: 3, relay: 2, mixer: 2, store: 3, edge: 1}
rooms: [{count: 6, speakers: {3: 1}, viewers: {total: 6, arrive_over: 1s}}]
faults:
  - {at: 4s, do: kill, node: "control:leader", for: 4s}
  - {at: 9s, do: power_loss, node: "store:any", for: 2s}
`)
	var list strings.Builder
	for i := range machines {
		fmt.Fprintf(&list, "m%d=127.0.1.%d 8\n", i, i+1)
	}
	plan, records, path := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "report.json")
	if code, output := runLab(t, "plan", file, "--machines", writeScenario(t, list.String()), "--out", plan, "--share"); code != 0 {
		t.Fatalf("exit code %d:\n%s", code, output)
	}
	start := time.Now().Add(12 * time.Second).Format(time.RFC3339)
	var playing sync.WaitGroup
	for i := range machines {
		name := fmt.Sprint("m", i)
		playing.Go(func() {
			code, output := runLab(t, "machine", plan, "--name", name, "--start", start, "--record", filepath.Join(records, name), "--touch-mb=0")
			if code != 0 || !strings.Contains(output, "every node was killed and restarted") {
				t.Errorf("%s: exit code %d:\n%s", name, code, output)
			}
		})
	}
	playing.Wait()

	if code, output := runLab(t, "check", "--plan", plan, filepath.Join(records, "m0")); code != 2 ||
		!strings.Contains(output, "[m1 m2 m3 m4]") {
		t.Errorf("one machine's record got exit code %d:\n%s", code, output)
	}
	code, output := runLab(t, "check", "--plan", plan, records, "--report", path)
	demandPass(t, code, output)
	r := readReport(path)
	if len(r.Faults) != 2 || len(r.Machines) != machines || len(r.ByCell) != 1 || r.ByCell[0].ApplyMax == 0 || r.Millicores["relay"] == 0 {
		t.Errorf("the report lacks faults, machines or costs:\n%s", output)
	}
}
