package speaker

import (
	"cmp"
	"context"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// Source returns what tags a speaker's synthetic media. A room's sources are
// consecutive, so its faces differ.
func Source(id room.ID, who room.Speaker) uint32 {
	return crc32.ChecksumIEEE([]byte(id))>>1 + uint32(who)
}

// A speaker is one client's state. It belongs to its loop.
type speaker struct {
	Config
	listener
	sender
	locator
	played [room.Slots][rtc.Kinds]window

	ctx     context.Context
	end     context.CancelCauseFunc
	closed  bool
	control *api.Client
	random  *rand.Rand

	seats       room.Seats
	gone        []room.Speaker  // the last few who left or were kicked
	firstChoice room.Assignment // the primary when we came
}

// A listener is the part of a speaker that each packet from a relay needs.
type listener struct {
	intake
	loop     *loop
	observer Observer
	warmer   Warmer                      // the observer, if it is one
	active   *connection                 // where media goes; nil until one is ready
	sources  uint32                      // the room's Source of Nobody
	onAir    [room.MaxSeats]room.Speaker // by seat, those whom seats lets us play, and ourselves if we may speak
	down     Traffic

	videoMuted []room.Speaker // as in seats

	conns []*connection
	// The speaker has taken all that came before caughtUpTo. Its next step is at stepAt.
	caughtUpTo, stepAt clock.Time
}

// An intake is the part that each datagram from a relay needs as it enters the link.
type intake struct {
	index     int // in the loop's lists
	client    *client
	profile   feed.Profile
	incoming  incomingQueue
	lookahead time.Duration
}

// A sender is the part that each step needs.
type sender struct {
	relays api.Relays
	// movedAt is when active was chosen.
	movedAt, rebindAt, countAt clock.Time
	stalledAt                  clock.Time // when active was last found silent
	studio                     studio
	up                         Traffic
}

func newSpeaker(ctx context.Context, end context.CancelCauseFunc, l *loop, cfg Config) *speaker {
	s := &speaker{
		Config: cfg, ctx: ctx, end: end, listener: listener{loop: l, observer: cfg.Observer, sources: Source(cfg.Room, room.Nobody)},
		random: rand.New(rand.NewPCG(cfg.Seed, uint64(cfg.Speaker))),
	}
	s.profile, s.lookahead = cfg.Profile, lookaheadOf(cfg)
	s.incoming.urgentAt, s.stepAt = never, never
	s.warmer, _ = cfg.Observer.(Warmer)
	if s.client = &app; cfg.Stock {
		s.client = &stock
	} else if cfg.Listener != nil {
		s.client = &listeningClient
	} else if cfg.Encoder != nil {
		s.client = &encoderClient
	}
	s.control = api.NewClient(cfg.Control, cfg.Token, cmp.Or(cfg.HTTP, newSignaling(s))).ViaAny(s.random.IntN).WithFallback(cfg.Fallback)
	s.studio = newStudio(cfg, s.random.Uint64())
	return s
}

// post runs f on the loop, unless the speaker has gone by then.
func (s *speaker) post(f func()) {
	s.loop.post(func() {
		if !s.closed {
			s.catchUp()
			f()
			s.loop.wake(s)
		}
	})
}

func (s *speaker) start(now clock.Time) {
	if e := s.Encoder; e != nil {
		e.captured.start(e.Epoch, now, s.loop.wallAt(now))
	}
	s.countAt = now.Add(time.Second)
	s.planRebind(now)
	if s.sites = s.Sites; len(s.sites) > 0 {
		s.locate(now)
		s.loop.wake(s)
	}
}

func (s *speaker) close() {
	s.end(errStopped)
	s.count()
	s.endProbes()
	for _, c := range s.conns {
		c.close()
	}
	s.closed = true
}

// visit does all that is due, and returns when to visit next.
func (s *speaker) visit() clock.Time {
	next := s.catchUp()
	if s.stepAt <= s.loop.now {
		s.stepAt = s.step(s.loop.now)
	}
	return min(s.stepAt, s.catchUpBy(next))
}

// step does all that is due but repair, and returns when something next is.
func (s *speaker) step(now clock.Time) (next clock.Time) {
	if s.rebindAt <= now {
		s.rebind(now)
	}
	if s.countAt <= now {
		s.countAt = now.Add(time.Second)
		s.count()
	}
	next = min(s.rebindAt, s.countAt, s.probe(now), s.chooseRelay(now))
	if s.active != nil {
		next = min(next, s.capture(now))
	}
	for _, c := range s.conns {
		next = min(next, c.step(now))
	}
	return next
}

func (s *speaker) count() {
	for _, c := range s.conns {
		c.reportDeliveries()
	}
	s.Observer.Counted(s.up, s.down, s.loop.wall)
	s.up, s.down = Traffic{}, Traffic{}
}

func (s *speaker) planRebind(now clock.Time) {
	s.rebindAt = never
	if at, ok := s.Link.NextRebind(s.loop.wall); ok {
		s.rebindAt = now.Add(at.Sub(s.loop.wall))
	}
}

// rebind moves every connection to a new port. A device knows when its network
// has changed, so each is checked at once, which tells the relay.
func (s *speaker) rebind(now clock.Time) {
	for _, c := range s.conns {
		if c.bound {
			c.bind(now)
		}
	}
	s.Observer.Rebound(s.loop.wall)
	s.planRebind(now)
}

func (s *speaker) hear(signal api.Signal) {
	s.Observer.Told(signal, s.loop.wall)
	wasLive := s.live()
	switch {
	case signal.Seats != nil:
		s.seats = *signal.Seats
	case signal.Event != nil:
		s.apply(*signal.Event)
	case signal.Relays != nil:
		s.home = *signal.Relays
		s.locate(s.loop.now)
	case signal.Sites != nil:
		s.sites = signal.Sites.List
		s.locate(s.loop.now)
	}
	for i, seat := range s.seats.Seat {
		if s.onAir[i] = room.Nobody; seat.Speaks() && (!seat.Backstage || s.seats.HearsBackstage(s.Speaker)) {
			s.onAir[i] = seat.Speaker
		}
	}
	s.videoMuted = s.seats.VideoMuted
	if s.live() && !wasLive && s.active != nil {
		s.studio.keyAt = s.loop.now.Add(airLead)
	}
}

func (s *speaker) apply(e room.Event) {
	s.seats, _, _ = s.seats.Apply(e.Change()) // it happened, so it can't be refused
	s.gone = slices.DeleteFunc(s.gone, func(who room.Speaker) bool { return who == e.Speaker && e.Op == room.Join })
	if e.Op == room.Leave || e.Op == room.Kick {
		s.gone = append(s.gone[max(0, len(s.gone)-room.MaxInvited):], e.Speaker)
	}
}

// live reports whether, as far as we have been told, we are seated and unmuted.
func (s *speaker) live() bool { return slices.Contains(s.onAir[:], s.Speaker) }

// dismissed reports whether we have been told not to play who. Media may well
// come before the news of a join, and is played.
func (s *speaker) dismissed(who room.Speaker) bool {
	if slices.Contains(s.onAir[:], who) {
		return false
	}
	return s.seats.Find(who) >= 0 || s.seats.Ended || slices.Contains(s.gone, who)
}

// within draws a wait of up to d.
func (s *speaker) within(d time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(d) + 1))
}
