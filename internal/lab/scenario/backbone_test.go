package scenario

import "testing"

func TestASmallerBackboneRunHasFewerCells(t *testing.T) {
	s, err := Load("../../../scenarios/extra/backbone.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for rooms, cells := range map[int]int{10: 1, 2000: 1, 4000: 1, 4001: 2, 20_000: 5, 30_000: 5} {
		if got := s.Scaled(rooms).Cells(); got != cells || s.Cells() != 5 {
			t.Errorf("%d rooms get %d cells, want %d", rooms, got, cells)
		}
	}
}
