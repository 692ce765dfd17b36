package main

import (
	"os"
	"os/exec"
	"slices"

	"github.com/prometheus/procfs"
)

// The tests that run at once, with their files, fit in memoryPerTest for each, beside what the packages' tests take.
// That grows with the cores, since more packages then run at once.
const baseMemory, memoryPerCore, memoryPerTest = 8 << 30, 1 << 28, 3 << 29

// isolation returns the command that runs another with a loopback of its own, or nil if the kernel allows none.
// It also returns how many tests may run at once. Without a loopback each, two tests might want the same ports.
//
// If memory allows, the command also gets a tmpfs of its own, at tmp, for its temporary files. On a shared disk, one test's
// writes stall the others' syncs. No fault needs a disk: the lab emulates slow syncs and the loss of power.
func isolation(tmp string, cores int) (command []string, atOnce int) {
	const (
		loopback = `PATH=$PATH:/usr/sbin; ip link set lo up && exec "$@"`
		tmpfs    = `mount -t tmpfs tmpfs "$0" || exit; export TMPDIR="$0"; `
	)
	ways := [][]string{{"--net", "--mount", "sh", "-c", tmpfs + loopback, tmp}, {"--net", "sh", "-c", loopback, "sh"}}
	reserved := baseMemory + memoryPerCore*uint64(cores)
	if atOnce = int((max(availableMemory(), reserved) - reserved) / memoryPerTest); atOnce < cores {
		ways, atOnce = ways[1:], cores
	}
	unshare := []string{"unshare"}
	if os.Geteuid() != 0 {
		unshare = append(unshare, "--map-root-user")
	}
	for _, way := range ways {
		command = slices.Concat(unshare, way)
		if exec.Command(command[0], append(slices.Clone(command[1:]), "true")...).Run() == nil {
			return command, atOnce
		}
	}
	return nil, 1
}

// availableMemory returns how many bytes the machine can spare, or 0 if it does not say.
func availableMemory() uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return 0
	}
	return *info.MemAvailableBytes
}
