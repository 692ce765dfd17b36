package node

import (
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/sys/machine"
)

func TestPeersSplitWhatTheyShare(t *testing.T) {
	ours := machine.Resources{Machine: "a", CPUs: machine.NewCPUSet(0, 1), Cores: 2, LinkMbps: 80, RoomsPerCore: 100}
	elsewhere, pinned := ours, ours
	elsewhere.Machine, pinned.CPUs = "b", machine.NewCPUSet(2, 3)
	self := ledger.Node{Name: "self", Resources: ours}
	for name, tt := range map[string]struct {
		peer ledger.Node
		want tariff.Cost
	}{
		"on another machine": {ledger.Node{Resources: elsewhere}, tariff.Cost{CPU: 100_000, Bytes: 9e6}},
		"on other cores":     {ledger.Node{Resources: pinned}, tariff.Cost{CPU: 100_000, Bytes: 4.5e6}},
		"on the same cores":  {ledger.Node{Resources: ours}, tariff.Cost{CPU: 50_000, Bytes: 4.5e6}},
		"that is down":       {ledger.Node{Resources: ours, State: ledger.Down}, tariff.Cost{CPU: 100_000, Bytes: 9e6}},
	} {
		got, link := capacity(self, []ledger.Node{self, tt.peer}, 0.5, tariff.Cost{CPU: 1000, Bytes: 1e6})
		if got != tt.want || link != got.Bytes {
			t.Errorf("with a peer %s: %+v, want %+v", name, got, tt.want)
		}
	}
}

func TestARelayAndAMixerOnTheSameCoresLendNoMoreThanThoseHave(t *testing.T) {
	bug := knownbug.Expect(t, "A relay and a mixer on the same cores both lend them")
	var cores float64
	for role, share := range map[ledger.Role]float64{ledger.Relay: tariff.RelayShare, ledger.Mixer: tariff.MixerShare} {
		self := ledger.Node{Name: string(role), Role: role, Resources: machine.Resources{Machine: "a", Cores: 1, RoomsPerCore: 1000}}
		size, _ := capacity(self, []ledger.Node{self}, share, tariff.Cost{CPU: 1000, Bytes: 1}) // A node's peers are of its own role.
		cores += float64(size.CPU) / 1e6
	}
	if cores > 1.6 {
		t.Errorf("their rooms may have %.2f cores of one", cores)
	} else if cores > 1 {
		bug.Errorf("their rooms may have %.2f cores of one", cores)
	}
}
