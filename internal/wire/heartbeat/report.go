package heartbeat

import (
	"time"

	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/space"
)

// A Report is what a heartbeat says about its sender. Each role fills in what applies to it.
type Report struct {
	// LedgerLost is for how long the node has had no leader of the ledger in reach.
	LedgerLost time.Duration `json:"ledger_lost,omitempty"`
	// Unready says that the node fails its /readyz. A node of format 9 does not say.
	Unready bool `json:"unready,omitempty"`
	// Rev is the revision of the last change that the ledger has brought the node. A relay has applied all up to it.
	Rev int64 `json:"rev,omitempty"`
	// View is a control node's. It is nil while that node cannot vouch for what it hears.
	View *View `json:"view,omitempty"`
	// Busy is how many cores the node has kept busy lately.
	Busy float64 `json:"busy,omitempty"`
	// Egress is how many bytes a second an edge has lately sent to viewers and to restreams.
	Egress int64 `json:"egress,omitempty"`
	// Encoders is how many RTMP encoders are connected to an edge.
	Encoders int `json:"encoders,omitempty"`
	// EncoderProblems says that an edge has some in its presence report.
	EncoderProblems bool `json:"encoder_problems,omitempty"`
	// WakeDelay is how late a relay's or a mixer's timers have lately fired. On a node with little
	// to do that is about 1 ms, unless other processes are taking its cores.
	WakeDelay time.Duration `json:"wake_delay,omitempty"`
	// Lateness is how long work has lately waited inside the node. On a relay that is datagrams in the socket of
	// its slowest loop, 5 to 20 ms when all is well, plus the time for which its rooms have been sent no
	// video, up to 1 s. On a mixer it is parts that are ready to be cut, or how far most rooms have fallen behind for want of CPU, and on a
	// control node heartbeats. It grows with every moment in a node whose loop is stuck.
	Lateness time.Duration `json:"lateness,omitempty"`
	// LatePercent is the share of the last second's packets that a relay's slowest loop held for longer than [LatePacket].
	// It is nil on a relay of format 9.
	LatePercent *int `json:"late_percent,omitempty"`
	// Relayed is a relay's room clock, and Composed how many parts a mixer has composed. See [room.Position].
	Relayed  clock.Time `json:"relayed,omitempty"`
	Composed uint64     `json:"composed,omitempty"`
	// SoleRelayOf holds the rooms in which a speaker may have no other relay than this one: an encoder, or anyone
	// who uses it as the room's standby.
	SoleRelayOf RoomSet `json:"shelters,omitempty"`
	// Stranded has up to [MaxStranded] rooms in which a relay has lost its assignment, and whose encoder still sends to it.
	Stranded []room.ID `json:"stranded,omitempty"`
	// Listeners is how many speakers of synthetic rooms a relay sends to, each weighted by the size of their room. StockListeners is
	// the part of that in rooms with a stock client, which are costlier to forward. Only the ratio counts.
	Listeners      int `json:"listeners,omitempty"`
	StockListeners int `json:"stock_listeners,omitempty"`
	// Excess is what the rooms of a relay or a mixer have lately cost beyond their prices.
	Excess tariff.Cost `json:"excess,omitzero"`
	// Speed is how many rooms a core of a relay or a mixer has shown that it carries. It is zero if the operator has set that.
	Speed tariff.Speed `json:"speed,omitzero"`
	// Throughput is how many bytes a second a store judges that it can sync.
	Throughput float64 `json:"throughput,omitempty"`
	// DiskFree is the bytes that a store has left for packs, or a member of the ledger for its
	// growth, and DiskSize the size of their file system. The next two say the same of inodes.
	DiskFree   int64 `json:"disk_free,omitempty"`
	DiskSize   int64 `json:"disk_size,omitempty"`
	InodesFree int64 `json:"inodes_free,omitempty"`
	Inodes     int64 `json:"inodes,omitempty"`
	// DiskFull says that a store refuses media, or that a member cannot start etcd, for lack of space.
	// A relay says so also if its disk has failed or hangs.
	DiskFull bool `json:"disk_full,omitempty"`
	// DiskFails says that a store's disk has failed or hangs. Unlike a full one, it is no sign that the others will follow.
	DiskFails bool `json:"disk_fails,omitempty"`
	// Covers names the stores that have been down for a while, once this store holds
	// every pack that is its to keep without them.
	Covers []string `json:"covers,omitempty"`
	// Unreachable names the stores that do not answer a mixer, and the relays whose trunks are silent or delayed.
	// A relay names those of other regions that are silent.
	Unreachable []string `json:"unreachable,omitempty"`
	// Delayed names the relays whose trunks bring a mixer packets, but old ones. Unlike Unreachable, it counts the delay of a replay.
	Delayed []string `json:"delayed,omitempty"`
	// Awaited names the relays that a mixer cannot hear, and for which one of its feeds holds,
	// as the room's other relay does not cover for them.
	Awaited []string `json:"awaited,omitempty"`
	// SaveLatency is how long a mixer's last pack took to become durable, or how long its oldest has
	// been waiting for that if this is more. It is zero on a mixer that has nothing to save.
	SaveLatency time.Duration `json:"save_latency,omitempty"`
	// Backlog says that a mixer holds parts that have awaited their commit for seconds.
	// Another mixer would have to compose them again.
	Backlog bool `json:"backlog,omitempty"`
	// Real says that a mixer has the real engine.
	Real bool `json:"real,omitempty"`
}

// LatePacket is how long a relay may hold a packet. That is what a lossy link leaves of a speaker's 400 ms.
const LatePacket = 100 * time.Millisecond

// SetDisk fills in the fields that describe the node's disk.
func (r *Report) SetDisk(free, size space.Amount, full bool) {
	r.DiskFree, r.DiskSize, r.InodesFree, r.Inodes, r.DiskFull = free.Bytes, size.Bytes, free.Inodes, size.Inodes, full
}

// A View is what one control node tells the others, so that none has to trust its own ears alone.
type View struct {
	// Overdue names the nodes whose heartbeats are missing here, arrive with a delay, or are often lost.
	Overdue []string `json:"overdue,omitempty"`
	// Rev is the revision of the last change to the ledger's state that has arrived here.
	Rev int64 `json:"rev"`
}

// MaxStranded rooms fit in a heartbeat beside a full [RoomSet].
const MaxStranded = 4
