package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"testing"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// That build encoded a page as it is in memory.
func TestTheCatalogOfTheFirstBuildOfFormat6IsRead(t *testing.T) {
	b := pack.NewBuilder(feed.PackID{Writer: 1})
	var p page
	var root feed.Ref
	kept := Record{Key: KeyOf("kept"), Room: "kept", Head: feed.Head{Profile: feed.Standard, Ended: true}, Ended: 7}
	for _, s := range addEntries([]Record{kept, {Key: KeyOf("deleted")}}, b) {
		p[s.Key.digit(0)] = s
		wide, _ := binary.Append(nil, order, &p)
		root = b.Add(pack.Label{Kind: pack.CatalogPage}, wide)
	}
	data := bytes.Join(b.Finish().Chunks, nil)
	c := New(func(_ context.Context, ref feed.Ref) ([]byte, error) { return pack.Slice(data, ref), nil })
	_, found, err := c.Head(t.Context(), root, "kept")
	deleted, _ := c.Deleted(t.Context(), root, KeyOf("deleted"))
	if err != nil || !found || !deleted || HasTimeline(root) {
		t.Errorf("the recording is found: %v (%v), the deletion: %v, and a timeline: %v", found, err, deleted, HasTimeline(root))
	}
}
