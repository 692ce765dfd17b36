package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// takeovers strikes a mixer again and again, while each room kicks or mutes a guest at some moment of the takeover.
// With power, the mixer also loses power, and so do control nodes and stores at some moment of its successor's first commits.
func takeovers(power bool) func(*trial) error {
	return func(s *trial) error {
		var cues []chan moment
		var rooms []*room
		for range 8 {
			cue := make(chan moment, 1)
			cues = append(cues, cue)
			rooms = append(rooms, s.open(1, "standard", func(r *room, ctx context.Context, rng *rand.Rand) { r.silenceOnCue(ctx, rng, cue) })...)
		}
		s.open(8, "thin", (*room).scramble)
		s.wait(8)
		s.rec.From = now()
		for until := now() + *duration; now() < until && s.ctx.Err() == nil && len(rooms) > 0; s.wait(3) {
			mixer, at := s.carrier(pickFrom(s, rooms...), "mixer"), now()+earliestCue
			for _, cue := range cues {
				select {
				case cue <- at:
				default: // The room still waits for an answer from the last takeover.
				}
			}
			sleep(s.ctx, at-now())
			s.takeOver(mixer, power)
			s.well()
		}
		s.wait(10)
		return nil
	}
}

// A guest is silenced from earliestCue before a mixer's fault until latestCue after it, by when a successor has committed.
const earliestCue, latestCue = 300 * time.Millisecond, 2 * time.Second

// takeOver deals one fault to a mixer, and undoes it. A mixer that was paused or cut off comes back with parts that it must not commit.
func (s *trial) takeOver(mixer *node, power bool) {
	if !power {
		undo := s.hit(pickFrom(s, "kill", "pause", "pause", "cut", "dumb", "deaf", "cut:control", "deaf:control", "cut:store"), false, mixer)
		s.wait(pickFrom(s, 0.6, 1, 1.6, 2.5, 4))
		undo()
		return
	}
	undo := s.hit(pickFrom(s, "power", "power", "pause"), true, mixer)
	s.wait(0.3 + s.rng.Float64()*latestCue.Seconds())
	control, stores := s.shuffled("control"), s.shuffled("store")
	others := slices.DeleteFunc(s.role("mixer"), func(n *node) bool { return n == mixer })
	restore := s.hit("power", true, pickFrom(s, control, stores, slices.Concat(control, stores), slices.Concat(control, stores, others))...)
	undo()
	restore()
}

// silenceOnCue seats a host and two guests. Around each moment that it is sent, it kicks or mutes a guest, who hums on.
// Some seconds later it replaces or unmutes that guest.
func (r *room) silenceOnCue(ctx context.Context, rng *rand.Rand, cue <-chan moment) {
	var speakers sync.WaitGroup
	defer speakers.Wait()
	r.seat(ctx, &speakers, host, hostTone)
	guests := []guest{r.seatNew(ctx, &speakers, 0), r.seatNew(ctx, &speakers, 1)}
	for tone, i := len(guests), 0; ctx.Err() == nil; i++ {
		select {
		case <-ctx.Done():
		case at := <-cue:
			sleep(ctx, at-now()-earliestCue+time.Duration(rng.Int64N(int64(earliestCue+latestCue))))
			if g := &guests[i%2]; rng.IntN(2) == 0 && tone < guestTones {
				r.change(host, "kick", g.speaker)
				time.AfterFunc(5*time.Second, g.hangUp)
				*g, tone = r.seatNew(ctx, &speakers, tone), tone+1
			} else {
				r.change(host, "mute", g.speaker)
				sleep(ctx, 3*time.Second)
				r.change(host, "unmute", g.speaker)
			}
		}
	}
}
