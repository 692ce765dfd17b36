package edge

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

func TestViewersGetOnlyTheMixOfABundledPart(t *testing.T) {
	withOrigin(t, func(o *origin) {
		var table feed.Bundle
		table.Add(feed.SpeakerMedia, 0, "", []byte("secret"))
		table.Add(feed.Rendition, 0, "", []byte("<0>"))
		b := pack.NewBuilder(feed.PackID{})
		ref := b.AddBundle(pack.Label{}, table, []byte("secret<0>"))
		data := slices.Concat(b.Finish().Chunks...)
		entries, _ := pack.Contents(ref.Pack, data)
		for _, e := range append(entries, pack.Entry{Ref: ref}) {
			o.saved.Store(e.Ref, pack.Slice(data, e.Ref))
		}
		o.head.Recent, o.head.Next = []feed.Ref{ref}, 1
		o.mix(1)
		get := o.edge()
		for file, want := range map[string]string{"0.0.m4s": "<0>", "0.m4s": "<0><1>"} {
			if r := get("r/" + file); r.Code != http.StatusOK || r.Body.String() != want {
				t.Errorf("%s: %d %q, want %q", file, r.Code, r.Body, want)
			}
		}
	})
}

// Each route is asked for all that it could have, whole and by ranges, from parts that the head lists and from those in its index.
func TestNoRouteOfAnEdgeServesTheQuarantine(t *testing.T) {
	withOrigin(t, func(o *origin) {
		o.recordBundles(30)
		routes := o.routes()
		files := []string{recordingName, recordingName + "?from=3&to=9", thumbnailName, thumbnailName + "?t=7"}
		for _, folder := range []string{"", "1/", "2/", "9/", keyframesFolder + "/", "quarantine/"} {
			for segment := range 30 {
				for _, name := range []string{"%d.m4s", "%d.0.m4s", "%d.1.m4s"} {
					files = append(files, folder+fmt.Sprintf(name, segment))
				}
			}
			files = append(files, folder+initName, folder+liveName, folder+replayName, folder+"2-pcmu.mkv")
		}
		served := 0
		for _, file := range files {
			for _, header := range []http.Header{nil, {"Range": {"bytes=1-"}}, {"Range": {"bytes=-500"}}, {"Range": {"bytes=0-99999999"}}} {
				w := ask(routes, http.MethodGet, "/live/r/"+file, header)
				if served += w.Body.Len(); bytes.Contains(w.Body.Bytes(), []byte(unverified[1:8])) {
					t.Fatalf("%s with %v has quarantined media", file, header)
				}
			}
		}
		if served < 60*len(eventfulFragment(0)) {
			t.Errorf("only %d bytes were served", served)
		}
	})
}
