package publish

import (
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// sampleTables holds the sample tables of a room's last committed parts, until they go into an index page.
// It has none of the parts that another mixer committed. An edge reads those parts instead.
type sampleTables [3 * maxShare]struct {
	part  feed.Part
	table media.SampleTable
	mix   feed.MixPlace
}

func (s *sampleTables) add(part *Part) {
	slot := &s[int(part.Number)%len(s)]
	slot.part, slot.table = part.Number, media.AppendSampleTable(slot.table[:0], part.Data)
	slot.mix = part.Table.MixPlace()
}

func (s *sampleTables) mixOf(part feed.Part) feed.MixPlace {
	if slot := &s[int(part)%len(s)]; slot.part == part {
		return slot.mix
	}
	return feed.MixPlace{}
}

func (s *sampleTables) of(part feed.Part) []byte {
	if slot := &s[int(part)%len(s)]; slot.part == part {
		return slot.table
	}
	return nil
}
