package mixer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// The threads that read the trunks are short of CPU, so each room's replay takes 2 ms.
func TestAThousandRoomsGetTheirReplaysAsSoonAsAFewHundred(t *testing.T) {
	withRig(t, func(_ [2]*farEnd, r *rig, _ func() time.Duration) {
		r.primary.connect = func() *trunk.Client { return r.add(&farEnd{talking: true}).trunk }
		rooms := make([]*reader, 1000)
		for i := range rooms {
			cost := 2 * time.Millisecond
			in := intake{room: "other", lock: new(roomLock), deliver: func(trunk.Run, clock.Time) {
				time.Sleep(cost)
				cost = 0
			}}
			rooms[i] = in.readerAt(r.primary, 0)
		}
		time.Sleep(time.Second)
		if slices.ContainsFunc(rooms, func(r *reader) bool { return r.own.Queued() }) {
			t.Error("after 1 s some rooms still wait for their replay")
		}
		for _, reader := range rooms[:len(rooms)-1] {
			reader.close()
		}
		if r.primary.closeUnused(); !slices.Equal(r.primary.overflow, []*trunk.Client{rooms[len(rooms)-1].trunk}) {
			t.Errorf("%d further trunks are open, want only that of the last room", len(r.primary.overflow))
		}
	})
}

func TestARoomWhoseCutterHasLostItsCoreHoldsUpNoOtherRoomsCommits(t *testing.T) {
	m := &mixer{node: &node.Node{Clock: clock.New()}, assignments: map[room.ID]*assignment{}}
	for _, id := range []room.ID{"stuck", "other"} {
		m.assignments[id] = &assignment{id: id, room: NewRoom(id, feed.Thin, synthetic.NewEngine(feed.Thin))}
		m.outcomes.add(publish.Outcome{Room: id, Kind: publish.Resume, Turn: 1})
	}
	stuck, heard := m.assignments["stuck"], make(chan struct{})
	stuck.cutting.Store(true)
	stuck.mu.Lock()
	go func() {
		defer close(heard)
		m.hearOutcomes()
	}()
	select {
	case <-heard:
	case <-time.After(time.Minute):
		t.Fatal("the round waits for the cutter")
	}
	if m.assignments["other"].room.turn.number != 1 {
		t.Error("the other room has not heard its outcome")
	}
	stuck.mu.Unlock()
	m.outcomes.add(publish.Outcome{Room: "stuck", Kind: publish.Spooled, Spooled: 3})
	if m.hearOutcomes(); stuck.room.turn.number != 1 || stuck.room.turn.spooled != 3 {
		t.Errorf("the room has not heard both its outcomes in order: %+v", stuck.room.turn)
	}
}

func TestCallsToASlowPublisherHoldNobodyUpAndKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var box outbox
		var made []int
		began, done := time.Now(), make(chan struct{})
		for i := range 3 {
			box.add(func() {
				time.Sleep(time.Duration(3-i) * time.Second)
				made = append(made, i)
			})
			synctest.Wait()
		}
		if waited := time.Since(began); waited != 0 {
			t.Errorf("the callers waited %v", waited)
		}
		time.Sleep(time.Minute) // It falls idle.
		box.add(func() { close(done) })
		if <-done; !slices.Equal(made, []int{0, 1, 2}) {
			t.Errorf("the calls were made in the order %v", made)
		}
	})
}
