package load

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// retryAfter is how soon a room that should have been admitted is asked for again.
	retryAfter = 2 * time.Second
	// lastCall is how long after the judged time an answer from control is still waited for. It is the longest that
	// a promise allows, and bounds a run that ends with control down.
	lastCall = tail + 5*time.Second
	// farewell lets the speakers of an ended room be told so.
	farewell = time.Second
	// endLimit is how long a viewer waits to see an ended feed's end, which a failover may delay.
	endLimit = 12 * time.Second
	// defiance is how long a kicked speaker goes on sending: twice the longest that anyone may go on playing it.
	defiance = 10 * time.Second
)

// hold keeps a room open in a venue, from its opening to the end of the run.
func (w *Worker) hold(ctx context.Context, index int) {
	v := w.venues[index]
	lifetimes := seeded(w.job.Scenario.Seed, v.name+" lifetimes")
	for n, at := 0, v.opens; at <= w.clock.Duration && w.clock.Reach(ctx, at); n++ {
		s := &show{Worker: w, venue: v, index: index, people: map[room.Speaker]*person{}}
		s.record = &record.Room{Name: v.name, Group: v.group.Name, Hosts: w.hosts}
		if n > 0 {
			s.record.Name = fmt.Sprintf("%s.%d", v.name, n)
		}
		s.draw = seeded(w.job.Scenario.Seed, s.record.Name)

		ends := at + about(v.group.Lifetime, lifetimes)
		switch {
		case s.open(ctx):
			s.run(ctx, ends)
			at = w.clock.Now()
		case v.group.MayBeRefused:
			at = ends
		default:
			at = w.clock.Now() + retryAfter
		}
	}
}

// A show is one room, from the request to open it to its end. One goroutine makes all of its changes, but for races.
type show struct {
	*Worker
	venue  venue
	index  int // of the venue
	cell   int // that has the room, or that refused it
	record *record.Room
	draw   *rand.Rand

	control *api.Client      // with the operator's token, staying with one control node
	sites   []api.RelaySite  // as the opening listed them
	named   api.ControlNodes // the control nodes that the service named for the room
	seats   room.Seats       // as the answers have left them
	people  map[room.Speaker]*person
	talking sync.WaitGroup
	offAir  context.Context // ends when the room's speakers are to stop
}

// A person is a host or an invited guest.
type person struct {
	token string
	odd   bool
	gone  bool               // they have lost their seat
	stop  context.CancelFunc // of their speaker; nil until they are seated
}

// open asks for the room, and reports whether it was admitted.
func (s *show) open(ctx context.Context) bool {
	ctx, cancel := s.until(ctx, s.clock.Duration+lastCall)
	defer cancel()
	wish := api.NewRoom{Engine: room.Synthetic, Profile: feed.Profile(s.job.Scenario.Profile), Speakers: s.venue.speakers, Site: s.job.Site}
	rank, _ := s.dealt.rank(s.index)
	s.job.Zone.steer(&wish, rank+s.job.Shard.Index)
	if i, ok := s.venue.group.Place[scenario.Relay]; ok {
		wish.Relay = scenario.Relay.Node(i)
	}
	if i, ok := s.venue.group.Place[scenario.Mixer]; ok {
		wish.Mixer = scenario.Mixer.Node(i)
	}

	wish.Private, wish.Quarantine = s.venue.group.Private, s.venue.group.Quarantine
	s.record.NoQuarantine = wish.Quarantine != nil && !*wish.Quarantine
	wish.Host = s.newUser()
	s.record.Host = wish.Host

	wish.Rehearsal = s.venue.group.Rehearses()
	s.record.Rehearsal, s.seats.Rehearsal = wish.Rehearsal, wish.Rehearsal

	var created api.CreatedRoom
	s.record.Opening = s.request(ctx, func(ctx context.Context) (err error) {
		if s.service != nil {
			created, err = s.createInService(ctx, wish)
		} else {
			created, err = s.createInSomeCell(ctx, wish)
		}
		return err
	})
	if s.record.Opening.Outcome != record.Done {
		s.counts.refused.Add(1)
		s.judge(s.cell, s.record)
		return false
	}
	s.record.ID, s.sites = created.ID, created.Sites
	s.record.Placed(s.clock.Now(), created.Room)
	s.people[room.Host] = &person{token: created.HostToken}
	return true
}

// createInSomeCell asks one cell after another, until one has space.
func (s *show) createInSomeCell(ctx context.Context, wish api.NewRoom) (created api.CreatedRoom, err error) {
	var cells []*api.Client
	for i, operator := range s.operators {
		cells = append(cells, operator.Via(s.draw.IntN(len(s.job.Cells[i].API))))
	}
	create := func(cell *api.Client) (api.CreatedRoom, error) { return cell.CreateRoom(ctx, wish) }
	created, s.cell, err = api.Across(cells, s.job.firstCell(), create)
	s.control = cells[s.cell]
	return created, err
}

// createInService asks any control node. A refusal speaks for every cell, so refusals are filed under each in turn.
func (s *show) createInService(ctx context.Context, wish api.NewRoom) (api.CreatedRoom, error) {
	via := s.draw.IntN(len(s.job.Cells) * (s.job.Scenario.Cluster[scenario.Control] + s.job.Scenario.Cluster[scenario.API]))
	s.control, s.cell = s.service.Via(via), s.index%len(s.job.Cells)
	created, err := s.control.CreateRoom(ctx, wish)
	for cell := range s.job.Cells {
		if created.Cell == scenario.CellName(cell) {
			s.cell = cell
		}
	}
	if !s.job.isService() {
		s.control = s.operators[s.cell].Via(via % len(s.job.Cells[s.cell].API))
	}
	return created, err
}

// run fills the room, changes its seats, and ends it at the given time or with the run. It returns as soon as the
// room has ended, and leaves its clients to wind down.
func (s *show) run(ctx context.Context, ends record.Time) {
	s.counts.rooms.Add(1)
	defer s.counts.rooms.Add(-1)
	s.records[s.cell].Store(s.record.ID, s.record)
	defer s.records[s.cell].Delete(s.record.ID)
	var silence context.CancelFunc
	s.offAir, silence = context.WithCancel(ctx)
	var probed <-chan []record.Part
	if !s.record.Rehearsal {
		probed = s.attract(ctx)
	}

	asking, cancel := s.until(ctx, s.clock.Duration+lastCall)
	defer cancel()
	s.askForControl(asking)
	s.change(asking, room.Change{Op: room.Join, Speaker: room.Host, By: room.Host})
	for range s.venue.speakers - 1 {
		if join, ok := s.invite(asking); ok {
			s.change(asking, join)
		}
	}
	if s.record.Rehearsal {
		s.rehearse(asking, min(ends, s.clock.Duration))
		probed = s.attract(ctx)
	}
	s.churn(asking, min(ends, s.clock.Duration))
	if ends >= s.clock.Duration {
		ends = s.clock.Duration + tail
	}
	s.clock.Reach(ctx, ends)
	s.change(asking, room.Change{Op: room.End, By: s.seats.HostNow()})

	time.AfterFunc(farewell, silence)
	if s.isFollowed() {
		s.keepTokens()
		s.announce(ctx, News{Venue: s.index, Name: s.record.Name, Ended: true})
	}
	s.clients.Go(func() {
		s.record.Feed = <-probed
		s.talking.Wait()
		s.judge(s.cell, s.record)
	})
}

// follow starts the speaker of everyone who has got a seat, and stops that of everyone who has lost one.
func (s *show) follow() {
	for who := room.Host; who <= room.Host+room.Speaker(s.seats.Guests) && !s.seats.Ended; who++ {
		switch p, seated := s.people[who], s.seats.Find(who) >= 0; {
		case p == nil || p.gone:
		case seated && p.stop == nil:
			s.speak(who, p)
		case !seated && p.stop != nil && s.seats.Admits(who):
			p.stop()
			p.gone = true
		case !seated && p.stop != nil:
			time.AfterFunc(defiance, p.stop)
			p.gone = true
		}
	}
}

func (s *show) speak(who room.Speaker, p *person) {
	// The first guest has the odd link, and after them whoever comes next, so that the room keeps one.
	p.odd = who != room.Host && s.venue.odd != nil && !s.hasOddGuest()
	settings := s.venue.group.Link
	if p.odd {
		settings = *s.venue.odd
	}
	seeds := seeded(s.job.Scenario.Seed, fmt.Sprint(s.record.Name, " speaker ", who))
	seed, network := seeds.Uint64(), link.New(settings, seeds.Uint64(), time.Now())
	observer := s.record.Speaker(s.clock, who, settings)
	observer.Suffers(network)
	observer.CountIn(&s.ramp)
	cfg := speaker.Config{
		Control: s.named.Control, Fallback: s.named.Fallback, Token: p.token, Room: s.record.ID, Speaker: who, Sites: s.sites,
		Profile: feed.Profile(s.job.Scenario.Profile), Talking: s.venue.group.Talking, Seed: seed, Stubborn: true,
		Stock: s.venue.group.Stock(), Link: s.locate(observer, network), Observer: observer, Traced: true,
	}
	var ctx context.Context
	ctx, p.stop = context.WithCancel(s.offAir)
	speak := func() error { return s.pool.Speak(ctx, cfg) }
	if s.job.Scenario.Backbone != nil {
		speak = func() error { return s.standIn(ctx, who, cfg.Token, observer) }
	}
	s.talking.Go(func() {
		s.counts.speakers.Add(1)
		defer s.counts.speakers.Add(-1)
		// A room with a short life may end before its speakers have reached it.
		if err := speak(); err != nil && ctx.Err() == nil && api.CodeOf(err) != api.Ended {
			slog.Warn("a speaker gave up", "room", s.record.Name, "speaker", who, "err", err)
		}
	})
}

// askForControl finds the URLs that the room's speakers are given. With API nodes, it is for the service to name them.
func (s *show) askForControl(ctx context.Context) {
	if s.named.Control = s.job.access(s.cell).API; s.job.Scenario.Cluster[scenario.API] == 0 {
		return
	}
	if detail, err := s.control.Room(ctx, s.record.ID); err == nil {
		s.named = api.ControlNodes{Control: detail.Control, Fallback: detail.Fallback}
	}
}

func (s *show) isFollowed() bool { return s.job.Scenario.Backbone.Follows(string(s.record.ID)) }

func (s *show) hasOddGuest() bool {
	for who, p := range s.people {
		if p.odd && s.seats.Find(who) >= 0 {
			return true
		}
	}
	return false
}
