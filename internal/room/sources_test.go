package room

import (
	"fmt"
	"testing"

	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestARelayThatIsAppointedAgainStaysOneSource(t *testing.T) {
	p := Placement{Relay: Assignment{"a", 1, 1}, Standby: Assignment{"b", 2, 1}}
	p.ListSources(10)
	first := p
	p.Standby = Assignment{}
	if p.ListSources(20); p.Sources[1].To != 20 || first.Sources[1].To != 0 || p.Sources[0].ID == p.Sources[1].ID {
		t.Errorf("a dismissal turned %+v into %+v", first.Sources, p.Sources)
	}
	p.Standby = Assignment{"b", 2, 3}
	if p.ListSources(30); len(p.Sources) != 2 || p.Sources[1] != first.Sources[1] {
		t.Errorf("the sources are %+v, want %+v", p.Sources, first.Sources)
	}
}

func TestAFullListOfSourcesDropsAStandbyBeforeAPrimary(t *testing.T) {
	p := Placement{Relay: Assignment{"first", 1, 1}}
	p.ListSources(1)
	p.Relay = Assignment{"second", 2, 2}
	for epoch := uint64(3); epoch < 100; epoch++ {
		p.Standby = Assignment{fmt.Sprint(epoch), epoch, epoch}
		p.ListSources(clock.Time(epoch))
	}
	if len(p.Sources) != MaxSources || min(p.SourceOf("first", 1), p.SourceOf("second", 2), p.SourceOf("99", 99)) == 0 {
		t.Errorf("the sources are %+v", p.Sources)
	}
}
