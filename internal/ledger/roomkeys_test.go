package ledger

import (
	"slices"
	"strings"
	"testing"
)

func TestARebuildDeletesAllThatARetirementWould(t *testing.T) {
	for _, op := range Retire("r").Then {
		if !slices.ContainsFunc(roomPrefixes, func(prefix string) bool { return strings.HasPrefix(op.Key, prefix) }) && op.Kind == OpDelete {
			t.Errorf("%s would outlast a recovery, with no room left to retire", op.Key)
		}
	}
}
