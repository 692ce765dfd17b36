package control

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// devicesOfMo returns clients that have joined with Mo's token, in that order.
func (p *panel) devicesOfMo(t *testing.T, names ...string) (devices []device) {
	for i, name := range names {
		d := p.device(name, p.tokens[mo])
		if _, err := d.change(room.Join); i > 0 && api.CodeOf(err) != api.Seated || i == 0 && err != nil {
			t.Fatalf("the join of %s gets %v", name, err)
		}
		devices = append(devices, d)
	}
	return devices
}

func (p *panel) moHasSeat() bool { return new(p.state()).Find(mo) >= 0 }

func (p *panel) storedSeats() room.Seats { return must(ledger.ReadRoom(p.Context(), p.kv, p.id)).Seats }

func (p *panel) await(what string, done func() bool) {
	p.Helper()
	for began := time.Now(); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > 2*room.ConnectTime {
			p.Fatalf("gave up waiting for %s", what)
		}
	}
}

// connect has the relay take a connection from a client in a contested seat, and waits until control has recorded that.
func (d device) connect() {
	d.lastClient.Store(d.name)
	d.await("the record of the connection", func() bool {
		seats := d.storedSeats()
		c, _ := seats.Clients[seats.Find(mo)].Find(hashOf(d.name))
		return c.Connected
	})
}

func TestASeatIsFreedOnlyWhenAllClientsThatJoinedHaveLeft(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		p := newFront(t, Config{}).panel()
		devices := p.devicesOfMo(t, "first", "second", "third")
		for _, i := range order[:2] {
			refused(t, api.NotSeated)(devices[i].change(room.Leave))
		}
		last := devices[order[2]]
		must(last.offer())
		must(last.change(room.MicOff))
		if must(last.change(room.Leave)); p.moHasSeat() {
			t.Errorf("after leaves in the order %v, the seat is still taken", order)
		}
	}
}

func TestAClientThatNeverConnectsTakesNothingFromTheOneOnAir(t *testing.T) {
	t.Parallel()
	for _, unconnected := range []bool{false, true} {
		p := newFront(t, Config{}).panel()
		p.lastClient.Store("on air")
		devices := p.devicesOfMo(t, "on air", "failing")
		onAir, failing := devices[0], devices[1]
		onAir.connect()
		refused(t, api.Seated)(onAir.change(room.VideoOff))
		leave := api.SeatChange{Op: room.Leave, Client: "failing", Unconnected: unconnected}
		refused(t, api.NotSeated)(failing.ChangeSeat(t.Context(), p.id, leave))
		must(onAir.change(room.VideoOff))
		must(onAir.offer())
		must(onAir.change(room.Leave))
	}
}

func TestALeaveThatWaitsForAClientWhichDiesIsMadeByTheCell(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	p.lastClient.Store("on air")
	p.devicesOfMo(t, "on air", "dead")
	res, body := p.raw("POST "+p.path("/changes"), p.tokens[mo], "", `{"op":"leave","client":"on air"}`)
	if res.StatusCode != api.Unavailable.Status() {
		t.Errorf("the leave gets %s", body)
	}
	p.await("the seat to be freed", func() bool { return !p.moHasSeat() })
}

func TestAClientThatConnectsKeepsTheSeatFromAWaitingLeave(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	p.lastClient.Store("laptop")
	devices := p.devicesOfMo(t, "laptop", "phone")
	p.raw("POST "+p.path("/changes"), p.tokens[mo], "", `{"op":"leave","client":"laptop"}`)
	p.lastClient.Store("phone")
	refused(t, api.NotSeated)(devices[0].change(room.Leave))
	must(devices[1].change(room.Leave))
}

func TestAReplacedClientThatNoRelayRemembersIsRefused(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	devices := p.devicesOfMo(t, "earlier", "later")
	earlier, later := devices[0], devices[1]
	must(earlier.offer())
	later.connect()
	p.lastClient.Store("")
	refused(t, api.Seated)(earlier.offer())
	refused(t, api.Seated)(earlier.change(room.MicOff))
	refused(t, api.NotSeated)(earlier.change(room.Leave))
	must(later.offer())
	must(later.change(room.Leave))
	must(earlier.change(room.Join))
	must(earlier.offer())
}

func TestAClientThatAWHIPEncoderHasReplacedIsRefusedByNewRelays(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	browser := p.devicesOfMo(t, "browser")[0]
	res, _ := p.raw("POST "+p.path("/whip"), p.tokens[mo], "encoder", goodOffer)
	p.device("encoder", p.tokens[mo]).connect()
	p.lastClient.Store("")
	refused(t, api.Seated)(browser.offer())
	if p.raw("DELETE "+res.Header.Get("Location"), p.tokens[mo], "", ""); p.moHasSeat() {
		t.Error("the encoder has left, and the seat is still taken")
	}
}

func TestAConnectedClientThatJoinsAgainHasItsSeatBack(t *testing.T) {
	t.Parallel()
	p := newFront(t, Config{}).panel()
	onAir := p.devicesOfMo(t, "on air", "dead")[0]
	onAir.connect()
	refused(t, api.Seated)(onAir.change(room.Join))
	must(onAir.change(room.VideoOff))
	must(onAir.change(room.Leave))
}
