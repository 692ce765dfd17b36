package check

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

// A comeback is two speakers who are on air for a minute. The guest's link stalls from 18 to 20 s, and again from 38 s.
type comeback struct {
	muted           bool        // the sender's video, throughout
	talks, received record.Span // the capture times of the sender's audio, and of the frames that arrive, 100 ms later
}

// noShows returns how often the guest was not back by 23 s: as a sender, as a listener, and in the feed.
func (c comeback) noShows() (count [3]int) {
	for role, sends := range []int{1, 0} {
		r := &record.Room{}
		s := &study{verdicts: verdicts{}, record: r, room: new(roomTally), judged: during(15, 39), mixed: map[room.Speaker]*record.Tracks{}}
		for i := range 2 {
			who := r.Speaker(record.Clock{}, room.Host+room.Speaker(i), scenario.Link{})
			tally := speakerTally{ID: who.ID, Intervals: []onAirInterval{{Span: during(0, 60)}}}
			if i == sends && c.muted {
				tally.Dark = record.Spans{always}
			}
			arrived := new(record.Tracks)
			for n := range uint32(3000) {
				for kind := range rtc.Kind(rtc.Kinds) {
					at := sec(0.02) * record.Time(n)
					if kind == rtc.Audio && !c.talks.Has(at) {
						continue
					}
					if who.Captured[kind].Set(n, at); i != sends || c.received.Has(at) && (kind == rtc.Audio || !c.muted) {
						arrived[kind].Set(n, at+sec(0.1))
					}
				}
			}
			s.room.Speakers, s.due, s.mixed[who.ID] = append(s.room.Speakers, tally), append(s.due, dueFrames(who, tally.Dark)), arrived
		}
		host, guest := r.Speakers[0], r.Speakers[1]
		host.Heard[guest.ID], guest.Heard[host.ID] = s.mixed[guest.ID], s.mixed[host.ID]
		guest.FirstOutage, guest.Link.Stall = sec(18), scenario.Outage{Every: sec(20), For: sec(2)}
		s.noteComebacks(1)
		s.noteReturnsToFeed(1)
		count[role], count[2] = len(s.room.Unheard), count[2]+len(s.room.Unmixed)
	}
	return count
}

func TestASpeakerWithMutedVideoMustBeBackWithTheirNextWords(t *testing.T) {
	for name, test := range map[string]struct {
		comeback
		late bool
	}{
		"a camera that is back after 2.8 s":            {comeback{false, record.Span{}, during(22.8, 60)}, false},
		"one that is back after 3 s":                   {comeback{false, record.Span{}, during(23, 60)}, true},
		"speech that is back after 2.8 s":              {comeback{true, always, during(22.8, 60)}, false},
		"speech that is back after 3 s":                {comeback{true, always, during(23, 60)}, true},
		"speech that ends after 2.5 s, and is lost":    {comeback{true, during(0, 22.5), record.Span{}}, true},
		"a silence of 6 s, and then speech":            {comeback{true, during(26, 60), always}, false},
		"a silence, and its first half second lost":    {comeback{true, during(26, 60), during(26.5, 60)}, true},
		"a silence that outlasts the next stall":       {comeback{true, during(41, 60), always}, false},
		"speech in the first second, and then no more": {comeback{true, during(0, 21), record.Span{}}, false},
	} {
		var want [3]int
		if test.late {
			want = [3]int{1, 1, 1}
		}
		if got := test.noShows(); got != want {
			t.Errorf("%s: the guest was late %v times as a sender, as a listener and in the feed, want %v", name, got, want)
		}
	}
}

func TestNoSilenceExcusesASpeakerWhoIsNotBack(t *testing.T) {
	late := [3]int{1, 1, 1}
	for from := 22.0; from < 37; from += 0.25 {
		if got := (comeback{true, during(from, from+0.1), record.Span{}}).noShows(); got != late {
			t.Errorf("a guest whose one word at %v s is lost was late %v times", from, got)
		}
		// A speaker whose camera is on, or who talks all along, gets no more than the 3 s.
		for _, c := range []comeback{{false, during(from, 60), during(from+1, 60)}, {true, always, during(from+1, 60)}} {
			if got := c.noShows(); got != late {
				t.Errorf("%+v was late %v times", c, got)
			}
		}
	}
}
