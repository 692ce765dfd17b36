package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

var (
	sixes = api.NewRoom{Speakers: 6}
	six   = priceOf(&room.Placement{}, 6)
	// sixesPerCore is how many such rooms fill a relay's core, at the list price.
	sixesPerCore = fullRelayLoad * 1e6 / float64(six[relayTime])
)

func TestWhatLimitsAdmission(t *testing.T) {
	stores := func(change func(*ledger.Beat)) func(*world) {
		return func(w *world) {
			for i := range 3 {
				change(&w.node(fmt.Sprint("store-", i)).beat)
			}
		}
	}
	controlDisks := func(free ...int64) func(*world) {
		return func(w *world) {
			for i, bytes := range free {
				w.start(ledger.Control, i, fmt.Sprint("z", i))
				beat := &w.node(fmt.Sprint("control-", i)).beat
				beat.DiskSize, beat.DiskFree = 1e9, bytes
			}
		}
	}
	for _, c := range []struct {
		name   string
		config Config
		relays int
		setUp  func(*world)
		want   float64
	}{
		{"a single relay has no reserve", Config{}, 1, func(*world) {}, sixesPerCore},
		{"of two relays, one is the reserve", Config{}, 2, func(*world) {}, sixesPerCore},
		{"the largest zone is the reserve", Config{}, 2, func(w *world) { w.start(ledger.Relay, 2, "z0") }, sixesPerCore},
		{"a dead relay leaves a smaller cell, with a reserve of its own", Config{}, 3, func(w *world) { w.node("relay-0").dead = true }, sixesPerCore},
		{"the operator's cap", Config{NodeRooms: 50}, 3, func(*world) {}, 100},
		{"the stores' speed", Config{}, 2, stores(func(b *ledger.Beat) { b.Throughput = 5.1e6 }), 50},
		{"the disks' space", Config{}, 2, stores(func(b *ledger.Beat) { b.DiskSize, b.DiskFree = 1e9, 50e6+30*60*102e3 }), 30},
		{"a full disk", Config{}, 2, stores(func(b *ledger.Beat) { b.DiskSize, b.DiskFree = 1e9, 1e6 }), 0},
		{"the disks' inodes", Config{}, 2, stores(func(b *ledger.Beat) { b.Inodes, b.InodesFree = 1e5, 5000+20*120 }), 20},
		{"one full store of three", Config{}, 2, func(w *world) {
			stores(func(b *ledger.Beat) { b.DiskSize, b.DiskFree = 1e12, 1e12 })(w)
			w.node("store-1").beat.DiskFree = 0
		}, 0},
		{"not one full store of four", Config{}, 2, func(w *world) {
			stores(func(b *ledger.Beat) { b.DiskSize, b.DiskFree = 1e12, 1e12 })(w)
			w.start(ledger.Store, 3, "z3")
			w.node("store-3").beat.DiskSize = 1e12
		}, sixesPerCore},
		{"not one low control disk of three", Config{}, 2, controlDisks(1e9, 1e9, 1e6), sixesPerCore},
		{"two low control disks of three", Config{}, 2, controlDisks(1e9, 1e6, 1e6), 0},
		{"cores that the nodes share", Config{}, 2, func(w *world) {
			for _, f := range w.nodes {
				f.beat.CoreSet = "one"
			}
		}, fullLoad * 1e6 / float64(six[relayTime]+six[mixerTime]+six[storeTime])},
		{"busy edges", Config{}, 2, func(w *world) {
			w.start(ledger.Edge, 0, "z0")
			w.node("edge-0").beat.Busy = 1
		}, 0},
		{"nothing, with admission off", Config{Admission: "off"}, 1, func(*world) {}, 300},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, c.config, c.relays, 3)
			c.setUp(w)
			w.pass(15 * time.Second)
			w.rush(300, sixes)
			if got := w.cell.Capacity(); got.Rooms != int(c.want) || got.RoomsLeft > 0 {
				t.Errorf("admitted %d rooms with %d left, want %.0f", got.Rooms, got.RoomsLeft, c.want)
			}
		})
	}
}

func TestRoomsOpenNoFasterThanTheirSpeakersCanConnect(t *testing.T) {
	w := newWorld(t, Config{}, 3, 3)
	for _, want := range []int{50, 25} {
		var requests []*Request
		for range 100 {
			requests = append(requests, w.opening(sixes))
		}
		before := len(w.mirror.Rooms())
		w.ask(requests...)
		if got := len(w.mirror.Rooms()) - before; got < want || got > want+want/2 {
			t.Errorf("%d rooms were opened at once, want about %d", got, want)
		}
		w.now = w.now.Add(rushMemory)
	}
}

func TestMeasurementCorrectsTheListPrice(t *testing.T) {
	for _, markup := range []float64{0.6, 2} {
		w := newWorld(t, Config{}, 2, 3)
		w.markup = markup
		w.open(60, sixes)
		w.pass(20 * time.Second)
		got := w.cell.Capacity()
		if ratio := float64(got.Rooms+got.RoomsLeft) / (sixesPerCore / markup); ratio < 0.85 || ratio > 1.15 {
			t.Errorf("where rooms cost %v times the list price, %.2f of what fits would be admitted", markup, ratio)
		}
	}
}

func TestDesksThatRaceCannotOvershoot(t *testing.T) {
	w := newWorld(t, Config{NodeRooms: 10}, 2, 2)
	stale := ledger.NewMirror()
	stale.Apply(w.kv.Since(ledger.StatePrefix, 0))
	other := NewDesk(NewCell(stale, w.cell.config))
	w.open(10, pairs)

	late := w.opening(pairs)
	if err := other.Round(t.Context(), w.kv, w.now, []*Request{late}); err != nil || late.Answered {
		t.Fatalf("a desk that has not seen ten admissions answered (%v, %v)", late.Refusal, err)
	}
	stale.Apply(w.kv.Since(ledger.StatePrefix, stale.Rev()))
	if err := other.Round(t.Context(), w.kv, w.now, []*Request{late}); err != nil || !late.Answered || codeOf(late) != api.AtCapacity {
		t.Fatalf("having caught up, it answered %q (%v)", codeOf(late), err)
	}
}

func TestDesksRaceFreelyUntilTheCellIsNearlyFull(t *testing.T) {
	const desks, space = 6, 400
	w := newWorld(t, Config{NodeRooms: space}, 2, 2)
	mirrors, racers := make([]*ledger.Mirror, desks), make([]*Desk, desks)
	for i := range racers {
		mirrors[i] = ledger.NewMirror()
		racers[i] = NewDesk(NewCell(mirrors[i], w.cell.config))
	}
	admitted := 0
	for round := range 200 {
		// All decide by the same view, but for one that hears very seldom.
		for i, m := range mirrors {
			if i > 0 || round%25 == 0 {
				m.Apply(w.kv.Since(ledger.StatePrefix, m.Rev()))
			}
		}
		for _, desk := range racers {
			requests := []*Request{w.opening(pairs), w.opening(pairs), w.opening(pairs)}
			if err := desk.Round(t.Context(), w.kv, w.now, requests); err != nil {
				t.Fatal(err)
			}
			admitted += len(slices.DeleteFunc(requests, func(r *Request) bool { return !r.Answered || r.Refusal != nil }))
		}
		if round == 9 && admitted < 10*3*desks/2 {
			t.Errorf("in an empty cell, %d desks opened %d rooms in ten rounds; one alone opens 30", desks, admitted)
		}
	}
	if admitted != space {
		t.Errorf("%d rooms were admitted, and there is space for %d", admitted, space)
	}
}

// flood asks for n rooms, which is more than fit, and then seats guests in them until none does.
func (w *world) flood(n int, ask api.NewRoom) {
	ids := w.open(n, ask)
	for range room.MaxSeats {
		for _, id := range ids {
			w.seat(id)
		}
	}
	if len(ids) == n || w.seat(ids[len(ids)-1]) != api.AtCapacity {
		w.Fatal("the flood did not fill the cell")
	}
}

func TestAFloodLeavesRoomForEarlierRoomsGuests(t *testing.T) {
	for _, c := range []struct {
		relays, mixers, earlier int
		wait                    time.Duration
		flood, speakers         int
		most                    float64
	}{
		{2, 3, 60, 5 * time.Second, 300, 4, 1 + churnMargin + earlyMargin},
		{3, 4, 100, 15 * time.Second, 400, 6, 1.07}, // This flood takes 5.5 s to open, so its first rooms have some seniority.
	} {
		w := newWorld(t, Config{}, c.relays, c.mixers)
		first := w.open(c.earlier, sixes)
		w.pass(c.wait)
		w.flood(c.flood, api.NewRoom{Speakers: c.speakers})
		if _, fill := w.cell.fullest(w.cell.booked); fill > c.most {
			t.Errorf("%+v: the flood filled the cell to %.3f", c, fill)
		}
		// They may use the reserve, too, while it is needed.
		w.node("relay-0").dead = true
		w.pass(2 * time.Second)
		for _, id := range first[len(first)-20:] {
			if code := w.seat(id); code != "" {
				t.Fatalf("%+v: a guest of %s was refused: %s", c, id, code)
			}
		}
	}
}

func TestGuestsCannotOverfillAWishedNode(t *testing.T) {
	w := newWorld(t, Config{}, 4, 4)
	ids := w.open(int(sixesPerCore), api.NewRoom{Speakers: 6, Relay: "relay-0"})
	for _, id := range ids {
		w.seat(id)
	}
	if m := w.cell.member("relay-0"); m.rooms != len(ids) || m.fill(0) > 1+churnMargin+earlyMargin {
		t.Errorf("the relay has %d of %d rooms and is filled to %.2f", m.rooms, len(ids), m.fill(0))
	}
}

func TestARealRoomNeedsAMixerWithTheEngine(t *testing.T) {
	w := newWorld(t, Config{}, 2, 3)
	camera := api.NewRoom{Engine: room.Real, Speakers: 2}
	if len(w.open(1, camera)) > 0 {
		t.Fatal("a real room was admitted with no engine for it")
	}
	w.node("mixer-1").beat.Real, w.node("mixer-2").beat.Real = true, true
	w.pass(time.Second)
	w.open(10, camera)
	w.want(byMixer, counts{"mixer-1": 2, "mixer-2": 1})
	w.node("mixer-1").dead = true
	w.pass(time.Second)
	w.want(byMixer, counts{"mixer-2": 3})
}

// Rooms that are opening cost more than they will, by an amount that no node can report.
func TestTheWorkOfOpeningIsNotTakenForTheCostOfRooms(t *testing.T) {
	for _, markup := range []float64{1, 2} {
		w := newWorld(t, Config{}, 3, 4)
		for range 40 {
			rooms := len(w.mirror.Rooms()) + 3
			// Each opening costs what the room will in 3 s, and six open in a second.
			w.markup = markup * (1 + 3*6/float64(rooms))
			w.open(3, sixes)
			w.pass(500 * time.Millisecond)
		}
		if got := w.cell.coresPer(ledger.Relay) / microsecond / markup; got < 0.9 || got > 1.1 {
			t.Errorf("where rooms cost %v times the list price, the meter reads %.2f of that", markup, got)
		}
	}
}
