// Package relay is the SFU. It forwards each speaker of a room to the others, and to the mixer, without decoding.
//
// It guarantees that:
//   - only seated, unmuted speakers are forwarded, and to a mixer only those who are on air;
//   - the RTP stream of each of a listener's slots has no gap in its numbers, and names the speaker whom it carries;
//   - every packet bears its capture time on the room clock;
//   - no packet is let go before it is saved (see package packetlog).
//
// It waits for no other node. If the ledger is gone, it carries on with the last seats that it saw there or that control sent it.
//
// There is one loop for each CPU core. A loop owns a UDP port and some rooms. It drives a state machine, the type core,
// which holds all the logic and is handed the time. A packet goes
//
//	core → conn → capture  → seat → stream ─┬→ slot → outbox → a listener
//	                                        └→ subscriber → a mixer or the other relay
//
// and is stored once, in its stream's history.
package relay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/heartbeat"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/presence"
	"kiteline.dev/kiteline/internal/relay/packetlog"
	"kiteline.dev/kiteline/internal/retry"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/tariff"
	"kiteline.dev/kiteline/internal/trunk"
)

// Config is a relay's own settings.
type Config struct {
	Loops int `placeholder:"N" help:"How many forwarding loops to run, each on a UDP port of its own. By default, one for each core."`
	Nice  int `default:"-10" placeholder:"N" help:"The scheduling priority to take, where the system permits it, so that forwarding goes before other work on shared cores. 0 keeps the priority that the relay was started with."`

	PublicAddr []string `placeholder:"HOST" help:"The addresses or names at which speakers reach this relay, as behind NAT. IPv4 and IPv6 together need --listen ::. By default, --advertise."`

	// SyncMbps spares the disk about 0.2 MB/s for each room of six. It is off because a power cut can then lose 1.6 s of video.
	// Set it where the disk wears out, or is shared with a store or the ledger. See journal/packet-log.md.
	SyncMbps int `placeholder:"N" help:"Sync incoming video five times a second only while there is at most this much of it. More is synced only if it is not saved within 1.6 s. By default, as much as the disk keeps up with. Audio always is."`
}

// A relay is the node: it follows the ledger, and shares out rooms among the loops.
type relay struct {
	steps    prometheus.Histogram
	ctx      context.Context
	node     *node.Node
	identity *rtc.Identity
	counters *counters
	loops    []*loop
	peers    peers
	store    *packetlog.Store
	link     tariff.Pool
	gauge    *tariff.Gauge
	links    *linkMetrics
	public   atomic.Pointer[[]netip.Addr] // see followPublicHosts
	stranded atomic.Pointer[[]room.ID]    // see heartbeat.Report

	mu    sync.Mutex
	rooms map[room.ID]*heldRoom
	// offers limits each speaker who has made an offer lately.
	offers map[seated]tokenBucket
}

// seated names one speaker of one room.
type seated struct {
	room    room.ID
	speaker room.Speaker
}

// A heldRoom is a room that one of our loops has.
type heldRoom struct {
	loop    *loop
	expires clock.Time // never, while the room is ours and has not ended
	primary string
	weight  int
	told    toldSeats
	// logOnly says that the room has ended or is no longer ours. We keep only its log, until the feed has passed expires.
	logOnly bool
}

// weigh books the room's work on its loop, in place of what was booked before.
func (p *heldRoom) weigh(primary string, weight int) {
	if p.loop.booked[p.primary] -= p.weight; p.loop.booked[p.primary] == 0 {
		delete(p.loop.booked, p.primary)
	}
	p.primary, p.weight = primary, weight
	if weight > 0 {
		p.loop.booked[primary] += weight
	}
}

// weightOf grows as a room's work does: a speaker costs about as much to receive as
// to send to four others, and a real camera about five times as much as the standard profile.
func weightOf(state ledger.Room) int {
	n := max(1, state.Seats.Taken(), state.Placement.Booking.Speakers)
	switch {
	case state.Placement.Engine == room.Real:
		return n * (n + 3) * 5
	case state.Placement.Profile == feed.Thin:
		return n * (n + 3) / 3
	}
	return n * (n + 3)
}

const (
	// A loop with few rooms spends its time on waking up. So beyond the first few, loops
	// are taken into use one for each loopWeight, which is about a quarter of a core.
	firstLoops = 4
	loopWeight = 2000
)

// loopFor returns the loop for one more of a primary's rooms.
func (r *relay) loopFor(primary string) *loop {
	total := 0
	for _, l := range r.loops {
		total += l.booked[primary]
	}
	inUse := r.loops[:min(len(r.loops), max(firstLoops, 1+total/loopWeight))]
	return slices.MinFunc(inUse, func(a, b *loop) int { return a.booked[primary] - b.booked[primary] })
}

// Run serves as a relay until ctx ends, or until it has been drained.
func Run(ctx context.Context, n *node.Node, config Config) error {
	identity, err := rtc.NewIdentity()
	if err != nil {
		return err
	}
	if config.Nice != 0 {
		if err := setNice(config.Nice); err != nil {
			n.Log.Info("running at the inherited priority; if this relay shares its cores, grant it CAP_SYS_NICE or raise RLIMIT_NICE", "err", err)
		}
	}
	n.Benchmark(measureRoomsPerCore)
	collectSooner()
	var loops sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	r := &relay{
		ctx: ctx, node: n, identity: identity, counters: newCounters(n.Metrics), steps: newSteps(n.Metrics), rooms: map[room.ID]*heldRoom{},
	}
	store, stopStore := openStore(n, config.SyncMbps)
	defer stopStore()
	r.offers, r.store, r.gauge = map[seated]tokenBucket{}, store, n.Gauge(benchmarkPrice, gaugeTrust, maxLateness)
	r.links = newLinkMetrics(n.Metrics)
	r.peers.clients = map[string]*trunk.Client{}
	r.peers.connect = func(addr string) *trunk.Client { return trunk.Connect(ctx, n.Mesh, addr) }
	defer func() {
		stop()
		loops.Wait()
		for _, l := range r.loops {
			_ = l.socket.Close() // nothing is waiting to be written
		}
	}()

	if err := r.listen(cmp.Or(config.Loops, min(runtime.GOMAXPROCS(0), trunk.MaxLoops)), config.PublicAddr); err != nil {
		return err
	}
	for _, l := range r.loops {
		loops.Go(func() { l.run(ctx) })
	}
	r.adoptStoredLogs()
	if err := r.listenTCP(&loops); err != nil {
		return err
	}
	n.Mesh.Handle(trunk.Protocol, r.serveTrunk)
	r.mu.Lock() // an offer must wait until we know which run we are
	n.Mesh.Mux.Handle("POST "+trunk.OfferPath, trunk.OfferHandler(r.answer))
	n.Mesh.Mux.Handle("POST "+trunk.ClaimPath, trunk.ClaimHandler(r.weighClaim))
	n.Mesh.Mux.Handle("GET "+trunk.OccupantPath, trunk.OccupantHandler(r.occupant))
	n.Mesh.Mux.Handle("GET "+presence.Path, presence.Handler(r.reportPresence))
	n.EnforceSeats = r.enforceSeats
	n.HoldsUnsaved = func() bool { return len(store.Owing()) > 0 }
	err = n.Announce(ctx, r.report)
	r.mu.Unlock()
	if err != nil {
		return err
	}
	loops.Go(r.followHeads)
	loops.Go(r.attest)
	loops.Go(r.handIn)
	return r.followLedger()
}

func (r *relay) report() (report heartbeat.Report) {
	report.Relayed = r.node.Clock.Now()
	if rooms := r.stranded.Load(); rooms != nil {
		report.Stranded = *rooms
	}
	for _, l := range r.loops {
		report.Lateness = max(report.Lateness, l.lateness.read(l.clock.Now()))
		if rooms := l.soleRelayOf.Load(); rooms != nil {
			report.SoleRelayOf.Merge(*rooms)
		}
		if excess := l.excess.Load(); excess != nil {
			report.Excess = report.Excess.Plus(*excess)
		}
		report.Listeners += int(l.listeners.Load())
		report.StockListeners += int(l.stockListeners.Load())
	}
	return report
}

func (r *relay) listen(loops int, public []string) error {
	if loops < 1 || loops > trunk.MaxLoops {
		return fmt.Errorf("--loops must be from 1 to %d, not %d", trunk.MaxLoops, loops)
	}
	local, err := resolve(r.ctx, r.node.Listen)
	if err != nil {
		return err
	}
	if err := r.followPublicHosts(local, public); err != nil {
		return err
	}
	for index := range loops {
		port := uint16(r.node.Port + index)
		socket, err := rtc.Listen(netip.AddrPortFrom(local, port))
		if err != nil {
			return fmt.Errorf("%w; a relay needs %d UDP ports from --port on", err, loops)
		}
		r.loops = append(r.loops, newLoop(r, index, socket))
	}
	if err := r.loops[0].socket.CheckBuffers(); err != nil {
		r.node.Log.Warn("this relay may drop packets in a burst", "err", err)
	}
	return nil
}

// resolve returns an address of host.
func resolve(ctx context.Context, host string) (netip.Addr, error) {
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("find the relay's own address: %w", err)
	}
	return addrs[0].Unmap(), nil
}

// longestStranding bounds the wait for an assignment in a room whose encoder still sends to us. It may have ended without our hearing.
const longestStranding = time.Minute

func (r *relay) followLedger() error {
	changes := r.node.Mirror.Subscribe()
	defer changes.Close()
	r.resizePools()
	sweep := time.NewTicker(tidyEvery)
	defer sweep.Stop()
	for draining := time.Now(); ; {
		select {
		case <-r.ctx.Done():
			return nil
		case <-changes.C:
			changed := changes.Take()
			for _, id := range changed.Rooms {
				r.update(id)
			}
			if changed.Nodes {
				r.updatePeers()
			}
		case <-sweep.C:
			r.resizePools()
			switch left := r.sweep(); {
			case !r.node.IsDraining():
				draining = time.Now()
			case left == 0 && r.store.Empty():
				return nil
			case time.Since(draining) > retry.LogInterval && r.report().SoleRelayOf != nil:
				draining = time.Now()
				r.node.Log.Warn("the drain waits for encoders and other speakers who send only to this relay; "+
					"have them connect again, or stop the relay and take them off the air", "rooms", left)
			case time.Since(draining) > retry.LogInterval && len(r.roomsThat((*heldRoom).isLogOnly)) == left:
				draining = time.Now()
				r.node.Log.Warn("the drain waits until what was said on this relay is in the recordings; "+
					"bring back the mixers and the stores, or stop the relay and risk losing it", "rooms", left)
			}
		}
	}
}

// update tells a room's loop what the mirror says of it now, and returns that
// loop if the room is ours. The lock keeps a loop from hearing an older state
// after a newer one.
func (r *relay) update(id room.ID) *loop {
	r.mu.Lock()
	defer r.mu.Unlock()
	state, _ := r.node.Mirror.Room(id)
	ch, ours := r.assignmentOf(id, state)
	p, primary := r.rooms[id], state.Placement.Relay.Node
	switch {
	case !ours && (p == nil || p.logOnly):
		return nil
	case p == nil:
		p = &heldRoom{loop: r.loopFor(primary), told: toldSeats{mixer: state.Placement.Mixer, layout: layoutOf(&state.Seats)}}
		r.rooms[id] = p
	}
	p.weigh(primary, weightOf(state))
	r.tellMixer(&p.told, state)
	p.loop.post(func(now clock.Time) { p.loop.core.carry(now, ch) })
	if !ours {
		// The speakers may not have been told yet, and they move before they let go.
		p.expires = min(p.expires, r.node.Clock.Now().Add(room.MoveTime))
		return nil
	}
	p.expires, p.logOnly = never, false
	return p.loop
}

func (r *relay) assignmentOf(id room.ID, state ledger.Room) (ch roomSpec, ours bool) {
	n, placement := r.node, state.Placement
	ch = roomSpec{
		room: id, opened: placement.Booking.At, seats: state.Seats.Seat,
		onAirAt: state.Seats.OnAirAt, primary: placement.Relay.HeldBy(n.Name, n.Run),
	}
	ch.unknown, ch.ended = placement.Relay.Vacant(), state.Seats.Ended
	ch.setStaging(&state.Seats)
	ch.real = placement.Engine == room.Real
	ch.thin = placement.Profile == feed.Thin
	for i, t := range state.Seats.Takeovers {
		if t.Relay != n.Name {
			ch.takeovers[i] = t.Count
		}
	}
	post, other := placement.Standby, placement.Relay
	if ch.primary {
		post, other = other, post
	}
	if ours = post.HeldBy(n.Name, n.Run); ours {
		ch.epoch = post.Epoch
	}
	ch.source, ch.peerSource = placement.SourceOf(n.Name, n.Run), placement.SourceOf(other.Node, other.Run)
	for _, source := range placement.Sources {
		if source.ID == ch.peerSource {
			ch.peerFrom = source.From
		}
	}
	if peer, ok := n.Mirror.Node(other.Node); ok && peer.Name != n.Name {
		ch.peer = peer.Addr
	}
	return ch, ours && !state.Seats.Ended
}

func (r *relay) updatePeers() {
	addrs := map[string]bool{}
	for _, peer := range r.node.Mirror.Nodes(ledger.Relay) {
		addrs[peer.Addr] = true
	}
	r.peers.keep(addrs)
}

// sweep shelves the rooms that have lingered long enough, and returns how many are left, shelved or not.
// One whose encoder still sends to us lingers on, since an encoder follows no move.
func (r *relay) sweep() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.node.Clock.Now()
	var stranded []room.ID
	for id, p := range r.rooms {
		switch {
		case p.expires == never || p.logOnly:
		case p.loop.hearsEncoder(id) && now.Sub(p.expires) < longestStranding:
			stranded = append(stranded, id)
		case p.expires <= now:
			p.weigh("", 0)
			p.logOnly = true
			p.loop.post(func(now clock.Time) { p.loop.core.carry(now, roomSpec{room: id, logOnly: true}) })
		}
	}
	stranded = stranded[:min(len(stranded), heartbeat.MaxStranded)] // The map's order gives each its turn.
	r.stranded.Store(&stranded)
	maps.DeleteFunc(r.offers, func(_ seated, a tokenBucket) bool { return now.Sub(a.spent).Abs() > offerBurst })
	return len(r.rooms)
}

// home returns the loop that has a room. Any loop can say that it has not.
func (r *relay) home(id room.ID) *loop {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.rooms[id]; p != nil {
		return p.loop
	}
	return r.loops[0]
}

// allowOffer charges a speaker for an offer, before any work is done on it.
func (r *relay) allowOffer(who seated) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	a := r.offers[who]
	allowed := a.take(r.node.Clock.Now(), offerCost, offerBurst)
	r.offers[who] = a
	return allowed
}

// awaitSeat returns once we know the room and the seat that an offer is for. Control may have sent us the seat ahead of the ledger.
func (r *relay) awaitSeat(ctx context.Context, o trunk.Offer) error {
	state, _ := r.node.Mirror.Room(o.Room)
	_, ours := r.assignmentOf(o.Room, state)
	i := state.Seats.Find(o.Speaker)
	if ours && i >= 0 && state.Seats.Seat[i].Since >= o.Since && state.Seats.Takeovers[i].Count >= o.Takeovers {
		return nil
	}
	return r.node.Mirror.WaitFor(ctx, o.Revision)
}

// answer admits a speaker's offer, and returns the SDP with which they can connect.
func (r *relay) answer(ctx context.Context, o trunk.Offer) (string, error) {
	who := seated{o.Room, o.Speaker}
	if !r.allowOffer(who) {
		r.counters[countOfferRefused].Inc()
		return "", trunk.ErrTooManyOffers
	}
	if err := r.awaitSeat(ctx, o); err != nil {
		return "", err
	}
	audio, video := rtc.PCMU, rtc.H264
	state, _ := r.node.Mirror.Room(o.Room)
	realRoom := state.Placement.Engine == room.Real
	if realRoom {
		audio, video = rtc.Opus, rtc.VP8
	}
	offer, err := rtc.ParseOffer(o.SDP, audio)
	if err != nil {
		return "", fmt.Errorf("%w: %w", trunk.ErrBadOffer, err)
	}
	offer.PreferredVideo = video
	if !realRoom {
		offer.MaxVideoBitrate = syntheticVideoBitrate
	}
	l := r.update(o.Room)
	if l == nil {
		return "", trunk.ErrNotHere
	}
	credentials, admitted := l.newCredentials(who), make(chan error, 1)
	l.post(func(now clock.Time) {
		var err error
		if credentials, err = l.core.admit(now, o, offer, credentials); err == nil {
			offer.PreferredVideo = l.core.codecFor(o)
		}
		admitted <- err
	})
	select {
	case err = <-admitted:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return "", err
	}
	udp, tcp, others := r.candidates(l)
	return offer.Answer(credentials, r.identity, udp, tcp, others...), nil
}
