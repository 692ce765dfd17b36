package machine

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// readText returns a kernel file's content, or "" if there is no such file.
func readText(path ...string) string {
	data, _ := os.ReadFile(filepath.Join(path...))
	return strings.TrimSpace(string(data))
}

// id returns the name of the running kernel, which all of its containers share.
func id() string { return readText("/proc/sys/kernel/random/boot_id") }

func affinity() CPUSet {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return ""
	}
	var cpus []int
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return NewCPUSet(cpus...)
}

func quota() (cores float64, cgroup uint64) {
	return quotaIn("/sys/fs/cgroup", readText("/proc/self/cgroup"))
}

// quotaIn returns the tightest CPU quota of a process's cgroups and their ancestors, and the inode of the
// cgroup that has it. The inode is the same in every cgroup namespace, and the path is not.
// membership is the process's /proc/PID/cgroup.
func quotaIn(mount, membership string) (cores float64, cgroup uint64) {
	for _, dir := range cgroupsIn(mount, membership) {
		var stat unix.Stat_t
		if own := quotaOf(dir); own > 0 && (cores == 0 || own <= cores) && unix.Stat(dir, &stat) == nil {
			cores, cgroup = own, stat.Ino
		}
	}
	return cores, cgroup
}

// cgroupsIn returns the folders of a process's cgroups, each followed by its ancestors.
func cgroupsIn(mount, membership string) (dirs []string) {
	for line := range strings.Lines(membership) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3) // The hierarchy, its controllers (none in v2), and the path.
		if len(fields) < 3 {
			continue
		}
		root := filepath.Join(mount, fields[1])
		for dir := filepath.Join(root, fields[2]); strings.HasPrefix(dir, root); dir = filepath.Dir(dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// Memory returns how many bytes the machine has, or the tightest limit of the process's cgroups if that is less.
func Memory() (bytes int64) {
	var kB int64
	if _, err := fmt.Sscanf(readText("/proc/meminfo"), "MemTotal: %d", &kB); err != nil {
		kB = usualMemory >> 10
	}
	bytes = kB << 10
	for _, dir := range cgroupsIn("/sys/fs/cgroup", readText("/proc/self/cgroup")) {
		var limit int64
		if _, err := fmt.Sscan(readText(dir, "memory.max")+readText(dir, "memory.limit_in_bytes"), &limit); err == nil {
			bytes = min(bytes, limit)
		}
	}
	return bytes
}

// quotaOf returns the CPU quota of one cgroup, v2 or v1, in cores. It is not positive if there is none.
func quotaOf(dir string) float64 {
	var quota, period float64
	text := readText(dir, "cpu.max") + readText(dir, "cpu.cfs_quota_us") + " " + readText(dir, "cpu.cfs_period_us")
	if _, err := fmt.Sscan(text, &quota, &period); err != nil {
		return 0
	}
	return quota / period
}

func linkSpeed(nic *net.Interface) float64 { return linkSpeedIn("/sys/class/net", nic) }

// linkSpeedIn returns the speed in Mbit/s of a physical or bonded interface, or 0.
// The speed that a veth, a bridge or a tunnel reports is made up.
func linkSpeedIn(sysfs string, nic *net.Interface) (mbps float64) {
	dir := filepath.Join(sysfs, nic.Name)
	_, noDevice := os.Stat(filepath.Join(dir, "device"))
	_, noBond := os.Stat(filepath.Join(dir, "bonding"))
	// If sysfs was mounted in another network namespace, the same name is another interface there.
	if noDevice != nil && noBond != nil || readText(dir, "address") != nic.HardwareAddr.String() {
		return 0
	}
	_, _ = fmt.Sscan(readText(dir, "speed"), &mbps) // A driver that does not know its speed gives -1 or an error.
	return max(0, mbps)
}
