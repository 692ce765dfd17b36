package main

import (
	"bytes"
	crand "crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// snapshot copies the nodes' disks for a later rewind, as a power cut would leave them.
func (c *cell) snapshot(nodes ...*node) {
	for _, n := range nodes {
		c.must(os.RemoveAll(c.disk(n) + ".old"))
		c.must(errors.Join(n.process.Signal(syscall.SIGSTOP), copyDisk(c.disk(n), c.disk(n)+".old"), n.process.Signal(syscall.SIGCONT)))
	}
}

// spoil empties a stopped node's disk for a "wipe", and puts its snapshot in its place for a "rewind".
func (c *cell) spoil(do string, n *node) error {
	switch do {
	case "wipe":
		return os.RemoveAll(c.disk(n))
	case "rewind":
		return errors.Join(os.RemoveAll(c.disk(n)), copyDisk(c.disk(n)+".old", c.disk(n)))
	}
	return nil
}

func copyDisk(from, to string) error {
	return execute("cp", "-a", "--sparse=always", from, to)
}

// swap exchanges a disk and its snapshot.
func swap(disk string) error {
	return errors.Join(os.Rename(disk, disk+".new"), os.Rename(disk+".old", disk), os.Rename(disk+".new", disk+".old"))
}

// rot flips a byte in every 4 KiB of the first MiB of one file in every few.
func rot(dir string, every int) error {
	for i, path := range files(dir) {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		for at, b := int64(i%4096), []byte{0}; i%every == 0 && at < 1<<20; at += 4096 {
			if _, end := f.ReadAt(b, at); end != nil {
				break
			}
			_, err = f.WriteAt([]byte{^b[0]}, at)
		}
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	return nil
}

// files lists a running node's files, which may come and go meanwhile.
func files(dir string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// mountFor gives a node a file system in the audit's own mount namespace: a small one that can be filled,
// or ext4 in a file, which can lose power.
func (c *cell) mountFor(n *node) error {
	n.mount = filepath.Join(c.dir, n.name+".fs")
	if err := os.Mkdir(n.mount, 0o700); err != nil {
		return err
	}
	if c.mounts == "tmpfs" {
		return execute("mount", "-t", "tmpfs", "-o", "size=700m,nr_inodes=20000", "tmpfs", n.mount)
	}
	return errors.Join(execute("mkfs.ext4", "-q", n.image(), "2G"), mountImage(n))
}

func (n *node) image() string { return n.mount + ".img" }

func mountImage(n *node) error { return execute("mount", "-o", "loop", n.image(), n.mount) }

// cutPower kills a node, and drops all that its file system has not written to the disk. It shuts ext4 down without
// flushing its journal, as the kernel's own crash tests do. A file that was never synced shows that this works.
func cutPower(n *node) error {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, and its flag
	canary := filepath.Join(n.mount, crand.Text())
	f, err := os.Create(canary)
	if err != nil {
		return err
	}
	_, err = f.WriteString("never synced")
	err = errors.Join(err, unix.IoctlSetPointerInt(int(f.Fd()), shutdown, noLogFlush))
	_ = f.Close() // Its file system is gone.
	n.kill()
	if !eventually(func() bool { return syscall.Unmount(n.mount, 0) == nil }) {
		return fmt.Errorf("the disk of %s is still in use", n.name)
	}
	err = errors.Join(err, mountImage(n))
	if content, _ := os.ReadFile(canary); len(content) > 0 && content[0] != 0 {
		return fmt.Errorf("an unsynced file of %s has outlasted a loss of power", n.name)
	}
	return err
}

func execute(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}

func (c *cell) unmount() {
	for _, n := range c.nodes {
		if n.mount != "" {
			_ = syscall.Unmount(n.mount, syscall.MNT_DETACH) // The namespace ends with the audit anyway.
			_ = os.Remove(n.image())                         // A tmpfs has none.
		}
	}
}

// fill has another program take every free byte of a node's file system.
func fill(n *node) error {
	f, err := os.Create(filepath.Join(n.mount, "clutter"))
	if err != nil {
		return err
	}
	for size, step := int64(0), int64(64<<20); step >= 4096; {
		if syscall.Fallocate(int(f.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
	return f.Close()
}

// choke has it take every free inode.
func choke(n *node) error {
	dir := filepath.Join(n.mount, "clutter")
	err := os.Mkdir(dir, 0o700)
	for i := 0; err == nil; i++ {
		err = os.Mkdir(filepath.Join(dir, fmt.Sprint(i)), 0o700)
	}
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

func declutter(n *node) error { return os.RemoveAll(filepath.Join(n.mount, "clutter")) }

// ladderFormat is the first format whose real rooms have renditions and thumbnails.
const ladderFormat = 7

// format returns the format with which a node has marked its disk, or 0.
func (c *cell) format(n *node) int {
	superblock, _ := os.ReadFile(filepath.Join(c.disk(n), "stamp"))
	var firstSlot struct{ Format int }
	_ = json.NewDecoder(bytes.NewReader(superblock)).Decode(&firstSlot) // The oldest disks have no mark.
	return firstSlot.Format
}
