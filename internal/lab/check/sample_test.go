package check

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// A sample is the record of a real run that kept every promise, for a test to spoil. See testdata/sample.yaml.
type sample struct {
	*record.Archive
	record.Run
	lag record.Histogram

	quiet  *record.Room // four good links and a poor one, and no seat changes
	busy   *record.Room // with kicks and mutes
	tunnel *record.Room // its guest's link has outages

	audience *record.Audience  // of the quiet room
	good     []*record.Speaker // in it
	poor     *record.Speaker

	// The run saved no tracks, so judge makes them up. See wholeTracks.
	saves         saving
	damaged       record.Span // in the track of the poor link's speaker
	quarantine    quarantining
	exposed       string
	tracksFailure string
	tracksUnread  bool
}

func loadSample(t *testing.T) *sample {
	t.Helper()
	archive, err := record.Load("testdata/worker-0.gob.gz")
	if err != nil {
		t.Fatal(err)
	}
	s := &sample{Archive: archive}
	if s.Scenario, err = scenario.Load("testdata/sample.yaml"); err != nil {
		t.Fatal(err)
	}
	for _, r := range s.Rooms {
		*map[string]**record.Room{"quiet": &s.quiet, "busy": &s.busy, "tunnel": &s.tunnel}[r.Group] = r
		nameMutingSides(r)
	}
	s.audience = s.Audiences[slices.IndexFunc(s.Audiences, func(a *record.Audience) bool { return a.Room == s.quiet.Name })]
	for _, who := range s.quiet.Speakers {
		if who.Link.Class() == scenario.Good {
			s.good = append(s.good, who)
		} else {
			s.poor = who
		}
	}
	return s
}

// nameMutingSides adds what the sample, which was recorded before format 6, lacks. No speaker in it is under two mutes at once.
func nameMutingSides(r *record.Room) {
	name := func(e *room.Event) {
		if e != nil && e.Op == room.Mute {
			e.Mutes = room.Mutes{Self: e.By == e.Speaker, Host: e.By != e.Speaker}
		}
	}
	for i := range r.Changes {
		name(&r.Changes[i].Event)
	}
	for _, who := range r.Speakers {
		for _, signal := range who.Signals {
			name(signal.Event)
		}
	}
}

// judge gives each room and each audience to a process of its own, and merges what they save.
func (s *sample) judge(t *testing.T) *report.Report {
	t.Helper()
	merged := NewTally(s.Scenario)
	carry := func(add func(*Tally)) {
		var saved bytes.Buffer
		tally := NewTally(s.Scenario)
		add(tally)
		if err := tally.Save(&saved); err != nil {
			t.Fatal(err)
		}
		if err := merged.Merge(&saved); err != nil {
			t.Fatal(err)
		}
	}
	for _, r := range s.Rooms {
		carry(func(t *Tally) { t.AddRoom(r) })
		if !s.tracksUnread {
			carry(func(t *Tally) { t.AddTracks(s.wholeTracks(r)) })
		}
	}
	for _, a := range s.Audiences {
		carry(func(t *Tally) { t.AddAudience(a) })
	}
	carry(func(t *Tally) { t.AddLag(s.lag) })
	return merged.Judge(s.Run)
}

// A planting spoils the sample, and says what must then be broken. If that is nothing, the run must pass.
type planting struct {
	name  string
	plant func(*sample)
	want  clause
}

var nothing clause

func expect(t *testing.T, plantings []planting) {
	for _, p := range plantings {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			s := loadSample(t)
			p.plant(s)
			r := s.judge(t)
			caught := p.want != nothing && !r.OK &&
				slices.ContainsFunc(r.Promises[p.want.promise].Breaches, func(b *report.Breach) bool { return b.Clause == p.want.says })
			if !caught && (p.want != nothing || !r.OK) {
				var text strings.Builder
				_ = r.WriteText(&text)
				t.Errorf("want %q broken, got:\n%s", p.want.says, &text)
			}
		})
	}
}

func sec(n float64) time.Duration { return time.Duration(n*1000+0.5) * time.Millisecond }

func during(from, to float64) record.Span { return record.Span{From: sec(from), To: sec(to)} }

var always = record.Span{From: -record.Never, To: record.Never}

// delay makes the frames that one speaker captured in span take so long to reach another.
func delay(from, to *record.Speaker, kind rtc.Kind, span record.Span, took time.Duration) {
	if to.Heard[from.ID] == nil {
		to.Heard[from.ID] = new(record.Tracks)
	}
	var played record.Timeline
	for number, captured := range from.Captured[kind].All() {
		at := to.Heard[from.ID][kind].At(number)
		if span.Has(captured) {
			at = captured + took
		}
		if at < record.Never/2 {
			played.Set(number, at)
		}
	}
	to.Heard[from.ID][kind] = played
}

// delayAll does that to all that the good speakers of the quiet room send each other.
func (s *sample) delayAll(kind rtc.Kind, span record.Span, took time.Duration) {
	for _, from := range s.good {
		for _, to := range s.good {
			if from != to {
				delay(from, to, kind, span, took)
			}
		}
	}
}

// unmix takes out of a feed the frames that some speakers captured in span.
func unmix(r *record.Room, kind rtc.Kind, span record.Span, speakers ...*record.Speaker) {
	for _, who := range speakers {
		captured := func(in record.Input) bool { return in.Speaker == who.ID && span.Has(who.Captured[kind].At(in.Frame)) }
		for i := range r.Feed {
			if part := &r.Feed[i]; kind == rtc.Video {
				part.Pictures = slices.DeleteFunc(part.Pictures, captured)
			} else {
				part.Sounds = slices.DeleteFunc(part.Sounds, func(in record.Sound) bool { return captured(in.Input) })
			}
		}
	}
}

// shift moves all of a speaker's frames of one kind within the quiet room's feed.
func (s *sample) shift(who *record.Speaker, kind rtc.Kind, by time.Duration) {
	var captured record.Timeline
	for number, at := range who.Captured[kind].All() {
		captured.Set(number, at-by)
	}
	who.Captured[kind] = captured
}

// fault adds one that is undone after 4 s. The nodes "relay" and "mixer" are those of the quiet room, and control-0 leads.
func (s *sample) fault(at float64, do scenario.Action, nodes ...string) *record.Fault {
	for i, node := range nodes {
		assignment := map[string][]record.Visit{"relay": s.quiet.Relays, "standby": s.quiet.Standbys, "mixer": s.quiet.Mixers}[node]
		if assignment != nil {
			nodes[i] = assignment[0].Node
		}
	}
	s.Faults = append(s.Faults, record.Fault{At: sec(at), Undone: sec(at + 4), Do: do, Nodes: nodes, Leader: "control-0"})
	return &s.Faults[len(s.Faults)-1]
}

// viewer adds a viewer of the quiet room, at edge-0 for the whole run.
func (s *sample) viewer() *record.Viewer {
	s.audience.Troubled = append(s.audience.Troubled, record.Viewer{
		Number: 99, Stay: during(0, 36), Visits: []record.Visit{{Node: "edge-0"}},
	})
	return &s.audience.Troubled[len(s.audience.Troubled)-1]
}

// change returns the busy room's last successful change of a kind within the judged time, with 6 s of it to spare.
func (s *sample) change(op room.Op) *record.Change {
	for i, c := range slices.Backward(s.busy.Changes) {
		if c.Op == op && c.Outcome == record.Done && during(0, 30).Has(c.Asked) {
			return &s.busy.Changes[i]
		}
	}
	panic("the sample has no " + op)
}

func speakerOf(r *record.Room, id room.Speaker) *record.Speaker {
	return r.Speakers[slices.IndexFunc(r.Speakers, func(s *record.Speaker) bool { return s.ID == id })]
}

// partAt returns the first part that begins at or after t.
func partAt(r *record.Room, t record.Time) *record.Part {
	return &r.Feed[slices.IndexFunc(r.Feed, func(p record.Part) bool { return p.Captured.From >= t })]
}

// request adds a change to the quiet room, at 20 s.
func (s *sample) request(c room.Change, outcome record.Outcome, took time.Duration) {
	r := record.Request{Asked: sec(20), Answered: sec(20) + took, Via: []string{"control-1"}, Outcome: outcome}
	s.quiet.Changes = append(s.quiet.Changes, record.Change{Request: r, Change: c})
}

// refuse adds a room that was not admitted, at 20 s.
func (s *sample) refuse(outcome record.Outcome, took time.Duration) {
	s.Rooms = append(s.Rooms, &record.Room{
		Name: "another", Group: "quiet", Opening: record.Request{Asked: sec(20), Answered: sec(20) + took, Outcome: outcome},
	})
}
