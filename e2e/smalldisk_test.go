package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"kiteline.dev/kiteline/internal/sys/space"
)

// A smallDisk is the root of a tmpfs with few bytes and inodes.
//
// It is mounted in a user and mount namespace of its own, so it needs no privileges and
// vanishes with the test. Other processes reach it through /proc/PID/root of the namespace's holder.
type smallDisk string

func newSmallDisk(t *testing.T, size space.Amount) smallDisk {
	t.Helper()
	mount := fmt.Sprintf(`mount -t tmpfs -o size=%d,nr_inodes=%d tmpfs "$0"`, size.Bytes, size.Inodes)
	return smallDisk(holdMount(t, "user namespaces", mount, "", "--user", "--map-root-user"))
}

// holdMount has a shell mount something at "$0" in a namespace of its own, and returns the way there. It runs last when the test is over.
func holdMount(t *testing.T, needs, mount, last string, namespaces ...string) string {
	t.Helper()
	dir := t.TempDir()
	holder := exec.Command("unshare", append(namespaces, "--mount", "sh", "-c", mount+" && echo mounted && cat; "+last, dir)...)
	stdin, stdout := must(holder.StdinPipe()), must(holder.StdoutPipe())
	holder.Stderr = holder.Stdout
	err := holder.Start()
	said := ""
	if err == nil {
		t.Cleanup(func() { stdin.Close(); _ = holder.Wait() })
		said, err = bufio.NewReader(stdout).ReadString('\n')
	}
	if said != "mounted\n" {
		t.Skipf("this test mounts a disk, for which it needs Linux, unshare and %s: %s %v", needs, said, err)
	}
	return fmt.Sprintf("/proc/%d/root%s", holder.Process.Pid, dir)
}

// onSmallDisks gives each of the nodes a disk of its own.
func onSmallDisks(t *testing.T, size space.Amount, nodes []*manualNode) (disks []smallDisk) {
	t.Helper()
	for _, n := range nodes {
		d := newSmallDisk(t, size)
		disks, n.dir = append(disks, d), filepath.Join(string(d), n.name)
		check(os.Mkdir(d.clutter(), 0o700))
		check(os.WriteFile(filepath.Join(d.clutter(), "bytes"), nil, 0o600))
	}
	return disks
}

// clutter is the folder in which some other program fills the disk.
func (d smallDisk) clutter() string { return filepath.Join(string(d), "clutter") }

func (d smallDisk) free() space.Amount {
	free, _, err := space.Of(string(d))
	check(err)
	return free
}

// fillBytes takes all of the free bytes but leave.
func (d smallDisk) fillBytes(leave int64) {
	f := must(os.OpenFile(filepath.Join(d.clutter(), "bytes"), os.O_WRONLY|os.O_APPEND, 0))
	defer f.Close()
	for zeros := make([]byte, 1<<20); d.free().Bytes > leave; {
		if _, err := f.Write(zeros); !space.IsFull(err) {
			check(err)
		}
	}
}

// fillInodes takes all of the free inodes but leave.
func (d smallDisk) fillInodes(leave int64) {
	for d.free().Inodes > leave {
		if _, err := os.MkdirTemp(d.clutter(), ""); !space.IsFull(err) {
			check(err)
		}
	}
}

// clear gives back all that was filled.
func (d smallDisk) clear() {
	for _, e := range must(os.ReadDir(d.clutter())) {
		if path := filepath.Join(d.clutter(), e.Name()); e.IsDir() {
			check(os.Remove(path))
		} else {
			check(os.Truncate(path, 0))
		}
	}
}

// usage returns the blocks and inodes that a folder really occupies.
func usage(dir string) (used space.Amount) {
	check(filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			used = used.Plus(space.Amount{Bytes: 512 * info.Sys().(*syscall.Stat_t).Blocks, Inodes: 1})
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return used
}
