package ledger

import (
	"math/rand/v2"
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

// Each node is named by its role, zone and machine, and a number.
func nodesNamed(names string) (nodes []Node) {
	for name := range strings.FieldsSeq(names) {
		role := map[byte]Role{'e': Edge, 'm': Mixer, 'r': Relay}[name[0]]
		nodes = append(nodes, Node{Name: name, Role: role, Zone: name[1:2], Addr: name[2:3] + ":7000", State: Up})
	}
	return nodes
}

func TestNoRoleZoneOrMachineHasMostOfTheStandIns(t *testing.T) {
	for have, want := range map[string]int{
		"eax ebx max mbx rax rbx":             4,
		"eax eby mcx mdy rex rfy":             4,
		"eax eby ecz max mby mcz rax rby rcz": 5,
		"max mby mcz rdw":                     2,
		"eax max1 max2 rax1 rax2 rby":         2,
		"eax max rax":                         3,
		"max may mbx rax":                     2,
	} {
		if got := chooseStandIns(nodesNamed(have)); len(got) != want {
			t.Errorf("of %s they are %v, want %d", have, got, want)
		}
	}
}

func TestStandInsOutlastAnyOneLossAfterAStopInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		nodes := nodesNamed("eax eay ebz max mbw mbz rax ray rbz")
		names := chooseStandIns(nodes)
		for _, i := range random.Perm(len(nodes)) {
			nodes[i].State = Down
			if next := chooseStandIns(nodes); next != nil && !narrows(nodes, names, next) {
				names = next
			}
			for _, d := range domains {
				if d.most(nodesNamed(strings.Join(names, " "))) >= Majority(names) {
					t.Fatalf("one loss takes most of %v", names)
				}
			}
		}
	}
	if narrows(nodesNamed("max"), []string{"max", "rby"}, []string{"max"}) {
		t.Error("a node that was removed stays a stand-in")
	}
}
