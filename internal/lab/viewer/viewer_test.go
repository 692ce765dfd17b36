package viewer

import (
	"bufio"
	"bytes"
	"context"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/record"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

func ms(n int) time.Duration { return time.Duration(n) * time.Millisecond }

func span(from, to int) record.Span { return record.Span{From: ms(from), To: ms(to)} }

var toTheMillisecond = cmp.Comparer(func(a, b time.Duration) bool { return (a - b).Abs() < time.Millisecond })

// The playlist first spans its hold-back at 2.6 s, so a viewer that starts then shows each moment 2.6 s after its
// capture. The part that ends at 10 s is due at 10.6 s, and the viewer needs it at 12.1 s.
func TestAPauseInTheFeed(t *testing.T) {
	for _, c := range []struct {
		name          string
		pause, outage record.Span
		want          record.Viewer
	}{
		{name: "is hidden by the hold-back", pause: span(10500, 12100)},
		{
			name: "stalls the player for the rest", pause: span(10500, 12600),
			want: record.Viewer{Stalls: []record.Span{span(12100, 12600)}},
		},
		{
			// It falls to 4.6 s behind, and wins back a second in every five.
			name: "is won back at 1.2 times speed", pause: span(10500, 14100),
			want: record.Viewer{
				Stalls:     []record.Span{span(12100, 14100)},
				Excursions: []record.Excursion{{Span: span(13500, 17100), Behind: ms(4600)}},
			},
		},
		{
			name: "is never skipped outside an outage", pause: span(10500, 16100), outage: span(0, 16000),
			want: record.Viewer{
				Stalls:     []record.Span{span(12100, 16100)},
				Excursions: []record.Excursion{{Span: span(13500, 29100), Behind: ms(6600)}},
			},
		},
		{
			name: "in an outage, makes a viewer who is over 4 s behind jump", pause: span(10500, 14100), outage: span(10500, 24100),
			want: record.Viewer{
				Stalls:     []record.Span{span(12100, 14100)},
				Excursions: []record.Excursion{{Span: span(13500, 14100), Behind: ms(4600)}},
				Jumps:      []record.Jump{{At: ms(14100), By: ms(2000)}},
			},
		},
		{
			name: "in an outage, makes a viewer who was held for over 3 s jump", pause: span(10500, 20100), outage: span(10500, 30100),
			want: record.Viewer{
				Stalls:     []record.Span{span(12100, 20100)},
				Excursions: []record.Excursion{{Span: span(13500, 20100), Behind: ms(10600)}},
				Jumps:      []record.Jump{{At: ms(20100), By: ms(8000)}},
			},
		},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage()
				s.pause = c.pause
				s.outages.Set(record.Spans{c.outage})
				got := s.watch(t, s.audience(t, "edge-0"), 1, span(1600, 30000))
				if got.Running != ms(2600) || got.FirstPicture.Quantile(1) != 0 {
					t.Errorf("the feed ran at %v, and the first picture took %v", got.Running, got.FirstPicture.Quantile(1))
				}
				story := append(got.Troubled, record.Viewer{})[0]
				rest := cmpopts.IgnoreFields(story, "Number", "Stay", "FirstPicture", "Visits", "Failure")
				if diff := cmp.Diff(c.want, story, rest, toTheMillisecond); diff != "" {
					t.Error(diff)
				}
			})
		})
	}
}

func TestAViewerLeavesAnEdgeWhoseAnswerIs750msOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		s.silent = map[string]record.Span{"edge-0": span(10500, 60000)}
		a := s.audience(t, "edge-0", "edge-1")
		s.clock.Reach(t.Context(), ms(2600))
		v := a.newViewer(1)
		v.visit(0)
		for s.clock.Now() < ms(15000) {
			v.step(t.Context())
			v.catchUp()
		}
		v.hangUp()
		if want := (record.Visit{At: ms(10600 + 750), Node: "edge-1"}); v.visits[len(v.visits)-1] != want || v.story.Troubled() {
			t.Errorf("it visited %v, want last %v and no trouble: %+v", v.visits, want, v.story)
		}
	})
}

func TestAViewerThatFallsOutOfThePlaylistSkipsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		s.window, s.pause = 2, span(10500, 14100) // The viewer has half of a segment that is then listed nowhere but in the replay.
		got := s.watch(t, s.audience(t, "edge-0"), 1, span(0, 30000))
		if story := got.Troubled[0]; len(story.Jumps) > 0 || len(story.Stalls) != 1 {
			t.Errorf("want one stall and no jump: %+v", story)
		}
	})
}

func TestTheProbeRejoinsLikeAnyViewerAndStillReadsEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		s.pause = span(10500, 20100)
		s.outages.Set(record.Spans{span(10500, 30100)})
		a := s.audience(t, "edge-0")
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		parts := a.Probe(ctx)
		story := a.Record().Troubled[0]
		if want := []record.Jump{{At: ms(20100), By: ms(8000)}}; !cmp.Equal(story.Jumps, want, toTheMillisecond) || len(story.Stalls) != 1 {
			t.Errorf("want one stall and the jump %v: %+v", want, story)
		}
		parts = slices.CompactFunc(parts, func(a, b record.Part) bool { return a.Segment == b.Segment })
		if len(parts) != 29 {
			t.Errorf("it read %d segments of 29", len(parts))
		}
	})
}

func TestAProbeThatIsHeldBeforeItsFirstPictureStillReadsEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		s.missing = func(string) bool { return s.clock.Now() < ms(8400) }
		a := s.audience(t, "edge-0", "edge-1")
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		parts := a.Probe(ctx)
		if story := a.Record().Troubled[0]; story.FirstPicture < ms(8400) || len(story.Excursions) > 0 {
			t.Errorf("want a late first picture, at the live end: %+v", story)
		}
		parts = slices.CompactFunc(parts, func(a, b record.Part) bool { return a.Segment == b.Segment })
		if len(parts) != 29 {
			t.Errorf("it read %d segments of 29", len(parts))
		}
	})
}

func TestAViewerOnALinkAsksAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		a := s.audience(t, "edge-0")
		s.clock.Reach(t.Context(), ms(5000))
		v := a.newViewer(1)
		v.link = link.New(scenario.Link{}, 0, time.Now())
		defer v.hangUp()
		v.step(t.Context())
		v.step(t.Context())
		want := "2.0.m4s 2.1.m4s 3.0.m4s 3.1.m4s index.m3u8?_HLS_msn=4&_HLS_part=0"
		if got := strings.ReplaceAll(strings.Join(v.conn.asked, " "), "/live/room/", ""); got != want {
			t.Errorf("with the initialization section it asked for %q, want %q", got, want)
		}
		for conn := v.conn; s.clock.Now() < ms(15000); v.step(t.Context()) {
			if v.conn != conn || len(v.story.Stalls) > 0 {
				t.Fatalf("at %v it had lost its connection (%s), or met trouble: %+v", s.clock.Now(), v.failure, v.story)
			}
		}
	})
}

func TestEveryByteIsCompared(t *testing.T) {
	for _, c := range []struct {
		name                    string
		live, after, lost, want string
	}{
		{name: "nothing differs"},
		{name: "a part at one edge", live: "7.1.m4s", want: "part 7.1"},
		{name: "a part after the restart", after: "7.1.m4s", want: "part 7.1"},
		{name: "a segment from its parts", after: "7.m4s", want: "segment 7"},
		{name: "a part is lost", lost: "7.0.m4s", want: "part 7.0"},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newStage()
				s.falsify = func(edge, file string) bool {
					return file == c.live && edge == "edge-1" || file == c.after && s.clock.Now() >= ms(12000)
				}
				s.missing = func(file string) bool { return file == c.lost && s.clock.Now() >= ms(12000) }
				a := s.audience(t, "edge-0", "edge-1")
				got := s.watch(t, a, 8, span(0, 12000))
				a.ReadBack(t.Context())

				var wrong []string
				for file, copies := range got.Files {
					if len(copies.Prints) != 1 || copies.Lost != "" {
						wrong = append(wrong, file.String())
					}
				}
				if all := strings.Join(wrong, ", "); !strings.Contains(all, c.want) || (all == "") != (c.want == "") {
					t.Errorf("found %q wrong, want %q", all, c.want)
				}
				if want := (record.Replay{Count: 11}); *got.Replay != want {
					t.Errorf("the replay was %+v, want %+v", *got.Replay, want)
				}
			})
		})
	}
}

const anchored = `#EXTM3U
#EXT-X-TARGETDURATION:1
#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=1
#EXT-X-PART-INF:PART-TARGET=0.5
#EXT-X-MEDIA-SEQUENCE:4
#EXT-X-MAP:URI="init.mp4"
#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:04Z
#EXTINF:1,
4.m4s
#EXT-X-PROGRAM-DATE-TIME:1970-01-01T00:00:20Z
#EXT-X-PART:DURATION=0.5,URI="5.0.m4s"
`

var (
	base  = &url.URL{Path: "/live/room/index.m3u8"}
	epoch = record.Clock{Zero: time.Unix(0, 0)}
)

func TestAnOpenSegmentKeepsItsOwnDate(t *testing.T) {
	l, err := parseListing([]byte(anchored), base, epoch)
	if err != nil {
		t.Fatal(err)
	}
	want := piece{record.File{Segment: 5}, "/live/room/5.0.m4s", span(20000, 20500), true, record.File{Segment: 5, Part: 1}}
	if l.pieces[1] != want {
		t.Errorf("got %+v, want %+v", l.pieces[1], want)
	}
}

func FuzzListing(f *testing.F) {
	f.Add([]byte(anchored))
	f.Fuzz(func(_ *testing.T, body []byte) {
		if l, err := parseListing(body, base, epoch); err == nil && l.running() {
			_, from := l.start()
			l.from(from)
		}
	})
}

func FuzzAnswer(f *testing.F) {
	f.Add([]byte("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"))
	f.Add([]byte("HTTP/1.1 503 Busy\r\nConnection: close\r\n\r\n2\r\nno\r\n0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, answer []byte) {
		c := connection{reader: bufio.NewReader(bytes.NewReader(answer))}
		if body, err := c.answer(); err == nil && body.Len() > len(answer) {
			t.Errorf("read a body of %d bytes from %d", body.Len(), len(answer))
		}
	})
}

func TestTheProbeHasItsHoldBackAgainAfterAHoleInTheFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage()
		s.hole = record.Span{From: 10 * time.Second, To: 25 * time.Second}
		s.outages.Set(record.Spans{{From: s.hole.From, To: s.hole.To + 10*time.Second}})
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		a := s.audience(t, "edge")
		a.Probe(ctx)
		behind := a.Record().Behind.Max(record.Span{From: 38 * time.Second, To: 42 * time.Second})
		if behind < 2*time.Second || behind > record.MaxBehind {
			t.Errorf("the probe ends %v behind capture, and the hold-back is 2 s", behind)
		}
	})
}
