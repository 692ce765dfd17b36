package catalog

import "testing"

func TestACursorWithOnlyALivePositionListsNoEndedRoomAgain(t *testing.T) {
	var ended, first, second Position
	order.PutUint64(ended[:], 1)
	order.PutUint64(first[:], uint64(stillLive))
	second = first
	second[len(second)-1]++

	c, err := ParseCursor(first.String())
	if err == nil {
		c, err = ParseCursor(c.Advance(second.String()))
	}
	if err != nil || c.precedes(ended) || c.precedes(second) {
		t.Errorf("the next page's cursor is %v, %v", c, err)
	}
}
