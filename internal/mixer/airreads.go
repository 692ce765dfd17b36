package mixer

import (
	"context"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/leftover"
	"kiteline.dev/kiteline/internal/room"
)

// maxAirReads bounds a mixer's reads of air logs that are under way. No feed waits for one.
const maxAirReads = 4

// airReads answers the rooms' questions about who was on air: see [leftover.Question]. Each room has at most one waiting.
// It belongs to the goroutine that runs the mixer's rounds, but for its pile.
type airReads struct {
	waiting []airRead
	running int
	done    pile[airRead]
}

type airRead struct {
	assignment *assignment
	question   leftover.Question

	version uint64
	log     room.AirLog
	err     error
}

// takeQuestion queues a room's question, if it has one. The caller holds the room's lock.
func (r *airReads) takeQuestion(p *assignment) {
	if p.readsAir {
		return
	}
	if q, ok := p.room.tracks.Question(); ok {
		p.readsAir, r.waiting = true, append(r.waiting, airRead{assignment: p, question: q})
	}
}

// serve passes on the answers that have come, and begins more reads. After an error the room asks again with its next part.
func (r *airReads) serve(ctx context.Context, kv ledger.KV) {
	for _, read := range r.done.take() {
		p := read.assignment
		if r.running, p.readsAir = r.running-1, false; read.err == nil {
			p.mu.leave(func() { p.room.tracks.Answer(read.question, read.version, read.log) })
		}
	}
	for ; len(r.waiting) > 0 && r.running < maxAirReads; r.waiting = r.waiting[1:] {
		read := r.waiting[0]
		r.waiting[0], r.running = airRead{}, r.running+1
		go func() {
			read.version, read.log, read.err = ledger.ReadAirHistory(ctx, kv, read.assignment.id, read.question.History)
			r.done.add(read)
		}()
	}
}
