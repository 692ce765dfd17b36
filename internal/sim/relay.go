package sim

import (
	"cmp"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/heartbeat"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const (
	relayTick = 50 * time.Millisecond
	// replayWindow is how much of a stream a relay holds.
	replayWindow = 6 * time.Second
	// captureError is the least by which a real relay doubts a capture time at a join or an unmute.
	captureError = 20 * time.Millisecond
	// socketBuffer is how long a packet can wait for a busy relay before it is lost.
	socketBuffer = time.Second
	// A replay costs this many times less than forwarding the same packets to the listeners did.
	replayDiscount = 10
)

// A relay models the trunk's contract. It goes by its own mirror, so one that is
// cut off from the ledger forwards speakers who were kicked long ago.
type relay struct {
	*process
	cell          *cell
	run           uint64
	mirror        *ledger.Mirror
	streams       []*relayedStream
	subscriptions []*subscription
	ticked        clock.Time
	tickDue       clock.Time    // Since when a tick has waited for the CPU, or 0.
	lateness      time.Duration // How long the last tick waited.
}

// A relayedStream is one speaker's connection.
type relayedStream struct {
	room    room.ID
	speaker room.Speaker
	id      trunk.Stream
	capture capture.Connection
	since   uint64         // The speaker's on-air period, or 0 if they are off air.
	from    clock.Time     // Nothing captured earlier belongs to it.
	coming  []arrival      // Sent, and still on the speaker's link.
	held    []trunk.Packet // In order of arrival.
	logged  []trunk.Run    // Its audio, which no mute ends.
	// strict says that the relay goes by a packet's earliest capture time, as a real one does.
	strict bool
	// As the worst case, the relay hears of a mute of the video only when it is over, at videoFrom.
	videoFrom clock.Time
	unmutes   uint16
	// wantsKeyframe is set when a on-air period begins or a mixer asks, until the speaker sends one.
	wantsKeyframe bool
}

// An arrival is an RTP packet or, if it has reports, an RTCP datagram.
type arrival struct {
	at clock.Time
	trunk.Packet
	reports []capture.Report
	echo    *capture.ReceiverReport
}

// receive runs the real relay's capture-time code, at the time that its kernel would have noted.
func (s *relayedStream) receive(a arrival) {
	if a.reports != nil {
		s.capture.RTCP(a.at, a.reports, a.echo)
		return
	}
	p, kind := a.Packet, rtc.Audio
	if p.Video {
		kind = rtc.Video
	}
	p.Time, p.Bounds = s.capture.Packet(a.at, kind, rtc.Header{SSRC: uint32(kind), Seq: rtc.Seq(p.Seq), Time: uint32(p.Time)}, false)
	from := s.from
	if p.Video {
		from, p.Unmutes = max(from, s.videoFrom), s.unmutes
	}
	earliest := p.Capture.Add(-captureError)
	if s.strict {
		earliest = min(earliest, p.Earliest())
	}
	if s.since != 0 && earliest >= from {
		s.held = append(s.held, p)
	} else if s.since != 0 && p.Key { // A real relay asks until it has one.
		s.wantsKeyframe = true
	}
}

// A subscription is a mixer's request for one room's packets.
type subscription struct {
	conn
	relay   *relay
	room    room.ID
	source  uint64
	receive func(_ trunk.Run, watermark clock.Time)
	upTo    clock.Time // As far as the mixer has heard.
	// See cut.Source.
	quiet, waited time.Duration
	closed        bool
}

func (c *cell) bootRelay(p *process) {
	r := &relay{process: p, cell: c, mirror: c.share(p)}
	c.register(p, r.report, func(self ledger.Node) {
		c.relays[self.Run], r.run = r, self.Run
		p.every(relayTick, r.wake)
	})
}

func (r *relay) report() heartbeat.Report {
	report := heartbeat.Report{Lateness: r.lateness, Relayed: r.world.now}
	if r.tickDue != 0 {
		report.Lateness = max(r.lateness, r.monotonic().Sub(r.tickDue))
	}
	return report
}

// wake queues a tick behind the relay's unfinished work.
func (r *relay) wake() {
	if r.tickDue != 0 {
		return
	}
	r.tickDue = r.monotonic()
	r.cpu.submit(0, func() {
		r.lateness, r.tickDue = r.monotonic().Sub(r.tickDue), 0
		r.tick()
	})
}

// tick takes in what has arrived, forwards it, and tells each mixer how far that goes.
func (r *relay) tick() {
	now := r.world.now
	r.subscriptions = slices.DeleteFunc(r.subscriptions, func(t *subscription) bool { return t.closed || t.to.dead })
	active := map[room.ID]bool{}
	for _, s := range r.streams {
		slices.SortStableFunc(s.coming, func(a, b arrival) int { return cmp.Compare(a.at, b.at) })
		r.followSeat(s)
		known := len(s.held)
		for ; len(s.coming) > 0 && s.coming[0].at <= now; s.coming = s.coming[1:] {
			if r.lateness < socketBuffer || now.Sub(s.coming[0].at) < socketBuffer {
				s.receive(s.coming[0])
			}
		}
		if len(s.held) > known {
			active[s.room] = true
			r.log(s, s.held[known:])
		}
		for _, t := range r.subscriptions {
			t.forward(s, s.held[known:], false)
		}
		for len(s.held) > 0 && now.Sub(s.held[0].Capture) > replayWindow && !r.cell.replaysAll() {
			s.held = s.held[1:]
		}
	}
	r.cpu.charge(time.Duration(len(active)) * r.cell.costOfRoom(min(now.Sub(r.ticked), socketBuffer)))
	r.ticked = now
	for _, t := range r.subscriptions {
		t.send(func() { t.upTo, t.quiet = now, 0 })
	}
}

// source returns the relay's ID as a source of a room.
func (r *relay) source(id room.ID) uint64 {
	return r.cell.shows[id].placement.SourceOf(r.host.name, r.run)
}

// log keeps the audio that a tick has taken in, for any mixer whose offset has not passed it.
func (r *relay) log(s *relayedStream, packets []trunk.Packet) {
	run := trunk.Run{Speaker: s.speaker, Stream: s.id, Replay: true, Source: r.source(s.room), Arrived: r.world.now}
	for _, p := range packets {
		if !p.Video {
			run.Records = p.Append(run.Records)
			lookUp(r.cell.frames, p.Payload).receipt = receipt{run.Source, s.since, run.Arrived}
		}
	}
	if run.Records != nil {
		s.logged = append(s.logged, run)
	}
}

// followSeat starts a new stream with each on-air period.
func (r *relay) followSeat(s *relayedStream) {
	state, _ := r.mirror.Room(s.room)
	// After a rehearsal the mixer adds no margin of its own. A trial has too many seeds for that margin to cover them all.
	s.strict = state.Placement.Booking.Rehearsal || r.cell.trial != nil
	var since uint64
	if i := state.Seats.Find(s.speaker); i >= 0 && state.Seats.Seat[i].Live() {
		since = state.Seats.Seat[i].Since
		if unmutes := state.Seats.VideoUnmutes[i]; unmutes != s.unmutes {
			s.unmutes, s.videoFrom, s.wantsKeyframe = unmutes, r.world.now, true
		}
	}
	if since != s.since {
		s.id, s.since, s.from = trunk.NewStream(since, trunk.SerialOf("", r.world.Uint64())), since, r.world.now
		s.held = nil
		r.after(100*time.Millisecond, func() { s.wantsKeyframe = true })
	}
}

func (t *subscription) forward(s *relayedStream, packets []trunk.Packet, replay bool) {
	if s.room != t.room || len(packets) == 0 {
		return
	}
	run := trunk.Run{Speaker: s.speaker, Stream: s.id, Replay: replay, Records: make([]byte, 0, len(packets)*(trunk.RecordHeader+handleSize))}
	for _, p := range packets {
		run.Records = p.Append(run.Records)
	}
	run.Source = t.source
	t.deliver(run)
}

func (t *subscription) deliver(run trunk.Run) {
	t.send(func() {
		if !t.closed {
			t.receive(run, t.upTo)
		}
	})
}

// subscribe replays a room's streams, each from its last keyframe before since,
// and the audio that is past the offsets. Then it follows them.
func (r *relay) subscribe(
	mixer *process, id room.ID, since clock.Time, offsets feed.Offsets, receive func(trunk.Run, clock.Time),
) *subscription {
	t := &subscription{conn: conn{from: r.process, to: mixer}, relay: r, room: id, source: r.source(id), receive: receive}
	offset := offsets.Of(t.source)
	request := conn{from: mixer, to: r.process}
	request.send(func() {
		r.subscriptions = append(r.subscriptions, t)
		r.cpu.charge(r.cell.costOfRoom(min(max(0, r.world.now.Sub(since)), replayWindow)) / replayDiscount)
		for _, s := range r.streams {
			var from clock.Time
			for _, p := range s.held {
				if p.Key && p.Capture <= since {
					from = max(from, p.Capture)
				}
			}
			t.forward(s, slices.DeleteFunc(slices.Clone(s.held), func(p trunk.Packet) bool { return p.Capture < from }), true)
			for _, run := range s.logged {
				if s.room == id && run.Source == t.source && run.Arrived >= offset {
					t.deliver(run)
				}
			}
		}
	})
	return t
}

func (t *subscription) requestKeyframe(id trunk.Stream) {
	t.to.world.send(t.to.host, t.relay.process, func() {
		for _, s := range t.relay.streams {
			s.wantsKeyframe = s.wantsKeyframe || s.id == id
		}
	})
}

// replaysAll reports whether the relays keep every packet, and a mixer that takes over a room that is far behind has all of it replayed.
// Real ones do. A planned move from a log takes so many transactions that a slow ledger outlasts replayWindow.
func (c *cell) replaysAll() bool {
	return c.trial != nil && c.trouble == Overloads && c.carriersAreBlameless()
}
