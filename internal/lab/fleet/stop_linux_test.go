package fleet

import (
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
)

func TestEveryMachineHearsThatOneHasStoppedTheRun(t *testing.T) {
	held, err := net.Listen("tcp", "127.0.0.1:0") // While it is held, nobody else is given this port.
	if err != nil {
		t.Fatal(err)
	}
	defer held.Close()
	plan := &Plan{Port: held.Addr().(*net.TCPAddr).Port}
	for i, name := range []string{"first", "second", "third"} {
		plan.Machines = append(plan.Machines, &Machine{Name: name, Addr: netip.AddrFrom4([4]byte{127, 9, 9, byte(1 + i)})})
	}
	var waiting sync.WaitGroup
	for _, m := range plan.Machines {
		p := &part{machine: m, Options: Options{PlayOut: m.Name != "third"}}
		if p.stages, err = serveStages(plan, m); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.stages.close)
		p.stop(errors.New("it lags"))
		waiting.Go(func() {
			if err := p.stages.awaitStop(t.Context(), m); err == nil || !strings.HasSuffix(err.Error(), "third: it lags") {
				t.Errorf("%s heard %v", m.Name, err)
			}
		})
	}
	waiting.Wait()
}
