package check

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// A roomTally is what must be kept of a room until the faults are known: where it was, who was on air, and
// everything that went wrong and that some fault might excuse.
type roomTally struct {
	Name, Group  string
	Opening      record.Request
	Live         record.Time // when the opening, or the go_live after a rehearsal, was answered
	Closed       record.Time
	NoQuarantine bool
	Unfollowed   bool // by any probe, as most rooms of a backbone run are
	record.Placement
	Changes  []record.Change
	Speakers []speakerTally

	Flows, Mixes     []flow   // to other speakers, and to the feed
	Unheard, Unmixed []noShow // likewise
	Unentered        []noShow // in the feed, after their first frame on air
	Played, Relayed  []linger // by a listener, and by its relay
	Banned           []bannedFrames
	FarOffAir        []farOffAir
	Omissions        []omission
	Reaches          []reach
	Freezes          []record.Span // as the probe showed them
	Bursts           []burst
	Unanswered       []record.Change // joins and invitations of which nobody was told

	// DateSkew is how much later than their true capture the playlist dates the pictures from good links, at the median.
	DateSkew time.Duration
}

// A speakerTally is the same for one of its speakers.
type speakerTally struct {
	ID        room.Speaker
	Class     scenario.Class
	Long      bool // see scenario.Link.Long
	Region    int
	Seated    record.Span
	Intervals []onAirInterval
	OffAir    []onAirInterval // backstage, or in a rehearsal
	Dark      record.Spans    // see history.dark
	Hosts     bool            // throughout
	Sent      [rtc.Kinds]frames
	Owed      debt
	Delivered map[string]*debt // by relay; see study.delivered
	Unheard   map[string]*debt // by relay; see study.unheard
	// These are the frames at the edges of the on-air intervals: see edges.go.
	EdgesHeard     debt
	EdgesDelivered map[string]*debt // by relay

	Rebinds          []record.Time
	Requests         []record.Time // of signaling, within the judged time
	Joining          int           // how many of the first of those any join makes
	Controls, Relays []record.Visit
}

// A study is the first of the two steps of judging. It reads one room's whole record where it was made, judges
// what no fault excuses, and leaves the rest in a roomTally.
type study struct {
	*sums
	verdicts
	scenario *scenario.Scenario
	profile  feed.Profile
	judged   record.Span
	offers   int // that a join makes

	record   *record.Room
	history  history
	speakers map[room.Speaker]*record.Speaker
	mixed    map[room.Speaker]*record.Tracks // where in the feed each frame is
	due      []*record.Tracks                // see dueFrames; in the order of the record's speakers
	delays   *[rtc.Kinds]record.Histogram    // between good links
	room     *roomTally                      // what is left for the judgment
}

func studyRoom(sc *scenario.Scenario, r *record.Room) *sums {
	found, history := newSums(), newHistory(r)
	s := &study{
		sums: found, verdicts: found.Verdicts, scenario: sc, profile: feed.Profile(sc.Profile), judged: record.Span{To: sc.Duration},
		offers: min(joinOffers, sc.Cluster[scenario.Relay]), record: r, history: history, delays: new([rtc.Kinds]record.Histogram),
		speakers: map[room.Speaker]*record.Speaker{}, mixed: map[room.Speaker]*record.Tracks{},
		room: &roomTally{Name: r.Name, Group: r.Group, Opening: r.Opening, Closed: history.closed(), Placement: r.Placement},
	}
	found.Rooms, found.Delays[r.Group] = []*roomTally{s.room}, s.delays
	s.room.Live = history.wentLive(r).Answered
	s.room.NoQuarantine = r.NoQuarantine
	s.keepChanges()
	for _, who := range r.Speakers {
		s.addSpeaker(who)
	}
	if sc.Backbone != nil {
		s.room.Unfollowed = !sc.Backbone.Follows(string(r.ID))
		s.numbers()
		s.seatOrder()
		s.gaps()
		s.capacity()
		return found
	}
	s.findMixed()

	s.numbers()
	s.content()
	s.seatOrder()
	s.absent()
	s.rehearsal()
	s.speakerDelay()
	s.mixComplete()
	s.kept()
	s.freezes()
	s.calm()
	s.capacity()
	s.effort()
	return found
}

// keepChanges keeps the requests whose time is judged, and the refusals for want of room.
func (s *study) keepChanges() {
	for _, c := range s.record.Changes {
		timed := (c.Outcome == record.Done || c.Outcome == record.Unknown) && s.judged.Has(c.Asked)
		if timed || c.Outcome == record.NoCapacity || c.Outcome == record.Full {
			s.room.Changes = append(s.room.Changes, c)
		}
	}
}

func (s *study) addSpeaker(who *record.Speaker) {
	s.speakers[who.ID], s.mixed[who.ID] = who, new(record.Tracks)
	t := speakerTally{ID: who.ID, Class: who.Link.Class(), Rebinds: who.Rebinds, Controls: who.Controls, Relays: who.Relays}
	t.Long, t.Seated = who.Link.Long(), s.history.seated(who.ID)
	t.Region = who.Region
	for route, bytes := range who.Crossed {
		s.Routes.at(route).Bytes += bytes
	}
	t.Intervals, t.OffAir = s.history.intervals(who.ID, t.Seated.To, s.record.Feed)
	t.Dark, t.Hosts = s.history.dark(who.ID), s.history.hostsThroughout(who.ID)
	due := dueFrames(who, t.Dark)
	s.due = append(s.due, due)
	for kind := range t.Sent {
		t.Sent[kind] = framesOf(&due[kind])
	}
	for i, at := range who.Requests {
		if !s.judged.Has(at) {
			continue
		}
		if t.Requests = append(t.Requests, at); i <= s.offers && at < t.Seated.From+joinTime {
			t.Joining++
		}
	}
	s.room.Speakers = append(s.room.Speakers, t)
}

// breach notes that the room broke a clause.
func (s *study) breach(c clause, at record.Time, format string, args ...any) {
	s.broken(c, s.room.Name, at, format, args...)
}

// sent reports whether an input of the feed is a frame that a speaker of the room really sent.
func (s *study) sent(in record.Input, kind rtc.Kind) bool {
	who := s.speakers[in.Speaker]
	return who != nil && who.Captured[kind].At(in.Frame) != record.Never
}

func (s *study) frameTime() time.Duration { return s.profile.FrameTime(1) }
