package api

import (
	"slices"
	"testing"
)

func TestAcrossGoesOnOnlyPastACellThatDidNothing(t *testing.T) {
	for name, test := range map[string]struct {
		answers     []Code
		asked, cell int
	}{
		"the first has space":           {[]Code{"", "", ""}, 1, 1},
		"only the last has space":       {[]Code{"", AtCapacity, AtCapacity}, 3, 0},
		"a silent one may have done it": {[]Code{"", AtCapacity, Unavailable}, 2, 2},
		"the room's own cell is full":   {[]Code{NotFound, NotFound, AtCapacity}, 3, 2},
		"nobody has the room":           {[]Code{NotFound, NotFound, NotFound}, 3, 1},
	} {
		cells, asked := []*Client{{}, {}, {}}, 0
		_, cell, err := Across(cells, 1, func(c *Client) (any, error) {
			asked++
			if code := test.answers[slices.Index(cells, c)]; code != "" {
				return nil, &Error{Code: code}
			}
			return nil, nil
		})
		if asked != test.asked || cell != test.cell || CodeOf(err) != test.answers[cell] {
			t.Errorf("%s: asked %d cells and got %q from cell %d", name, asked, CodeOf(err), cell)
		}
	}
}
