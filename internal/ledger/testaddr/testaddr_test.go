package testaddr

import "testing"

// Among 500 addresses drawn at random, two would be the same.
func TestAnAddressThatNobodyListensOnIsNotGivenTwice(t *testing.T) {
	given := map[string]bool{}
	for range 500 {
		addr := Reserve(t)
		if given[addr] {
			t.Fatalf("%s was given twice", addr)
		}
		given[addr] = true
	}
}
