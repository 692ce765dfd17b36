package ledger

import (
	"slices"
	"strings"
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

func TestStandInsAreSpreadOverTheRoles(t *testing.T) {
	for have, want := range map[string]string{
		"e1 e2 e3 m1 m2 m3 r1 r2 r3": "e1 e2 m1 m2 r1",
		"e1 e2 e3 m1 r1":             "e1 e2 m1 r1",
		"e1 e2 e3":                   "",
	} {
		var nodes []Node
		for name := range strings.FieldsSeq(have) {
			nodes = append(nodes, Node{Name: name, Role: map[byte]Role{'e': Edge, 'm': Mixer, 'r': Relay}[name[0]], Zone: name, State: Up})
		}
		if got := strings.Join(chooseStandIns(nodes), " "); got != want {
			t.Errorf("of %s they are %s, want %s", have, got, want)
		}
	}
}
