package main

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	briefLength = 5 * time.Second
	// catalogued is how long after its end a room's head is in the catalog, if no node restarts.
	catalogued = 90 * time.Second
)

// A brief is a room that is open for a few seconds, for the sake of its admission and its recording.
type brief struct {
	*room
	life      *life
	open, end request // each with its key
}

// A season is the brief rooms of a run. They are visited from their end until the run's.
type season struct {
	*cell
	visitors, erasers *crew
	briefs            []*brief
}

// rush fills the empty cell through all control nodes, with requests that come too fast to see each other,
// and too slowly to be decided together.
func (s *season) rush() {
	var group sync.WaitGroup
	for range 2 * s.rec.RoomCap {
		group.Go(s.show)
		time.Sleep(time.Millisecond)
	}
	group.Wait()
}

// press asks for more rooms than are left, through every fault.
func (s *season) press(ctx context.Context) {
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			for sleep(ctx, rand.N(time.Second)) {
				s.show()
			}
		})
	}
	group.Wait()
}

// show asks for a room, and if it gets one, watches a part of it and ends it.
func (s *season) show() {
	l := &life{}
	b := &brief{life: l, open: request{"POST", "/rooms", s.admin, crand.Text(), thinRoom}}
	note(&s.rec.Lives, l)
	heard := func(resp response) { note(&l.Answers, gist(resp)) }
	opened := s.ask(b.open, rand.IntN(4) == 0, heard)
	if opened.status != 201 {
		s.visitors.Go(func() { // a try that was slow, and may find space
			if rand.IntN(4) == 0 && sleep(s.visitors.ctx, rand.N(20*time.Second)) {
				s.ask(b.open, false, heard)
			}
		})
		return
	}
	b.room = s.roomOf(opened)
	l.ID, l.Opened = b.log.ID, now()
	resp, err := b.fetch(rand.IntN(3), partName(2))
	if s.claim("starts", "an admitted room has a feed", nil, err); err == nil {
		l.Part = sumOf(resp)
	}
	time.Sleep(l.Opened + briefLength - now())
	b.end = b.request(host, "DELETE", "", "")
	b.end.key, l.Ending = crand.Text(), now()
	l.End, l.Ended = gist(s.insist(b.end)), now()
	note(&s.briefs, b)
	s.visitors.Go(func() { s.visit(b) })
}

// visit keeps looking at an ended room. Every other one it deletes from the catalog, whatever fault is then in force.
func (s *season) visit(b *brief) {
	doomed, due := rand.IntN(2) == 0, now()+catalogued+rand.N(*duration)
	for sleep(s.visitors.ctx, rand.N(6*time.Second)) {
		if doomed && now() > due {
			b.life.Erased = true
			s.erasers.Go(func() { b.erase(s.erasers.ctx, b.life.Ended) })
			return
		}
		b.look(!doomed)
	}
}

// look asks every edge for the recording, and a control node about the room. It may first try the key that opened it.
func (b *brief) look(reopen bool) {
	ctx, l := context.Background(), look{From: now()}
	for edge := range 3 {
		l.Replay[edge] = getWithin(ctx, overdue, b.feed(edge, "replay.m3u8")).status
		l.Part[edge] = sumOf(getWithin(ctx, overdue, b.feed(edge, partName(2))))
	}
	try := func(q request) string {
		if resp := q.send(ctx, b.api(rand.IntN(3))); b.definite(resp) {
			return gist(resp)
		}
		return ""
	}
	if reopen {
		l.Open = try(b.open)
	}
	l.Room, l.End = try(b.request(host, "GET", "", "")), try(b.end)
	l.To = now()
	note(&b.life.Looks, l)
}

// gist is what must be the same in all answers to one request.
func gist(resp response) string {
	said := decode[struct {
		Code, ID string
		Version  int
	}](resp)
	if resp.status == 200 {
		return fmt.Sprint("200 version ", said.Version)
	}
	return fmt.Sprint(resp.status, " ", said.Code, said.ID)
}

func sumOf(resp response) download {
	if resp.status != 200 {
		return download{Status: resp.status}
	}
	return download{200, crc32.ChecksumIEEE(resp.body)}
}

// awaitCatalog waits until the ledger holds the catalog's key, so that the faults meet recordings that are in it.
func (s *season) awaitCatalog(ctx context.Context) error {
	for deadline := now() + catalogued + patience; now() < deadline && sleep(ctx, time.Second); {
		if slices.ContainsFunc(files(s.disk(s.role("control")[0])), func(path string) bool {
			content, _ := os.ReadFile(path) // A file that has gone holds nothing.
			return filepath.Base(path) == "db" && bytes.Contains(content, []byte("catalog"))
		}) {
			return nil
		}
	}
	return errors.New("no head has moved to the catalog")
}

// readBack wants each recording as it was left, after the restart.
func (s *season) readBack() {
	for _, b := range s.briefs {
		if b.life.Erased {
			s.claim("stays_deleted", "a recording that was deleted from the catalog stays deleted", 0, b.served())
			s.claim("spent_key", "the key of an opening is remembered for good", "key_reused", decode[refusal](s.insist(b.open)).Code)
			continue
		}
		resp, err := b.reread(rand.IntN(3), partName(2))
		s.claim("outlasts", "a recording in the catalog outlasts a restart", fmt.Sprint(b.life.Part, nil), fmt.Sprint(sumOf(resp), err))
		b.look(true)
	}
}
