package lab

import (
	"fmt"
	"strings"
	"testing"
)

func TestCapacitySearch(t *testing.T) {
	for _, test := range []struct {
		name   string
		passes func(rooms, run int) bool
		want   int
		runs   string
	}{
		{"upward", func(rooms, _ int) bool { return rooms <= 170 }, 168, "100 150 225! 187! 168 177! 168 168"},
		{"downward", func(rooms, _ int) bool { return rooms <= 50 }, 49, "100! 66! 44 55! 49 52! 49 49"},
		{
			"a size that passes once is not enough",
			func(rooms, run int) bool { return rooms <= 140 || rooms <= 150 && run < 3 },
			137, "100 150 225! 187! 168! 159! 150 150! 125 137 137 137",
		},
		{"nothing passes", func(int, int) bool { return false }, 0, "100! 66! 44! 29! 19! 12! 8! 5! 3! 2! 1!"},
	} {
		var runs []string
		got, _ := Capacity(100, 0.1, func(rooms, run int) (bool, error) {
			ok := test.passes(rooms, run)
			runs = append(runs, fmt.Sprint(rooms, map[bool]string{false: "!"}[ok]))
			return ok, nil
		})
		if transcript := strings.Join(runs, " "); got != test.want || transcript != test.runs {
			t.Errorf("%s: got %d after %s, want %d after %s", test.name, got, transcript, test.want, test.runs)
		}
	}
}
