package main

import (
	"context"
	"fmt"
	"hash/crc32"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// The sizes of the brief.
const peakViewers, peakRooms = 50000, 20000

// A peak is the most viewers of one room, and the most rooms, that the cell carried for a whole step.
type peak struct{ Viewers, Rooms int }

func checkPeak(rec *record, v *result) {
	v.require(rec.Peak.Viewers >= peakViewers, "it carried %d viewers of one room, and not %d", rec.Peak.Viewers, peakViewers)
	v.require(rec.Peak.Rooms >= peakRooms, "it carried %d rooms, and not %d", rec.Peak.Rooms, peakRooms)
	v.Figure = fmt.Sprintf("%d viewers, %d rooms", rec.Peak.Viewers, rec.Peak.Rooms)
}

// climb adds viewers to one room, and then thin rooms to the cell, until each has its size or a step fails.
// Two rooms with speakers are judged as in any drill, until the first step that fails.
func climb(s *trial) error {
	client.Transport.(*http.Transport).MaxIdleConnsPerHost = peakViewers
	star := s.talk(2)[0]
	s.rec.Peak = &peak{}
	s.rec.Peak.Viewers = s.ascend("viewers", peakViewers, func(ctx context.Context, _ int, faulty *atomic.Int64) { star.gaze(ctx, faulty) })
	s.wait(10)
	s.rec.Peak.Rooms = s.ascend("rooms", peakRooms, s.occupy)
	s.wait(10)
	return nil
}

// ascend doubles the number of clients, and returns the last number at which none counted a fault.
// From the step that fails until the cell has settled, only safety is judged.
func (s *trial) ascend(what string, target int, serve func(ctx context.Context, i int, faulty *atomic.Int64)) (carried int) {
	const steps, ramp, steady = 8, 10 * time.Second, 15 * time.Second
	clients := newCrew(s.ctx)
	defer clients.stop()
	var faulty atomic.Int64
	for halvings := steps - 1; halvings >= 0; halvings-- {
		from, size := now(), target>>halvings
		for i := carried; i < size; i++ {
			clients.Go(func() {
				if sleep(clients.ctx, rand.N(ramp)) {
					serve(clients.ctx, i, &faulty)
				}
			})
		}
		within(ramp+steady, func() bool { return faulty.Load() > 0 })
		if log.Printf("%s: %d %s, with %d faults", clock(now()), size, what, faulty.Load()); faulty.Load() > 0 {
			clients.stop()
			note(&s.rec.Faults, fault{From: from, To: now(), Outage: true})
			break
		}
		carried = size
	}
	return carried
}

// freshest is how old a part's first frame may be on arrival: a player shows it no sooner, and must be within 4 s of live.
const freshest = 4 * time.Second

// gaze is a viewer who keeps no record. Each part must come in time, with none skipped, and as all others got it.
func (r *room) gaze(ctx context.Context, faulty *atomic.Int64) {
	edge, next, query := rand.IntN(6), -1, ""
	for {
		parts := announced(getWithin(ctx, freshest, r.feed(edge, "index.m3u8"+query)))
		if next < 0 && len(parts) > 0 {
			next = parts[len(parts)-1].Index
		}
		i := slices.IndexFunc(parts, func(p part) bool { return p.Index == next })
		ok := i >= 0
		for ; ok && i < len(parts); i++ {
			resp := getWithin(ctx, freshest, r.feed(edge, partName(next)))
			if resp.status == 200 {
				sum := crc32.ChecksumIEEE(resp.body)
				if first, seen := r.sums.LoadOrStore(next, sum); !seen || first != sum {
					note(&r.log.Probed, part{Index: next, Sum: sum, Got: now()}) // for checkSaved
				}
			}
			ok = resp.status == 200 && now()-parts[i].Captured <= freshest
			next++
		}
		if !ok {
			faulty.Add(1)
			return
		}
		query = fmt.Sprintf("?_HLS_msn=%d&_HLS_part=%d", next/2, next%2)
	}
}

// occupy opens a thin room, wants a live feed of it every 5 s, and ends it.
func (s *trial) occupy(ctx context.Context, i int, faulty *atomic.Int64) {
	opened := s.insist(request{method: "POST", path: "/rooms", token: s.admin, body: thinRoom})
	if opened.status != 201 {
		faulty.Add(1)
		return
	}
	r := s.roomOf(opened)
	for sleep(ctx, 5*time.Second) {
		parts := announced(getWithin(ctx, freshest, r.feed(i, "index.m3u8")))
		if len(parts) == 0 || now()-parts[len(parts)-1].Captured > freshest {
			faulty.Add(1)
		}
	}
	endings <- struct{}{}
	defer func() { <-endings }()
	s.claim("read_own", "the end of a room that was opened", 200, s.insist(r.request(host, "DELETE", "", "")).status)
}

// endings keeps thousands of ends, each with its retries, from being a flood of their own.
var endings = make(chan struct{}, 32)
