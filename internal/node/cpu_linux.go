package node

import (
	"fmt"
	"hash/crc32"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// coreSet names this machine and the cores of it that the process may run on.
// It is empty for a process that is held to a quota of its own among them.
func coreSet() string {
	var cores unix.CPUSet
	machine, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil || runtime.GOMAXPROCS(0) < cores.Count() {
		return ""
	}
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(machine, cores)))
}
