package admission_test

import (
	"fmt"
	"testing"
	"time"

	. "kiteline.dev/kiteline/internal/control/controltest"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/machine"
	"kiteline.dev/kiteline/internal/wire/api"
)

// measuredCost is what a room took of a relay and its standby, in thousandths of a core, by its client and its speakers.
// journal/what-a-full-relay-costs.md has the method.
var measuredCost = map[string]map[int]float64{
	"app":   {1: 0.74, 2: 1.53, 3: 2.57, 4: 3.65, 6: 6.2, 9: 10.7},
	"stock": {1: 0.83, 2: 2.2, 3: 4.08, 4: 6.19, 6: 11.7, 9: 22.5},
}

// The surviving relay's core carries so many rooms of six with our own client.
const slowCore = 60

func slowRelays(t *testing.T, client string) *World {
	w := NewWorld(t, Config{}, 2, 3)
	w.Equip(machine.Resources{RoomsPerCore: slowCore}, "relay-0", "relay-1")
	if report := &w.Node("relay-0").Report; client == "stock" {
		report.Listeners, report.StockListeners = 1, 1
	}
	w.Pass(time.Second)
	return w
}

// busyShare returns how much of the surviving relay's core some rooms would take.
func busyShare(client string, speakers, rooms int) float64 {
	return float64(rooms) * measuredCost[client][speakers] / measuredCost["app"][6] / slowCore
}

func TestRoomsOfEverySizeFillARelayAlike(t *testing.T) {
	for client, costs := range measuredCost {
		for speakers := range costs {
			t.Run(fmt.Sprint(client, speakers), func(t *testing.T) {
				rooms := slowRelays(t, client).Open(400, api.NewRoom{Engine: room.Synthetic, Speakers: speakers})
				if busy := busyShare(client, speakers, len(rooms)); busy < 0.48 || busy > 0.56 {
					t.Errorf("%d rooms were admitted, which take %.2f of the relay, and 0.54 may be booked", len(rooms), busy)
				}
			})
		}
	}
}

func TestRoomsThatOpenWithOneHostAndFillLaterDoNotOverfillARelay(t *testing.T) {
	for client := range measuredCost {
		w := slowRelays(t, client)
		rooms, seated := w.Open(100, api.NewRoom{Engine: room.Synthetic, Speakers: 1}), map[int]int{}
		for _, id := range rooms {
			speakers := 1
			for speakers < 4 && w.Seat(id) == "" {
				speakers++
			}
			seated[speakers]++
		}
		busy := 0.0
		for speakers, rooms := range seated {
			busy += busyShare(client, speakers, rooms)
		}
		if busy < 0.49 || busy > 1.03*tariff.RelayShare {
			t.Errorf("the rooms of %s clients have grown to %v, which take %.2f of the relay", client, seated, busy)
		}
	}
}

func TestGuestsGoByTheSpeedThatHasLasted(t *testing.T) {
	w := slowRelays(t, "app")
	rooms := w.Open(20, sixes)
	w.Pass(time.Minute)
	for speed, want := range map[tariff.Speed]api.Code{
		{Now: 30, Guests: 60, Best: 60}: "", {Now: 30, Guests: 30, Best: 60}: api.AtCapacity,
	} {
		w.Node("relay-0").Report.Speed, w.Node("relay-1").Report.Speed = speed, speed
		if w.Pass(time.Second); w.Seat(rooms[0]) != want {
			t.Errorf("at the speed %+v, a guest did not get %q", speed, want)
		}
	}
}

// These are the relays of scenarios/stock.yaml, and about its mix of rooms. Three of the four relays must be able to carry every room.
func TestEightCoresOfRelaysAreFilledWithAMixOfStockRooms(t *testing.T) {
	const survivingCores = 6
	for _, roomsPerCore := range []float64{60, 171, 178} {
		w := NewWorld(t, Config{}, 4, 4)
		for i := range 4 {
			relay := fmt.Sprint("relay-", i)
			w.Equip(machine.Resources{Cores: 2, RoomsPerCore: roomsPerCore}, relay)
			w.Node(relay).Report.Listeners, w.Node(relay).Report.StockListeners = 1, 1
		}
		w.Pass(time.Second)
		busy := 0.0
		for range 40 {
			for _, speakers := range []int{2, 4, 4, 6, 6, 6, 6, 9, 9, 9} {
				opened := len(w.Open(1, api.NewRoom{Engine: room.Synthetic, Speakers: speakers}))
				busy += busyShare("stock", speakers, opened) * slowCore / roomsPerCore / survivingCores
			}
			w.Pass(500 * time.Millisecond)
		}
		if t.Logf("on cores that carry %.0f rooms, the survivors are %.2f busy", roomsPerCore, busy); busy < 0.48 || busy > 0.56 {
			t.Fail()
		}
	}
}
