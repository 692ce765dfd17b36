// Package check judges the record of a run against each promise of docs/reference/scenarios.md, one file to a promise.
//
// It judges in two steps, because a room's record is large and the faults may only be known afterwards, on another
// machine. A study reads a room where it was driven: it settles what is never excused, and boils the rest down to
// what went wrong and when. Tallies of such studies merge. A judgment then applies the faults' excuses to the
// merged tally. Nothing is sampled on the way but the verifying of the fixed work.
//
// The two steps are in study.go and judgment.go, and each promise's file has its share of both. What a fault excuses
// is in excuse.go and outage.go.
//
// It shares with the system the definition of the media and the words of the API, and no logic.
package check

import (
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/rtc"
)

// A Tally is what remains of records once all has been judged that no fault could excuse. Its methods are safe for
// concurrent use.
type Tally struct {
	scenario *scenario.Scenario

	mu      sync.Mutex
	sums    *sums
	studied map[string]*roomTally // the rooms that were added here, by name
}

// sums is the content of a tally.
type sums struct {
	Verdicts  verdicts
	Rooms     []*roomTally
	Audiences []*record.Audience
	Shared    map[string]map[record.File]*record.Copies // of the rooms that several processes watch
	Tracks    map[string]*record.SavedTracks            // by room

	Delays                            map[string]*[rtc.Kinds]record.Histogram // between good links, by group
	Routes                            routes
	FirstPictures                     record.Histogram
	Behind, SpeakerGaps, AnnounceGaps record.Peaks
	Arrivals                          arrivals
	Traffic                           [scenario.Worse + 1]traffic
	KeyframesMax                      int

	FramesDue, FramesSent int
	Shirker               string // an example of a speaker that sent too few
	SendLag, WakeLag      record.Histogram
}

func newSums() *sums {
	return &sums{
		Verdicts: verdicts{}, Shared: map[string]map[record.File]*record.Copies{}, Delays: map[string]*[rtc.Kinds]record.Histogram{},
		Tracks: map[string]*record.SavedTracks{}, Routes: routes{},
	}
}

// NewTally returns an empty tally for a run of the scenario.
func NewTally(s *scenario.Scenario) *Tally {
	return &Tally{scenario: s, sums: newSums(), studied: map[string]*roomTally{}}
}

// AddRoom takes in a room, admitted or not, whose speakers and probe have stopped. The record is not needed after.
func (t *Tally) AddRoom(r *record.Room) {
	found := studyRoom(t.scenario, r)
	t.add(found)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.studied[r.Name] = found.Rooms[0]
}

// AddTracks takes in what was read back of a room's saved tracks, in place of any earlier reading.
func (t *Tally) AddTracks(saved *record.SavedTracks) {
	t.add(&sums{Tracks: map[string]*record.SavedTracks{saved.Room: saved}})
}

// AddAudience takes in an audience, after its read-back if it makes one.
func (t *Tally) AddAudience(a *record.Audience) {
	s := newSums()
	if a.Replay != nil {
		s.Verdicts.replayNumbers(a)
	}
	if a.Shared {
		s.Shared[a.Room] = a.Files
	} else {
		s.Verdicts.saved(a.Room, a.Files)
	}
	rest := *a
	rest.Files, rest.Behind, rest.FirstPicture = nil, nil, record.Histogram{}
	if a.Running != record.Never {
		rest.Failure = ""
	}
	s.Audiences, s.Behind, s.FirstPictures = []*record.Audience{&rest}, a.Behind, a.FirstPicture
	t.add(s)
}

// AddLag takes in the scheduling lag of one process of the lab.
func (t *Tally) AddLag(lag record.Histogram) { t.add(&sums{WakeLag: lag}) }

// Save writes the tally, compressed.
func (t *Tally) Save(w io.Writer) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	compressed := gzip.NewWriter(w)
	if err := errors.Join(gob.NewEncoder(compressed).Encode(t.sums), compressed.Close()); err != nil {
		return fmt.Errorf("saving the tally: %w", err)
	}
	return nil
}

// Merge takes in a tally that another process saved.
func (t *Tally) Merge(r io.Reader) error {
	var other sums
	plain, err := gzip.NewReader(r)
	if err == nil {
		err = gob.NewDecoder(plain).Decode(&other)
	}
	if err != nil {
		return fmt.Errorf("reading a tally, which the same version of kitelab must have saved: %w", err)
	}
	t.add(&other)
	return nil
}

func (t *Tally) add(other *sums) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.sums
	s.Verdicts.merge(other.Verdicts)
	s.Rooms, s.Audiences = append(s.Rooms, other.Rooms...), append(s.Audiences, other.Audiences...)
	maps.Copy(s.Tracks, other.Tracks)
	for room, files := range other.Shared {
		s.addShared(room, files)
	}
	for group, delays := range other.Delays {
		if s.Delays[group] == nil {
			s.Delays[group] = new([rtc.Kinds]record.Histogram)
		}
		for kind := range delays {
			s.Delays[group][kind].Merge(delays[kind])
		}
	}
	s.Routes.merge(other.Routes)
	s.FirstPictures.Merge(other.FirstPictures)
	s.Behind.Merge(other.Behind)
	s.SpeakerGaps.Merge(other.SpeakerGaps)
	s.AnnounceGaps.Merge(other.AnnounceGaps)
	s.Arrivals.merge(other.Arrivals)
	for class := range s.Traffic {
		s.Traffic[class].add(other.Traffic[class])
	}
	s.KeyframesMax = max(s.KeyframesMax, other.KeyframesMax)
	s.addEffort(other)
}

// addEffort adds what tells whether the lab kept up.
func (s *sums) addEffort(other *sums) {
	s.FramesDue, s.FramesSent = s.FramesDue+other.FramesDue, s.FramesSent+other.FramesSent
	s.Shirker = max(s.Shirker, other.Shirker) // Any example will do.
	s.SendLag.Merge(other.SendLag)
	s.WakeLag.Merge(other.WakeLag)
}
