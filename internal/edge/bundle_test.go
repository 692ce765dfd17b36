package edge

import (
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
