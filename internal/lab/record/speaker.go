package record

import (
	"time"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/wire/api"
)

// A Speaker is the record of one client, from its start until it stops. A guest who leaves does not come back.
//
// It is that client's speaker.Observer, so it is only ever called from one goroutine at a time.
type Speaker struct {
	ID          room.Speaker
	Link        scenario.Link
	Region      int
	FirstOutage Time // of its link, or Never

	Captured Tracks                   // each frame that it sent
	Heard    map[room.Speaker]*Tracks // each frame of another that it played
	Unplayed map[room.Speaker]*Tracks // each that came whole, and that it discarded or could not decode at once
	Ignored  map[room.Speaker]Spans   // when frames came of a seat that it had discarded
	// IgnoredFrom is the same for each relay. A speaker also receives from one that it no longer sends to.
	IgnoredFrom map[Source]Spans
	Signals     []Signal

	// Deliveries has when each relay was handed each of its frames.
	Deliveries map[string]*Tracks
	// Offered has, for each of those frames, when its connection was offered. Only the process that ran then has the keys.
	Offered Tracks

	Requests  []Time  // of signaling
	Controls  []Visit // the control nodes that it listened to
	Relays    []Visit // those that it sent to, and so listened to
	Keyframes []Time  // when it was asked for one
	Rebinds   []Time

	// These cover only the judged time.
	Lag                     Histogram // from each frame's capture until it was sent
	Received, Media, Repair int64     // packets of media, and bytes both ways; padding counts as repair
	// UplinkMedia and UplinkRepair are the parts of those that the speaker sent.
	UplinkMedia, UplinkRepair int64
	Crossed                   Crossed // between it and relays

	room     *Room
	clock    Clock
	ramp     *RampLag
	regional *link.Regional // nil without regions
	// unfiled frames go into Heard or Unplayed a second's worth at a time. One by one, each would miss the cache five times.
	unfiled []playing
}

type playing struct {
	at       Time
	number   uint32
	speaker  room.Speaker
	kind     rtc.Kind
	unplayed bool
}

// Tracks holds a timeline for each kind of media.
type Tracks = [rtc.Kinds]Timeline

// A Signal is what a speaker was told of the seats: a change, or else all their state.
type Signal struct {
	At    Time
	Event *room.Event
	Seats *room.Seats
}

var _ speaker.Observer = (*Speaker)(nil)

// Speaker adds the record of a client that is about to start. The result observes that client.
func (r *Room) Speaker(clock Clock, id room.Speaker, settings scenario.Link) *Speaker {
	s := &Speaker{
		ID: id, Link: settings, FirstOutage: Never, room: r, clock: clock,
		Heard: map[room.Speaker]*Tracks{}, Unplayed: map[room.Speaker]*Tracks{},
		Ignored: map[room.Speaker]Spans{}, IgnoredFrom: map[Source]Spans{}, Deliveries: map[string]*Tracks{},
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Speakers = append(r.Speakers, s)
	return s
}

// Suffers notes when the outages of the speaker's link fall. Call it before the speaker starts.
func (s *Speaker) Suffers(l *link.Link) {
	if at, ok := l.NextOutage(time.Time{}); ok {
		s.FirstOutage = s.clock.Of(at)
	}
}

// CountIn has the frames of the ramp counted. Call it before the speaker starts.
func (s *Speaker) CountIn(ramp *RampLag) { s.ramp = ramp }

// Sent records a frame's capture, and how late the lab was to send it.
func (s *Speaker) Sent(f speaker.Frame, captured, at time.Time) {
	t := s.clock.Of(captured)
	s.Captured[f.Kind].Set(f.Number, t)
	if s.clock.Judged().Has(t) {
		s.Lag.Add(at.Sub(captured))
	} else if t < 0 && s.ramp != nil {
		s.ramp.add(at.Sub(captured))
	}
}

// Delivered records when the link passed a frame on to a relay.
func (s *Speaker) Delivered(f speaker.Frame, relay string, offered, at time.Time) {
	s.Offered[f.Kind].Set(f.Number, s.clock.Of(offered))
	tracks := s.Deliveries[relay]
	if tracks == nil {
		tracks = new(Tracks)
		s.Deliveries[relay] = tracks
	}
	tracks[f.Kind].Set(f.Number, s.clock.Of(at))
}

// Played records when a frame was whole and decodable.
func (s *Speaker) Played(f speaker.Frame, at time.Time) {
	s.unfiled = append(s.unfiled, playing{s.clock.Of(at), f.Number, f.Speaker, f.Kind, false})
}

// Warm prefetches what Played reads.
func (s *Speaker) Warm() {
	prefetch.Of(&s.clock)
	prefetch.Of(&s.unfiled)
}

// file looks up each speaker's tracks once, as long as the room has no more speakers than seats.
func (s *Speaker) file() {
	type found struct {
		speaker room.Speaker
		tracks  *Tracks
	}
	var heard, unplayed [16]found
	for i := range s.unfiled {
		p := &s.unfiled[i]
		last, all := &heard[p.speaker%16], s.Heard
		if p.unplayed {
			last, all = &unplayed[p.speaker%16], s.Unplayed
		}
		if last.tracks == nil || last.speaker != p.speaker {
			*last = found{p.speaker, tracksOf(all, p.speaker)}
		}
		last.tracks[p.kind].Set(p.number, p.at)
	}
	s.unfiled = s.unfiled[:0]
}

func tracksOf(speakers map[room.Speaker]*Tracks, who room.Speaker) *Tracks {
	if speakers[who] == nil {
		speakers[who] = new(Tracks)
	}
	return speakers[who]
}

// Undecodable records a frame that is whole, and lacks the one before it.
func (s *Speaker) Undecodable(f speaker.Frame, at time.Time) {
	s.unfiled = append(s.unfiled, playing{s.clock.Of(at), f.Number, f.Speaker, f.Kind, true})
}

// ignoredGap is the longest pause within one span of discarded frames. It is longer than any frame.
const ignoredGap = 250 * time.Millisecond

// Discarded records that a relay forwarded a frame of a speaker who is muted or gone.
func (s *Speaker) Discarded(f speaker.Frame, relay string, at time.Time) {
	t, source := s.clock.Of(at), Source{f.Speaker, relay}
	s.Undecodable(f, at)
	s.Ignored[f.Speaker], s.IgnoredFrom[source] = extend(s.Ignored[f.Speaker], t), extend(s.IgnoredFrom[source], t)
}

// A Source is a speaker's frames as one relay forwards them.
type Source struct {
	Speaker room.Speaker
	Relay   string
}

func extend(spans Spans, t Time) Spans {
	if last := len(spans) - 1; last >= 0 && t-spans[last].To <= ignoredGap {
		spans[last].To = t
		return spans
	}
	return append(spans, Span{t, t})
}

// Told records a signal.
func (s *Speaker) Told(signal api.Signal, at time.Time) {
	switch t := s.clock.Of(at); {
	case signal.Event != nil || signal.Seats != nil:
		s.Signals = append(s.Signals, Signal{t, signal.Event, signal.Seats})
	case signal.Relays != nil:
		s.room.told(t, signal.Relays)
	case signal.Sites != nil:
		s.room.toldSites(t, signal.Sites)
	}
}

// Requested records a signaling request.
func (s *Speaker) Requested(_ string, at time.Time) { s.Requests = append(s.Requests, s.clock.Of(at)) }

// Followed records where the speaker's stream of signals comes from.
func (s *Speaker) Followed(host string, at time.Time) {
	s.Controls = visit(s.Controls, s.clock.Of(at), s.room.Hosts[host])
}

// AskedForKeyframe records a keyframe request.
func (s *Speaker) AskedForKeyframe(at time.Time) { s.Keyframes = append(s.Keyframes, s.clock.Of(at)) }

// Moved records the relay that the speaker sends to.
func (s *Speaker) Moved(relay string, at time.Time) {
	s.Relays = visit(s.Relays, s.clock.Of(at), relay)
}

// Rebound records a change of source port.
func (s *Speaker) Rebound(at time.Time) { s.Rebinds = append(s.Rebinds, s.clock.Of(at)) }

// Counted records a second's traffic, and files its frames.
func (s *Speaker) Counted(up, down speaker.Traffic, at time.Time) {
	s.file()
	judged := s.clock.Judged().Has(s.clock.Of(at))
	if s.regional != nil {
		s.countCrossed(judged)
	}
	if judged {
		s.Received += int64(down.Packets)
		s.Media += int64(up.Media + down.Media)
		s.Repair += int64(up.Repair + up.Padding + down.Repair + down.Padding)
		s.UplinkMedia += int64(up.Media)
		s.UplinkRepair += int64(up.Repair + up.Padding)
	}
}
