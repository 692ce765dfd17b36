package control

import (
	"context"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/token"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// An encoder says nothing of its devices, so control turns on those that an earlier client in the seat has left off. That client may
// still be sending, so this waits for the encoder's handshake. Every control node watches for it, and the first one's changes count.

const (
	// A relay is asked at intervals that grow from firstHandshakePoll to lastHandshakePoll.
	firstHandshakePoll, lastHandshakePoll = 10 * time.Millisecond, 500 * time.Millisecond
	// handshakePolls is after how many of its answers an offer counts as unused. They take about 30 s.
	handshakePolls = 75
)

// followTakeovers runs awaitEncoder for each takeover that has a device to turn on, and settleContest for each client
// that joins in a taken seat, until ctx ends.
func (s *server) followTakeovers(ctx context.Context) {
	seen, contenders := map[room.ID][room.MaxSeats]room.Takeover{}, map[room.ID][room.MaxSeats]room.Client{}
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for changed := range s.mirror.Changes(ctx) {
		for _, id := range changed.Rooms {
			r, _ := s.mirror.Room(id)
			for seat, t := range r.Seats.Takeovers {
				if t.Left != (room.Devices{}) && t.Count != seen[id][seat].Count {
					waiting.Go(func() { s.awaitEncoder(ctx, id, seat, t.Count) })
				}
			}
			if delete(seen, id); r.Seats.Takeovers != [room.MaxSeats]room.Takeover{} {
				seen[id] = r.Seats.Takeovers
			}
			var latest [room.MaxSeats]room.Client
			for seat, clients := range r.Seats.Clients {
				if !clients.Contested() {
					continue
				}
				if latest[seat] = clients.Latest(); latest[seat] != contenders[id][seat] {
					waiting.Go(func() { s.settleContest(ctx, id, seat, clients.Latest()) })
				}
			}
			if delete(contenders, id); latest != [room.MaxSeats]room.Client{} {
				contenders[id] = latest
			}
		}
	}
}

// awaitEncoder turns a seat's devices on once the encoder of one of its takeovers has connected.
func (s *server) awaitEncoder(ctx context.Context, id room.ID, seat int, count uint64) {
	for wait, unheard := firstHandshakePoll, 0; unheard < handshakePolls && clock.Sleep(ctx, wait); wait = min(wait*5/4, lastHandshakePoll) {
		r, _ := s.mirror.Room(id)
		t, who := r.Seats.Takeovers[seat], r.Seats.Seat[seat].Speaker
		if t.Count != count || t.Left == (room.Devices{}) || who == room.Nobody || r.Seats.Ended {
			return
		}
		relay, _ := s.mirror.Node(t.Relay)
		asking, cancel := context.WithTimeout(ctx, 2*time.Second)
		key, err := trunk.Occupant(asking, s.clientFor(&relay), relay.Addr, id, who)
		if e := (encoder{s, id, who, key}); err == nil && e.session() == t.Session {
			e.turnOn(asking, t.Left)
		} else if err == nil {
			unheard++
		}
		cancel()
	}
}

// turnOn undoes what an earlier client has left. If it fails, the takeover still has that.
func (e encoder) turnOn(ctx context.Context, left room.Devices) {
	for _, op := range left.Undo() {
		r := e.request(op, "")
		r.Caller = Caller{Role: token.Guest}
		_ = e.queue.submit(ctx, r)
	}
}
