// Package machine finds out what a node has to work with: its CPUs, its CPU quota, its network
// link, and how fast it runs its own work. Admission adds these up, and counts once what
// several nodes share.
package machine

import (
	"math/big"
	"net"
	"net/netip"
	"runtime"
	"slices"
)

// usualMemory, in bytes, stands in for that of a machine which does not tell.
const usualMemory = 8 << 30

// Resources is what one process may use. It does not change while the process runs.
// The zero value stands for one core of typical speed, on a machine of its own.
type Resources struct {
	// Machine is the same for all processes under one kernel. CPUs, Cgroup and Interface are names on that machine.
	Machine string `json:"machine,omitempty"`
	// CPUs is the process's CPU affinity.
	CPUs CPUSet `json:"cpus,omitempty"`
	// Cores is the most cores that the process can keep busy if no other process uses them.
	Cores float64 `json:"cores,omitempty"`
	// Quota is the tightest CPU quota that applies to the process, in cores, and Cgroup is the cgroup that has it.
	Quota  float64 `json:"quota,omitempty"`
	Cgroup uint64  `json:"cgroup,omitempty"`
	// LinkMbps is the link's capacity in each direction, or 0 if that is unknown. Interface is empty for a virtual one.
	LinkMbps  float64 `json:"link_mbps,omitempty"`
	Interface string  `json:"interface,omitempty"`
	// RoomsPerCore is how many standard rooms of six keep one core of this relay or mixer completely busy.
	RoomsPerCore float64 `json:"rooms_per_core,omitempty"`
	// Connections is how many clients a control node can hold, which follows from its limit on open files.
	Connections int `json:"connections,omitempty"`
}

// Detect returns the resources of this process, whose traffic uses the interface that has the address of host.
func Detect(host string) Resources {
	// GOMAXPROCS follows a cgroup's quota, rounded up, but may also be set above the cores that there are.
	r := Resources{Machine: id(), CPUs: affinity(), Cores: float64(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))}
	if r.Quota, r.Cgroup = quota(); r.Quota > 0 {
		r.Cores = min(r.Cores, r.Quota)
	}
	if nic := interfaceOf(host); nic != nil {
		if r.LinkMbps = linkSpeed(nic); r.LinkMbps > 0 {
			r.Interface = nic.Name
		}
	}
	return r
}

// interfaceOf returns the interface that has one of host's addresses, or nil.
func interfaceOf(host string) *net.Interface {
	ips, _ := net.LookupIP(host) // Without an answer the link is unknown, which is allowed.
	nics, _ := net.Interfaces()
	for _, nic := range nics {
		addrs, _ := nic.Addrs()
		for _, addr := range addrs {
			if prefix, err := netip.ParsePrefix(addr.String()); err == nil && slices.ContainsFunc(ips, net.IP(prefix.Addr().AsSlice()).Equal) {
				return &nic
			}
		}
	}
	return nil
}

// A CPUSet is a set of CPUs, as a bit mask in hexadecimal, the way taskset prints it.
type CPUSet string

// NewCPUSet returns the set of the given CPUs.
func NewCPUSet(cpus ...int) CPUSet {
	mask := new(big.Int)
	for _, cpu := range cpus {
		mask.SetBit(mask, cpu, 1)
	}
	return CPUSet(mask.Text(16))
}

func (s CPUSet) mask() *big.Int {
	if mask, ok := new(big.Int).SetString(string(s), 16); ok {
		return mask
	}
	return new(big.Int)
}

// Count returns the number of CPUs in the set.
func (s CPUSet) Count() (n int) {
	mask := s.mask()
	for cpu := range mask.BitLen() {
		n += int(mask.Bit(cpu))
	}
	return n
}

// Union returns the CPUs that are in either set.
func (s CPUSet) Union(other CPUSet) CPUSet {
	return CPUSet(new(big.Int).Or(s.mask(), other.mask()).Text(16))
}

// Overlaps reports whether the two sets have a CPU in common.
func (s CPUSet) Overlaps(other CPUSet) bool {
	return new(big.Int).And(s.mask(), other.mask()).Sign() != 0
}

// Contains reports whether every CPU of other is in s.
func (s CPUSet) Contains(other CPUSet) bool { return s.Union(other) == s }
