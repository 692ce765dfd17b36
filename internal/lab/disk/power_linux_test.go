package disk

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"kiteline.dev/kiteline/internal/lab/proc"
)

// TestMain lets the test binary play a node, which does what its script says and knows nothing of the lab.
func TestMain(m *testing.M) {
	script := os.Getenv("KITELAB_TEST_SCRIPT")
	if script == "" {
		os.Exit(m.Run())
	}
	for step := range strings.SplitSeq(script, "; ") {
		if err := perform(strings.Fields(step)); err != nil {
			panic(err)
		}
	}
}

func perform(step []string) error {
	switch step[0] {
	case "mkdir":
		return os.Mkdir(step[1], 0o700)
	case "rename":
		return os.Rename(step[1], step[2])
	case "append":
		file, _ := os.OpenFile(step[1], os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		_, err := file.WriteString(step[2])
		return errors.Join(err, file.Close())
	}
	file, _ := os.Open(step[1])
	return errors.Join(file.Sync(), file.Close())
}

func play(t *testing.T, d *Disk, script string) {
	self, err := os.Executable()
	must(t, err)
	cmd := exec.Command(self)
	cmd.Dir, cmd.Stderr = d.Dir(), os.Stderr
	cmd.Env = append(os.Environ(), "KITELAB_TEST_SCRIPT="+script, "GORACE=atexit_sleep_ms=0")
	node, err := proc.Start(cmd, d.Watch)
	must(t, err)
	must(t, node.Wait())
}

func TestPowerLossKeepsOnlyWhatWasSynced(t *testing.T) {
	type files = map[string]string
	for script, want := range map[string]files{
		"append f a":                                            {},
		"append f a; sync f":                                    {},
		"append f a; sync .":                                    {"f": ""},
		"append f a; sync f; sync .":                            {"f": "a"},
		"append f a; sync f; sync .; append f b":                {"f": "a"},
		"append t a; sync t; rename t f":                        {},
		"append t a; sync t; rename t f; sync .":                {"f": "a"},
		"mkdir d; append d/f a; sync d/f; sync d":               {},
		"mkdir d; sync .; append d/f a; sync d/f; sync d":       {"d/f": "a"},
		"append f a; sync f; sync .; append g b; sync g":        {"f": "a"},
		"append f a; sync f; append old er; rename f g; sync .": {"g": "a"},
	} {
		d := newDisk(t, files{"old": "old"})
		play(t, d, script)
		must(t, d.LosePower())
		want["old"] = "old"
		if diff := cmp.Diff(want, contents(t, d)); diff != "" {
			t.Errorf("%s:\n%s", script, diff)
		}
	}
}

func TestASlowDiskDelaysEverySync(t *testing.T) {
	const delay = 150 * time.Millisecond
	d := newDisk(t, nil)
	d.Slow(delay)
	start := time.Now()
	play(t, d, "append f a; sync f; sync .")
	if took := time.Since(start); took < 2*delay {
		t.Errorf("two syncs took %v, want at least %v", took, 2*delay)
	}
}
