package edge

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/abema/go-mp4"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// giveUp loses the packs of some recorded parts, lists them as a forced recovery does, and returns their bytes.
func (o *origin) giveUp(parts ...feed.Part) map[feed.Ref]any {
	ctx, lost, writer := o.t.Context(), map[feed.Ref]any{}, ledger.Writer{Settled: o.packs + 1}
	for _, part := range parts {
		ref, err := feed.Locate(&o.head, part, func(ref feed.Ref) ([]byte, error) { return o.fetch(ctx, ref) })
		if err != nil {
			o.t.Fatal(err)
		}
		writer.ID, writer.Missing = ref.Pack.Writer, append(writer.Missing, ledger.Span{From: ref.Pack.Seq, To: ref.Pack.Seq + 1})
		lost[ref], _ = o.saved.LoadAndDelete(ref)
	}
	if err := ledger.CloseWriter(ctx, o.ledger, writer); err != nil {
		o.t.Fatal(err)
	}
	return lost
}

// recoveredRoutes starts an edge of a cell that has been recovered.
func (o *origin) recoveredRoutes() http.Handler {
	s := o.start(nil)
	s.downloads.layouts.givenUp = func() *bucket.GivenUp { return bucket.NewGivenUp(o.ledger, nil) }
	return s.routes()
}

// expectFrames checks that a track of a file has the frames of some parts, each at its time, and no others.
// The first frame of a file with no first part lies at the file's start.
func expectFrames(t *testing.T, file []byte, trackID uint32, first, end feed.Part, lacking ...feed.Part) {
	t.Helper()
	movie, err := mp4.Probe(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	var want []uint64
	for part := first; part < end; part++ {
		for frame := feed.Standard.FirstFrame(part); frame < feed.Standard.FirstFrame(part+1) && !slices.Contains(lacking, part); frame++ {
			want = append(want, frame)
		}
	}
	track, ticks, i := movie.Tracks[trackID-1], uint64(0), 0
	if len(track.Samples) != len(want) {
		t.Fatalf("track %d has %d samples, want %d", trackID, len(track.Samples), len(want))
	}
	for _, chunk := range track.Chunks {
		rest := file[chunk.DataOffset:]
		for _, sample := range track.Samples[i:][:chunk.SamplesPerChunk] {
			at := float64(feed.Standard.FirstFrame(first)) + float64(ticks)*15/float64(track.Timescale)
			if got := string(rest[:sample.Size]); got != fmt.Sprint(trackID, ":", want[i]) || i > 0 && math.Abs(at-float64(want[i])) > 0.51 {
				t.Fatalf("track %d has the sample %q at frame %.1f, want frame %d", trackID, got, at, want[i])
			}
			rest, ticks, i = rest[sample.Size:], ticks+uint64(sample.TimeDelta), i+1
		}
	}
}

func TestADownloadGoesOnPastAPartThatARecoveryGaveUp(t *testing.T) {
	for name, c := range map[string]struct{ lost, withoutVideo []feed.Part }{
		"an early segment":    {[]feed.Part{10, 11}, []feed.Part{10, 11}},
		"the first segment":   {[]feed.Part{0, 1}, []feed.Part{0, 1}},
		"a keyframe's part":   {[]feed.Part{10}, []feed.Part{10, 11}},
		"a segment's end":     {[]feed.Part{11}, []feed.Part{11}},
		"one of the last":     {[]feed.Part{118}, []feed.Part{118, 119}},
		"several, with a gap": {[]feed.Part{20, 21, 22, 23, 40, 41}, []feed.Part{20, 21, 22, 23, 40, 41}},
	} {
		t.Run(name, func(t *testing.T) {
			withOrigin(t, func(o *origin) {
				o.record(60)
				whole := ask(o.routes(), http.MethodGet, recordingPath, nil)
				o.giveUp(c.lost...)
				routes := o.recoveredRoutes()
				for query, parts := range map[string][2]feed.Part{"": {0, 120}, "?from=4&to=30": {8, 60}} {
					got := ask(routes, http.MethodGet, recordingPath+query, nil)
					if length := got.Header().Get("Content-Length"); got.Code != http.StatusOK || length != fmt.Sprint(got.Body.Len()) {
						o.t.Fatalf("got %d, with %d of %s bytes", got.Code, got.Body.Len(), length)
					}
					if got.Header().Get("ETag") == whole.Header().Get("ETag") {
						o.t.Error("the file has the ETag of the whole recording")
					}
					expectFrames(o.t, got.Body.Bytes(), media.VideoTrack, parts[0], parts[1], c.withoutVideo...)
					expectFrames(o.t, got.Body.Bytes(), media.AudioTrack, parts[0], parts[1], c.lost...)
				}
			})
		})
	}
}

func TestAClipOfOnlyLostPartsIsNotFound(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.record(20)
		o.giveUp(10, 11)
		if got := ask(o.recoveredRoutes(), http.MethodGet, recordingPath+"?from=5&to=6", nil); got.Code != http.StatusNotFound {
			o.t.Errorf("got %d", got.Code)
		}
	})
}

func TestAThumbnailInAGapIsNotFoundAndTheOthersAreServed(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.recordBundles(30)
		lost := o.giveUp(22, 59)
		o.saved.Range(func(ref, _ any) bool { // The tracks of a bundle go with it.
			for part := range lost {
				if ref.(feed.Ref).Pack == part.Pack {
					o.saved.Delete(ref)
				}
			}
			return true
		})
		routes := o.recoveredRoutes()
		for query, want := range map[string]int{"": 404, "?t=12": 404, "?t=10": 200, "?t=15": 200} {
			if got := ask(routes, http.MethodGet, "/live/r/"+thumbnailName+query, nil); got.Code != want {
				o.t.Errorf("%q gives %d, want %d: %s", query, got.Code, want, got.Body)
			}
		}
	})
}

func TestAPartThatTurnsUpAfterARecoveryIsInTheDownload(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.record(20)
		for ref, data := range o.giveUp(10) {
			o.saved.Store(ref, data)
		}
		expectMovie(o.t, ask(o.recoveredRoutes(), http.MethodGet, recordingPath, nil).Body.Bytes(), 20)
	})
}

func TestAnyClipAndRangeOfARecordingWithAnyLostPartsIsWhole(t *testing.T) {
	const segments = 24
	for seed := range uint64(40) {
		withOrigin(t, func(o *origin) {
			random := rand.New(rand.NewPCG(seed, 0))
			var lost, withoutVideo []feed.Part
			for part := range feed.Part(2 * segments) {
				if random.IntN(6) == 0 || seed%4 == 0 && part == 2*segments-1 {
					lost, withoutVideo = append(lost, part), append(withoutVideo, part, part|1)
				}
			}
			o.record(segments)
			o.giveUp(lost...)
			routes, from := o.recoveredRoutes(), random.IntN(segments-6)
			to := from + 6 + random.IntN(segments-5-from)
			for query, parts := range map[string][2]int{"": {0, segments}, fmt.Sprintf("?from=%d&to=%d", from, to): {from, to}} {
				file := ask(routes, http.MethodGet, recordingPath+query, nil).Body.Bytes()
				expectFrames(o.t, file, media.VideoTrack, feed.Part(2*parts[0]), feed.Part(2*parts[1]), withoutVideo...)
				expectFrames(o.t, file, media.AudioTrack, feed.Part(2*parts[0]), feed.Part(2*parts[1]), lost...)
				for range 10 {
					first := random.IntN(len(file))
					last := first + random.IntN(len(file)-first)
					got := ask(routes, http.MethodGet, recordingPath+query, http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", first, last)}})
					if !bytes.Equal(got.Body.Bytes(), file[first:last+1]) {
						o.t.Fatalf("seed %d: bytes %d to %d of %q differ from the whole file's", seed, first, last, query)
					}
				}
			}
		})
	}
}

func TestADownloadLosesItsGapAsSoonAsThePartIsBack(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.record(20)
		lost, routes := o.giveUp(10), o.recoveredRoutes()
		ask(routes, http.MethodGet, recordingPath+"?to=3", nil) // This layout is cached, since it ends before the gap.
		expectFrames(o.t, ask(routes, http.MethodGet, recordingPath, nil).Body.Bytes(), media.AudioTrack, 0, 40, 10)
		for ref, data := range lost {
			o.saved.Store(ref, data)
		}
		expectMovie(o.t, ask(routes, http.MethodGet, recordingPath, nil).Body.Bytes(), 20)
	})
}

func TestTheReplayMarksASegmentAsAGapForAsLongAsItLacksAPart(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.head.Gapped = true
		o.record(20)
		lost, routes := o.giveUp(0, 11), o.recoveredRoutes()
		gaps := func() string {
			replay := ask(routes, http.MethodGet, strings.Replace(recordingPath, recordingName, replayName, 1), nil).Body.String()
			return fmt.Sprint(strings.Count(replay, "#EXTINF"), regexp.MustCompile(`GAP\n.*\n.*`).FindAllString(replay, -1))
		}
		if got := gaps(); got != "20 [GAP\n#EXTINF:1.000,\n0.m4s GAP\n#EXTINF:1.000,\n5.m4s]" {
			o.t.Errorf("the replay has the segments and gaps %q", got)
		}
		for ref, data := range lost {
			o.saved.Store(ref, data)
		}
		if got := gaps(); got != "20 []" {
			o.t.Errorf("with the parts back, it has %q", got)
		}
	})
}
