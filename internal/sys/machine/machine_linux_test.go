package machine

import (
	"net"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// tree writes files under a new folder, and returns that folder.
func tree(t *testing.T, files map[string]string) string {
	root := t.TempDir()
	for name, text := range files {
		path := filepath.Join(root, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func TestTheTightestQuotaCounts(t *testing.T) {
	mount := tree(t, map[string]string{
		"cell/cpu.max": "150000 100000", "cell/relay/cpu.max": "max 100000",
		"cell/mixer/cpu.max": "400000 100000", "cell/edge/cpu.max": "50000 100000",
		"cpu,cpuacct/cpu.cfs_quota_us": "-1", "cpu,cpuacct/cpu.cfs_period_us": "100000",
		"cpu,cpuacct/old/cpu.cfs_quota_us": "250000", "cpu,cpuacct/old/cpu.cfs_period_us": "100000",
	})
	_, cell := quotaIn(mount, "0::/cell")
	for membership, want := range map[string]float64{
		"0::/cell/relay": 1.5, "0::/cell/mixer": 1.5, "0::/cell/edge": 0.5, "0::/": 0, "4:memory:/old\n1:cpu,cpuacct:/old\n0::/": 2.5,
	} {
		if cores, cgroup := quotaIn(mount, membership); cores != want || (cgroup == cell) != (want == 1.5) {
			t.Errorf("%q has %v cores in cgroup %d, want %v; the cell's cgroup is %d", membership, cores, cgroup, want, cell)
		}
	}
}

func TestOnlyAPhysicalInterfaceHasASpeed(t *testing.T) {
	mac := net.HardwareAddr{2, 0, 0, 0, 0, 1}
	sysfs := tree(t, map[string]string{
		"nic/device": "", "nic/address": mac.String(), "nic/speed": "25000",
		"virtio/device": "", "virtio/address": mac.String(), "virtio/speed": "-1",
		"veth/address": mac.String(), "veth/speed": "10000",
		"hosts/device": "", "hosts/address": "02:00:00:00:00:02", "hosts/speed": "1000",
	})
	for name, want := range map[string]float64{"nic": 25000, "virtio": 0, "veth": 0, "hosts": 0} {
		if got := linkSpeedIn(sysfs, &net.Interface{Name: name, HardwareAddr: mac}); got != want {
			t.Errorf("%s has %v Mbit/s, want %v", name, got, want)
		}
	}
}

func TestAProcessOnLoopback(t *testing.T) {
	if r := Detect("127.0.0.1"); r.Machine == "" || r.CPUs.Count() != runtime.NumCPU() || r.Cores <= 0 || r.LinkMbps != 0 {
		t.Errorf("it has %+v", r)
	}
}
