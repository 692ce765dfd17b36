package control

import (
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

func TestARoomWhoseEndIsWrittenAfterALaterOneIsListed(t *testing.T) {
	t.Parallel()
	f, ctx := newFront(t, Config{}), t.Context()
	slow, _ := f.show(0)
	prompt, _ := f.show(0)
	s := f.servers[0]
	var cursor catalog.Cursor
	var listed []room.ID
	readPage := func() int {
		page, refusal := s.ownRecordings(ctx, cursor, 1)
		if refusal != nil {
			t.Fatal(refusal)
		}
		for _, r := range page.Recordings {
			cursor.Advance(r.Cursor)
			listed = append(listed, r.ID)
		}
		return len(page.Recordings)
	}
	decided := s.clock.Now()
	must(f.operator.EndRoom(ctx, prompt))
	readPage()
	end := &Request{Room: slow, Key: "key", Change: room.Change{Op: room.End, By: room.Host}}
	must(0, NewBatcher(s.cell, s.admission).Decide(ctx, f.kv, func() clock.Time { return decided }, []*Request{end}))
	refused(t, api.Ended)(f.operator.Room(ctx, slow))
	for readPage() > 0 {
		if len(listed) > 3 {
			t.Fatalf("the pages do not end: %v", listed)
		}
	}
	if listed[0] != prompt || !slices.Contains(listed, slow) {
		t.Errorf("the pages have %v, and must have %s and then %s", listed, prompt, slow)
	}
}
