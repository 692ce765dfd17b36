package ledger

import (
	"slices"
	"testing"
)

func TestAColdStartHearsAStandInOfEveryMajority(t *testing.T) {
	for _, tc := range []struct {
		standIns, witnesses, blank []string
		waits, refuses             bool
	}{
		{},
		{standIns: []string{"a"}, waits: true},
		{standIns: []string{"a", "b"}, witnesses: []string{"b"}},
		{standIns: []string{"a", "b", "c"}, witnesses: []string{"a", "c"}},
		{standIns: []string{"a", "b", "c"}, witnesses: []string{"a", "other"}, blank: []string{"b"}, waits: true},
		{standIns: []string{"a", "b", "c"}, witnesses: []string{"a"}, blank: []string{"b", "c"}, waits: true, refuses: true},
	} {
		h := hearing{standIns: StandIns{Names: tc.standIns}, vouchers: map[string]voucher{}}
		for _, name := range slices.Concat(tc.witnesses, tc.blank) {
			h.vouchers[name] = voucher{Witness: slices.Contains(tc.witnesses, name)}
		}
		if doubt := h.awaitStandIns(); (doubt != nil) != tc.waits || tc.waits && doubt.Disputed != tc.refuses {
			t.Errorf("%+v: %+v", tc, doubt)
		}
	}
}

func TestStandInsAreSpreadOverTheZones(t *testing.T) {
	nodes := []Node{{Name: "control", Role: Control}, {Name: "store", Role: Store}, {Name: "dead", Role: Edge, State: Down}}
	for _, name := range []string{"a1", "a2", "a3", "a4", "b1", "b2", "c1"} {
		nodes = append(nodes, Node{Name: name, Role: Relay, Zone: name[:1], State: Up})
	}
	if got := chooseStandIns(nodes); !slices.Equal(got, []string{"a1", "a2", "b1", "b2", "c1"}) {
		t.Errorf("they are %v", got)
	}
}
