package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/lab/report"
)

// runLab runs kitelab to its end, and returns its exit code and all that it printed.
func runLab(t *testing.T, args ...string) (code int, output string) {
	t.Helper()
	if at := slices.Index(args, "--dir"); at >= 0 {
		t.Cleanup(func() { keepLogsOfFailure(t, args[at+1]) })
		args = withSoakSeed(args...)
	}
	return runToEnd(t, exec.CommandContext(t.Context(), kitelab, args...))
}

// runLabInMemory is runLab with the nodes' folders in a tmpfs, for a scenario in which other tests' use of the disk must play no part.
func runLabInMemory(t *testing.T, args ...string) (code int, output string) {
	t.Helper()
	mount := []string{
		"--map-root-user", "--mount", "sh", "-c", `mount -t tmpfs -o size=16g tmpfs "$0" && exec "$@" --dir "$0"`, t.TempDir(), kitelab,
	}
	return runToEnd(t, exec.CommandContext(t.Context(), "unshare", append(mount, args...)...))
}

func runToEnd(t *testing.T, cmd *exec.Cmd) (code int, output string) {
	t.Helper()
	text, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil {
		t.Fatalf("run `make build` first: %v", err)
	}
	if strings.Contains(string(text), "no viewer's picture goes backward or skips") { // An invalid run or a known bug would excuse that.
		t.Errorf("a feed went backward or skipped:\n%s", text)
	}
	return cmd.ProcessState.ExitCode(), string(text)
}

func writeScenario(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func readReport(path string) (r report.Report) {
	if err := json.Unmarshal(must(os.ReadFile(path)), &r); err != nil {
		panic(err)
	}
	return r
}

// machineWasLate matches the report of a run that is invalid by docs/reference/scenarios.md, for the lab's own lag or for the host's steal.
var machineWasLate = regexp.MustCompile(`scheduling lag|between regions over \S+ late|the host stole \d+% of the cores of`)

// onlyLate reports whether a run is invalid because the machine was late, and for no other reason.
func onlyLate(code int, output string) bool {
	for _, reason := range regexp.MustCompile(`The run is invalid: .*`).FindAllString(output, -1) {
		if !machineWasLate.MatchString(reason) && !strings.Contains(reason, "of the frames that the profile calls for") {
			return false
		}
	}
	return code == 2 && machineWasLate.MatchString(output)
}

// demandPass fails unless a run passed. On a machine that was late, a run says nothing about
// time, so it is held only to what no fault excuses. A breach of that gives exit code 1 however much the lab lagged.
func demandPass(t *testing.T, code int, output string) {
	t.Helper()
	if code == 0 {
		return
	}
	if onlyLate(code, output) {
		skipAsLate(t, output)
	}
	t.Fatalf("exit code %d:\n%s", code, output)
}

// skipAsLate ends a test whose machine was too slow for its time limits. scripts/e2e fails a run in which many tests do that.
func skipAsLate(t *testing.T, why string) {
	t.Helper()
	t.Skipf("this machine is too busy to judge any delay:\n%s", why)
}

// skipIfUnsupported skips a test if the lab has said that this system or machine cannot run its scenario.
func skipIfUnsupported(t *testing.T, output string) {
	t.Helper()
	if regexp.MustCompile("does not grant|need Linux|only Linux can|on a larger machine").MatchString(output) {
		t.Skip(output)
	}
}

// demandNoWrongAnswer returns the report of a run that may miss time limits.
// No node may have crashed, and nothing be broken that no fault excuses.
func demandNoWrongAnswer(t *testing.T, path, output string) report.Report {
	t.Helper()
	if _, err := os.Stat(path); err != nil {
		skipIfUnsupported(t, output)
		t.Fatalf("the lab wrote no report:\n%s", output)
	}
	r := readReport(path)
	timeless := r
	if timeless.Valid = false; timeless.Failed() {
		t.Fatal(output)
	}
	return r
}

// demandValidRun is demandNoWrongAnswer for a test that goes on to judge time, which it can only do in a valid run.
func demandValidRun(t *testing.T, path, output string) report.Report {
	t.Helper()
	r := demandNoWrongAnswer(t, path, output)
	if !r.Valid {
		demandPass(t, 2, output)
	}
	return r
}

// expectOnly takes the breaches of some promises for a known bug, and fails on any other in a valid run.
func expectOnly(t *testing.T, bug *knownbug.Bug, r report.Report, promises ...string) {
	t.Helper()
	for name, promise := range r.Promises {
		for _, breach := range promise.Breaches {
			if slices.Contains(promises, name) {
				bug.Errorf("%d times in %d, it was not so that %s", breach.Count, promise.Checked, breach.Clause)
			} else if r.Valid {
				t.Errorf("%d times, it was not so that %s: %v", breach.Count, breach.Clause, breach.Examples)
			}
		}
	}
}

//e2e:cores 4
func TestSmallSteadyScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "steady") }

//e2e:quick
//e2e:cores 4
func TestSmallFailoverScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "failover") }

//e2e:cores 4
func TestSmallZombiesScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "zombies") }

//e2e:cores 4
func TestSmallDisksScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "disks") }

//e2e:cores 4
func TestSmallLossyScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "lossy") }

//e2e:cores 4
func TestSmallStallsScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "stalls") }

//e2e:cores 4
func TestSmallFarawayScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "faraway") }

//e2e:cores 4
func TestSmallOutageScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "outage") }

//e2e:cores 4
func TestSmallStockScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "stock") }

//e2e:cores 4
func TestSmallCellsScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "cells") }

//e2e:cores 4
func TestSmallBackstageScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "backstage") }

//e2e:cores 4
func TestSmallRegionsScenarioKeepsEveryPromise(t *testing.T) { playSmall(t, "regions") }

// The other tests have a tmpfs each, on which a sync takes no time. These runs take turns on the disk of the checkout.
//
//e2e:cores 4
func TestSmallScenariosKeepEveryPromiseOnARealDisk(t *testing.T) {
	dir := must(filepath.Abs(must(os.MkdirTemp(filepath.Dir(kitelab), "disk"))))
	t.Cleanup(func() { check(os.RemoveAll(dir)) })
	for _, name := range []string{"disks", "failover", "zombies"} {
		t.Run(name, func(t *testing.T) { playSmallIn(t, dir, name) })
	}
}

func playSmall(t *testing.T, name string) { playSmallIn(t, t.TempDir(), name) }

func playSmallIn(t *testing.T, parent, name string) {
	dir, path := "", filepath.Join(t.TempDir(), "report.json")
	run := func() (int, string) {
		dir = must(os.MkdirTemp(parent, "")) // An invalid run leaves its logs.
		return runLab(t, "run", "../scenarios/extra/small-"+name+".yaml", "--dir", dir, "--report", path)
	}
	code, output := run()
	if onlyLate(code, output) { // docs/reference/scenarios.md has an invalid run repeated.
		t.Log(output)
		code, output = run()
	}
	if code == 2 {
		skipIfUnsupported(t, output)
	}
	demandPass(t, code, output)
	for key, promise := range readReport(path).Promises {
		if promise.Checked == 0 && (key != "absent" || name != "lossy") {
			t.Errorf("%s was never put to the test", key)
		}
	}
	if left := must(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("the run left %v behind", left)
	}
}

const tiny = "ramp: 1s\nduration: 6s\ncluster: {control: 1, relay: 2, mixer: 2, store: 3, edge: 1}\n"

//e2e:cores 4
func TestTheLabSaysWhatWentWrong(t *testing.T) {
	const room = "rooms: [{count: 2, speakers: {2: 1}}]\n"
	for _, test := range []struct {
		name, file string
		args       []string
		code       int
		says       string
	}{
		{"a bad flag", tiny + room, []string{"--colour"}, 2, "unknown flag"},
		{"a bad file", tiny + room + "colour: red", nil, 2, `unknown key "colour"`},
		{"too few cores", tiny + room + "cpus: {relay: 1000}", nil, 2, "`cpus`"},
		{"a node that won't start", tiny + room, []string{"--flag", "edge=--colour"}, 2, "edge-0 stopped by itself"},
		{"a cut on loopback", tiny + room + "faults: [{do: cut, node: 'relay:0'}]", []string{"--loopback"}, 2, "namespaces"},
		{"a room refused", tiny + room + "node_rooms: 1", nil, 1, "capacity"},
	} {
		args := append([]string{"run", writeScenario(t, test.file), "--dir", t.TempDir()}, test.args...)
		code, output := runLab(t, args...)
		if machineWasLate.MatchString(output) {
			test.code = 2 // The run is invalid, and still lists what broke. One stall of the lab is enough in so short a run.
		}
		if code != test.code || !strings.Contains(output, test.says) {
			t.Errorf("%s: exit code %d, want %d and %q in:\n%s", test.name, code, test.code, test.says, output)
		}
	}
}

//e2e:cores 4
func TestTheLabLeavesNothingHoweverItEnds(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("looks for processes in /proc")
	}
	file := writeScenario(t, tiny+"rooms: [{count: 1, speakers: {2: 1}}]\nfaults: [{do: pause, node: 'mixer:0'}]")
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		dir := t.TempDir()
		cmd := exec.Command(kitelab, "run", file, "--dir", dir)
		lines := bufio.NewScanner(must(cmd.StderrPipe()))
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		for lines.Scan() && !strings.Contains(lines.Text(), "pause") {
			t.Log(lines.Text())
		}
		if len(mentioning(dir)) < 2 {
			t.Error("found no nodes while they should run")
		}
		_ = cmd.Process.Signal(signal)
		_ = cmd.Wait()
		eventually(t, "the nodes and their disks to go after "+signal.String(), func() bool {
			return len(mentioning(dir)) == 0 && len(must(os.ReadDir(dir))) == 0
		})
	}
}

// mentioning lists the processes that have a word in their command line.
func mentioning(word string) (found []string) {
	for _, path := range must(filepath.Glob("/proc/[0-9]*/cmdline")) {
		if line, _ := os.ReadFile(path); strings.Contains(string(line), word) {
			found = append(found, path)
		}
	}
	return found
}

//e2e:cores 4
func TestShardsDriveARunningCellAndAreJudgedTogether(t *testing.T) {
	c := startOpenCell(t)
	file := writeScenario(t, tiny+"rooms: [{count: 4, speakers: {3: 1}, viewers: {total: 8, arrive_over: 1s}}]")
	records, path := []string{t.TempDir(), t.TempDir()}, filepath.Join(t.TempDir(), "report.json")
	t.Run("shards", func(t *testing.T) {
		for i, share := range []string{"0/2", "1/2"} {
			t.Run(share, func(t *testing.T) {
				t.Parallel()
				code, output := runLab(t, "run", file, "--cluster", filepath.Join(c.dir, "cluster.json"), "--shard", share, "--record", records[i])
				if code != 0 {
					t.Errorf("exit code %d:\n%s", code, output)
				}
			})
		}
	})
	if code, output := runLab(t, "check", records[0]); code != 2 || !strings.Contains(output, "one of 2 shards") {
		t.Errorf("half a run got exit code %d:\n%s", code, output)
	}
	code, output := runLab(t, "check", records[0], records[1], "--report", path)
	demandPass(t, code, output)
	if r := readReport(path); r.RoomsPeak != 4 {
		t.Errorf("the shards had %d rooms in all, want 4", r.RoomsPeak)
	}
}

//e2e:cores 4
func TestShardsShareAnAudienceAndGoToAnotherCellWhenOneIsFull(t *testing.T) {
	// The small cell has space for one room, and its demo takes that.
	small, large := startCell(t, "control=--node-rooms=1"), startOpenCell(t)
	file := writeScenario(t, tiny+"rooms: [{count: 3, speakers: {2: 1}, viewers: {total: 510, zipf: 8, arrive_over: 1s}}]")
	cells := []string{"--cluster", filepath.Join(small.dir, "cluster.json"), "--cluster", filepath.Join(large.dir, "cluster.json")}
	records, path := []string{t.TempDir(), t.TempDir()}, filepath.Join(t.TempDir(), "report.json")
	hub, start := fmt.Sprint("127.0.0.1:", freePorts(t)), time.Now().Add(3*time.Second).Format(time.RFC3339)
	var driving sync.WaitGroup
	for i, share := range []string{"0/2", "1/2"} {
		driving.Go(func() {
			args := []string{"run", file, "--shard", share, "--record", records[i], "--hub", hub, "--start", start}
			if code, output := runLab(t, append(args, cells...)...); code != 0 {
				t.Errorf("exit code %d:\n%s", code, output)
			}
		})
	}
	driving.Wait()
	code, output := runLab(t, "check", records[0], records[1], "--report", path)
	if r := readReport(path); r.Cells != 2 || r.RoomsPeak != 3 || r.RoomsRefused != 0 || r.Viewers < 300 {
		t.Errorf("%d cells had %d rooms and %.0f viewers, and refused %d rooms", r.Cells, r.RoomsPeak, r.Viewers, r.RoomsRefused)
	}
	demandPass(t, code, output)

	at := must(time.Parse(time.RFC3339, start)).Add(3 * time.Second).Format(time.RFC3339)
	fault := fmt.Sprintf(`[{"cell": 0, "at": %q, "do": "kill", "nodes": ["control-0"], "leader": "control-0"}]`, at)
	runLab(t, "check", records[0], records[1], "--report", path, "--faults", writeScenario(t, fault))
	if r := readReport(path); len(r.Faults) != 1 || r.Faults[0].Rooms != 0 || r.Promises["mix_complete"].Checked == 0 {
		t.Errorf("a fault in the cell without rooms excused those of the other: %+v", r.Faults)
	}
}
