package health

import (
	"testing"
	"time"
)

// restartFirstObserver starts control-0 anew, and tells it whether the other two answer a request.
func (r *rig) restartFirstObserver(answer bool) {
	r.records[0].Run++
	r.records[0].Rev++
	r.observers[0] = &observer{Monitor: NewMonitor("control-0")}
	for _, o := range r.observers {
		o.SetNodes(r.records)
	}
	for _, peer := range r.records[1:3] {
		r.observers[0].SetAnswers(peer, answer)
	}
}

func TestAControlNodeThatOnlySomeHaveFoundAtItsNewAddressAccusesNobody(t *testing.T) {
	for _, finders := range []string{"store-0", "mixer relay-0 store", "control-1 mixer-0"} {
		r := newRig(t, 3, 3, 3)
		r.delay(lost, "", "control-0")
		r.delay(0, finders, "control-0")
		r.restartFirstObserver(true)
		r.want(30 * time.Second)

		r.delay(lost, "mixer-1", "")
		r.want(520*ms, "mixer-1 down")
	}
}

func TestAControlNodeThatStartsAloneFindsTheDead(t *testing.T) {
	r := newRig(t, 3, 3, 3)
	r.delay(lost, "control-1 control-2 mixer-0", "")
	r.delay(lost, "", "control-1 control-2")
	r.restartFirstObserver(false)
	r.want(2*time.Second, "control-1 down", "control-2 down", "mixer-0 down")
}
