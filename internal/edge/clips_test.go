package edge

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/abema/go-mp4"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

func eventfulFragment(part feed.Part) []byte {
	return append(media.AppendTiles(nil, uint64(part), 15, nil), textFragment(part)...)
}

func (o *origin) saveBundle(table feed.Bundle, data []byte) feed.Ref {
	o.packs++
	b := pack.NewBuilder(feed.PackID{Writer: 1, Seq: o.packs})
	ref := b.AddBundle(pack.Label{}, table, data)
	saved := slices.Concat(b.Finish().Chunks...)
	entries, _ := pack.Contents(ref.Pack, saved)
	for _, e := range append(entries, pack.Entry{Ref: ref}) {
		o.saved.Store(e.Ref, pack.Slice(saved, e.Ref))
	}
	return ref
}

// unverified is in the quarantine of each part that recordBundles commits.
const unverified = "unverified speech"

// recordBundles commits seconds of parts as a real room has them: with events, in bundles, and every tenth with a thumbnail.
func (o *origin) recordBundles(seconds int) {
	o.head.Init = o.save(synthetic.NewEngine(feed.Standard).Init())
	places := map[feed.Part]feed.MixPlace{}
	for range seconds * feed.PartsPerSegment {
		if page := o.head.NextPage(); page != nil {
			page = o.head.WithSampleTables(page, func(p feed.Part) []byte { return media.AppendSampleTable(nil, eventfulFragment(p)) })
			o.head.Fold(o.save(o.head.WithMixes(page, func(p feed.Part) feed.MixPlace { return places[p] })))
		}
		var table feed.Bundle
		mix, second, kind := eventfulFragment(o.head.Next), fmt.Append(nil, "picture ", o.head.Next), feed.SpeakerMedia
		if o.head.Next%10 == 0 {
			kind = feed.Thumbnail
		}
		table.Add(feed.Rendition, 0, "", mix)
		table.Add(feed.Quarantine, 0, "", []byte(unverified))
		table.Add(kind, 0, "", second)
		places[o.head.Next] = table.MixPlace()
		o.head.Recent = append(o.head.Recent, o.saveBundle(table, slices.Concat(mix, []byte(unverified), second)))
		o.head.Next, o.head.Bytes = o.head.Next+1, 1
	}
	o.commit()
}

func TestAnHourOfBundlesOpensFromItsIndexAloneAndAClipCostsNoMore(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.recordBundles(3600)
		o.storeDelay.Store(int64(30 * time.Millisecond))
		routes, start := o.routes(), time.Now()
		ask(routes, http.MethodHead, recordingPath, nil)
		opened := o.fetches.Load()
		o.t.Logf("an hour opens in %v, with %d reads of 30 ms", time.Since(start), opened)
		if ask(routes, http.MethodHead, recordingPath+"?from=1000&to=3000", nil); opened > 3600/4+40 || o.fetches.Load() > opened {
			o.t.Errorf("the index took %d reads, and a clip's %d more", opened, o.fetches.Load()-opened)
		}
		o.storeDelay.Store(0)
		expectMovie(o.t, ask(routes, http.MethodGet, recordingPath+"?to=100", nil).Body.Bytes(), 100)
	})
}

func TestAClipIsAMovieOfWholeSegments(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.recordBundles(30)
		routes := o.routes()
		for query, want := range map[string]string{
			"from=10&to=12": "2 s from 1:150", "from=10.5&to=11.1": "2 s from 1:150",
			"from=28": "2 s from 1:420", "from=29&to=1e99": "1 s from 1:435",
			"from=30": "404", "from=5&to=5": "400", "from=-1": "400", "to=NaN": "400", "from=1:30": "400", "from=1e99": "404",
		} {
			w := ask(routes, http.MethodGet, recordingPath+"?"+query, nil)
			got := fmt.Sprint(w.Code)
			if movie, err := mp4.Probe(bytes.NewReader(w.Body.Bytes())); w.Code == http.StatusOK && err == nil {
				video := movie.Tracks[0]
				got = fmt.Sprintf("%d s from %s",
					movie.Duration/uint64(movie.Timescale), w.Body.Bytes()[video.Chunks[0].DataOffset:][:video.Samples[0].Size])
			}
			if got != want {
				o.t.Errorf("%s gives %s, want %s", query, got, want)
			}
		}
		expectMovie(o.t, ask(routes, http.MethodGet, recordingPath, nil).Body.Bytes(), 30)
	})
}

func TestAThumbnailIsTheLatestByItsTime(t *testing.T) {
	withOrigin(t, func(o *origin) {
		routes := o.routes()
		get := func(query string) string {
			w := ask(routes, http.MethodGet, "/live/r/"+thumbnailName+query, nil)
			return fmt.Sprintf("%d %.10s", w.Code, w.Body)
		}
		o.record(2)
		if got := get(""); got[:3] != "404" {
			o.t.Errorf("a feed with no thumbnail gives %s", got)
		}
		o.recordBundles(28)
		for query, want := range map[string]string{
			"": "200 picture 50", "?t=9.9": "200 picture 10", "?t=10": "200 picture 20", "?t=x": "400 from, to a",
		} {
			if got := get(query); got != want {
				o.t.Errorf("%q gives %s, want %s", query, got, want)
			}
		}
	})
}
