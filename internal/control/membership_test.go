package control

import (
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	ledgermember "kiteline.dev/kiteline/internal/ledger/member"
)

// The first was drained in a silence, and votes again before it is listed as draining.
func TestADrainedMemberThatIsStillListedAsDownIsNoVoter(t *testing.T) {
	c := nodeSnapshot{list: ledger.Members{Addrs: []string{"a", "b", "c"}}, states: map[string]ledgermember.Health{}}
	for _, addr := range c.list.Addrs {
		c.nodes = append(c.nodes, ledger.Node{Name: addr, Role: ledger.Control, Addr: addr, Run: 1, State: ledger.Up})
		c.states[addr] = ledgermember.Health{State: ledgermember.Voter}
	}
	if refusal := c.mayDrain(c.nodes[1]); refusal != nil {
		t.Fatal(refusal)
	}
	c.nodes[0].State, c.nodes[0].Drain = ledger.Down, true
	if c.mayDrain(c.nodes[1]) == nil {
		t.Error("a second member of three may be drained")
	}
}
