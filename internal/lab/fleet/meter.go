package fleet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A Second is what a whole machine did in one second.
type Second struct {
	Steal, Busy           float32 // shares of all its cores
	PacketsIn, PacketsOut float32 // on the interface that has its address
	BytesIn, BytesOut     float32
}

// A Cost is what one node used while the run was judged.
type Cost struct {
	Node *Node
	record.Usage
	// Apply is the share of the time that a control node's etcd spent applying entries, for each applyEvery that it ran.
	Apply []float64 `json:",omitempty"`
}

const applyEvery = 10 * time.Second

// A reading is the kernel's counters at one time.
type reading struct {
	at      record.Time
	cpu     procfs.CPUStat
	cores   int
	network procfs.NetDevLine
}

// meter records the machine's every second from the start of the ramp, and what each node costs in the judged time.
func (p *part) meter(ctx context.Context) {
	var metering sync.WaitGroup
	defer metering.Wait()
	for _, n := range p.nodes {
		metering.Go(func() {
			cost := p.cost(ctx, n)
			p.note(func(r *Record) { r.Costs = append(r.Costs, cost) })
		})
	}
	device, from := deviceWith(p.machine.Addr), -p.plan.Scenario.Ramp.Truncate(time.Second)
	p.clock.Reach(ctx, from)
	var seconds []Second
	before := p.read(device)
	for at := from + time.Second; at <= p.clock.Duration && p.clock.Reach(ctx, at); at += time.Second {
		now := p.read(device)
		seconds, before = append(seconds, now.since(before)), now
	}
	p.note(func(r *Record) { r.From, r.Seconds = from, seconds })
}

// deviceWith returns the name of the network interface that has an address, if any does.
func deviceWith(addr netip.Addr) string {
	devices, _ := net.Interfaces()
	for _, device := range devices {
		if addrs, _ := device.Addrs(); hasAddr(addrs, addr) {
			return device.Name
		}
	}
	return ""
}

// read returns zeros for what the system does not tell.
func (p *part) read(device string) reading {
	r := reading{at: p.clock.Now()}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat()
		devices, _ := fs.NetDev()
		r.cpu, r.cores, r.network = stat.CPUTotal, len(stat.CPU), devices[device]
	}
	return r
}

func (r reading) since(before reading) Second {
	elapsed := max(time.Second, r.at-before.at).Seconds() // A reading that is late covers more than a second.
	rate := func(now, then uint64) float32 { return float32(float64(now-then) / elapsed) }
	share := func(seconds float64) float32 { return float32(seconds / elapsed / float64(max(1, r.cores))) }
	busy := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }
	now, then := r.network, before.network
	return Second{
		Steal: share(r.cpu.Steal - before.cpu.Steal), Busy: share(busy(r.cpu) - busy(before.cpu)),
		PacketsIn: rate(now.RxPackets, then.RxPackets), PacketsOut: rate(now.TxPackets, then.TxPackets),
		BytesIn: rate(now.RxBytes, then.RxBytes), BytesOut: rate(now.TxBytes, then.TxBytes),
	}
}

func (p *part) cost(ctx context.Context, n *process) Cost {
	cost := Cost{Node: n.Node}
	var metering sync.WaitGroup
	if n.Role == scenario.Control {
		metering.Go(func() { cost.Apply = p.applyShares(ctx, n.Node) })
	}
	p.clock.Reach(ctx, 0)
	first := n.usage()
	before := first
	for at := time.Second; at <= p.clock.Duration && p.clock.Reach(ctx, at); at += time.Second {
		now := n.usage()
		cost.PerSecond, before = append(cost.PerSecond, (now.CPU-before.CPU).Seconds()), now
		cost.Cores, cost.RSSMB = float64(now.CPU-first.CPU)/float64(at), max(cost.RSSMB, float64(now.RSS)/(1<<20))
	}
	metering.Wait()
	return cost
}

// applyShares reads etcd's own count of the time that it takes to apply entries, which it does one at a time.
func (p *part) applyShares(ctx context.Context, n *Node) (shares []float64) {
	var before float64 // zero while the node is down
	var readAt record.Time
	for at := record.Time(0); at <= p.clock.Duration && p.clock.Reach(ctx, at); at += applyEvery {
		spent, _ := n.metric(ctx, "etcd_server_apply_duration_seconds_sum")
		now := p.clock.Now()
		if before > 0 && spent >= before {
			shares = append(shares, (spent-before)/(now-readAt).Seconds())
		}
		before, readAt = spent, now
	}
	return shares
}
