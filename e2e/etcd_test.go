package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/room"
)

// startEtcd runs Debian's etcd for as long as the test, and returns its folder and
// the flags that lead to it.
func startEtcd(t *testing.T) (dir string, flags []string) {
	dir = t.TempDir()
	script := exec.Command("../scripts/etcd", dir, strconv.Itoa(16_400+10*rand.N(50)))
	script.Stdout, script.Stderr = t.Output(), t.Output()
	if err := script.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = script.Process.Signal(syscall.SIGTERM)
		_ = script.Wait()
	})
	eventually(t, "etcd to come up", func() bool {
		text, err := os.ReadFile(filepath.Join(dir, "flags"))
		flags = strings.Fields(string(text))
		return err == nil
	})
	return dir, flags
}

func TestACellRunsOnAnEtcdOfTheOperatorsOwn(t *testing.T) {
	t.Parallel()
	dir, flags := startEtcd(t)
	c := startCell(t, flags...)
	if _, err := os.Stat(filepath.Join(c.dir, "control-0", "ledger")); err == nil {
		t.Error("a control node has embedded an etcd all the same")
	}

	// One of the three is the leader. A frozen process sends no reset.
	for member := range 3 {
		text := must(os.ReadFile(filepath.Join(dir, fmt.Sprint(member, ".pid"))))
		process := must(os.FindProcess(must(strconv.Atoi(strings.TrimSpace(string(text))))))
		_ = process.Signal(syscall.SIGSTOP)
		c.letRun(c.demo, 2)
		created := must(c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic}))
		must(c.operator.Change(t.Context(), created.ID, room.Join, room.Host))
		_ = process.Signal(syscall.SIGCONT)
	}
	c.kill(must(c.operator.Room(t.Context(), c.demo)).Mixer)
	c.letRun(c.demo, 3)
	c.end(c.demo)
	ffmpeg(t, c.file(c.demo, "replay.m3u8"), "-f", "null")
	recorded := recordings{c.demo: c.announced(c.demo)}
	c.stop()

	// The operator's etcd has lost the cell's keys.
	for _, dir := range must(filepath.Glob(filepath.Join(c.dir, "control-?"))) {
		check(os.RemoveAll(dir))
	}
	c.flags = append(slices.Clip(flags), "--etcd-prefix=/emptied/")
	must(runRecover(t, append([]string{"--dir", c.dir, "--port", strconv.Itoa(c.port)}, c.flags...)...))
	c.start()
	c.checkWhole(recorded)
	c.stop()

	other := startCell(t, append(flags, "--etcd-prefix=/another/")...)
	if rooms := must(other.operator.Rooms(t.Context())); len(rooms) != 1 {
		t.Errorf("a cell with another prefix has %d rooms, and not only its demo", len(rooms))
	}
}
