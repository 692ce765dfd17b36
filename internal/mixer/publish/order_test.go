package publish

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/deadline"
	"kiteline.dev/kiteline/internal/room"
)

// addDue adds a room's next part, which was due some time ago.
func (m *mixer) addDue(id room.ID, ago time.Duration) {
	m.lag = ago
	m.add(id, "a")
	m.lag = 0
}

func TestARoomThatIsOnTimeIsPackedBeforeAThousandLateOnes(t *testing.T) {
	var late []room.ID
	for i := range (maxWrites + 2) * ledger.HeadsPerTxn {
		late = append(late, room.ID(fmt.Sprint("late", i)))
	}
	m := newWorld(t).mixer(1, 1, append(late, "live")...)
	m.settle()
	for _, id := range late {
		m.addDue(id, 2*deadline.Reserve)
	}
	writes := m.poll() // They take every place.
	for _, id := range late {
		m.addDue(id, deadline.Reserve)
	}
	m.add("live", "x")
	m.run(writes[0])
	m.poll()
	next := m.flights[len(m.flights)-1].shares
	if next[0].feed.bid.Room != "live" {
		t.Errorf("the next pack begins with %s", next[0].feed.bid.Room)
	}
	if slices.ContainsFunc(next, func(s share) bool { return s.first > 0 }) {
		t.Error("a late room has a second pack before every other has had one")
	}
}

func TestARoomThatCatchesUpChainsNoPackToASlowOne(t *testing.T) {
	w, m := started(t)
	m.add("red", "a")
	m.want("red committed 1")
	m.addDue("red", time.Second)
	slow := m.poll()
	m.addDue("red", time.Second)
	m.want("")
	m.add("blue", "x")
	if m.want("blue committed 1"); m.Counts().Packs != 3 {
		t.Errorf("there are %d packs, want 3", m.Counts().Packs)
	}
	m.run(slow...)
	m.want("red committed 2, red committed 3")
	w.wantFeed("red", "^aaa")
}

// The predecessor's last part was mixed after a kick. A successor that has not heard of that kick must not propose the next.
func TestASuccessorsFirstPartNeedsNoReadUnlessItsSeatsAreStale(t *testing.T) {
	for _, heard := range []bool{true, false} {
		w := newWorld(t)
		old := w.mixer(1, 1, "red")
		old.settle()
		w.kick("red")
		old.add("red", "a")
		old.want("red resume 0")
		old.add("red", "a")
		old.want("red committed 1")

		successor := w.mixer(2, 2, "red")
		successor.want("red resume 1")
		if part := successor.next["red"]; heard {
			part.SeatsRev = old.next["red"].SeatsRev
			successor.next["red"] = part
		}
		successor.add("red", "b")
		if reads := len(successor.poll()[0].(*writeJob).unproven) > 0; reads == heard {
			t.Errorf("the successor has heard of the kick: %t; its pack waits for a read: %t", heard, reads)
		}
	}
}

func TestAfterAnOutageEveryRoomHasAPartInTheFirstPacks(t *testing.T) {
	var rooms []room.ID
	for i := range 4 * ledger.HeadsPerTxn {
		rooms = append(rooms, room.ID(fmt.Sprint(i)))
	}
	m := newWorld(t).mixer(1, 1, rooms...)
	m.settle()
	for _, letters := range []string{"a", strings.Repeat("b", 2*maxShare)} {
		m.settle()
		for _, id := range rooms {
			m.add(id, letters)
		}
	}
	packed := 0
	for _, job := range m.poll() {
		if write, ok := job.(*writeJob); ok {
			packed += len(write.flight.shares)
		}
	}
	if packed != len(rooms) {
		t.Errorf("the first packs have %d of %d rooms", packed, len(rooms))
	}
}
