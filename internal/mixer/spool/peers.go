package spool

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/fetch"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/room"
)

const (
	// route takes a batch with PUT, and answers a POST with the records of the rooms that it names.
	route = "/spool"
	// loadRoute answers a POST with the records of the keys that it names.
	loadRoute = route + "/parts"
	// stallTimeout is how long a batch may take to send, and how long an answer that has begun may stand still.
	stallTimeout = 2 * time.Second
	// maxSendLag is how long a batch may be unsent while the spool still counts as held by another mixer.
	// A successor can have the relay replay that much more.
	maxSendLag = time.Second
	// hopeOfRestart is how long a feed that has a gap in any case is held for mixers that are away. While nothing can
	// be saved, waiting holds up no viewer, and it is hopeInOutage. The room keeps its packets meanwhile.
	hopeOfRestart = 5 * time.Second
	hopeInOutage  = feed.MaxBacklog * 3 / 4

	retry = 100 * time.Millisecond
)

var errFull = errors.New("the spool's disk is full")

// A holder is the other node that keeps our batches, of one role.
type holder int

// The second copy is on a mixer. The third is on an edge, which has little else to do in an outage, and does not share a mixer's faults.
const (
	onMixer holder = iota
	onEdge
	holders
)

func holderOf(n ledger.Node) holder {
	if n.Role == ledger.Edge {
		return onEdge
	}
	return onMixer
}

// Holder returns the name of the other mixer that has all of our batches, but for those of the last moment. It is empty if none does.
func (s *Spool) Holder() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.batches, func(b *batch) bool { return b.unsent(s.holder) && time.Since(b.made) > maxSendLag }) {
		return ""
	}
	return s.holder.Name
}

func (b *batch) unsent(to ledger.Node) bool {
	return !b.made.IsZero() && (to.Run == 0 || b.sentTo[holderOf(to)] != to.Run)
}

// send keeps all of our batches on one other mixer and on one edge, until ctx ends.
func (s *Spool) send(ctx context.Context) {
	go s.sendTo(ctx, onEdge)
	s.sendTo(ctx, onMixer)
}

// sendTo keeps all of our batches on one node. When that fails or restarts, they all go to the next.
func (s *Spool) sendTo(ctx context.Context, h holder) {
	var to ledger.Node
	for failures := 0; ctx.Err() == nil; {
		others := slices.DeleteFunc(s.others(), func(n ledger.Node) bool { return n.State == ledger.Down || holderOf(n) != h })
		if len(others) > 0 && !slices.ContainsFunc(others, func(n ledger.Node) bool { return n.Run == to.Run }) {
			to = others[failures%len(others)]
		}
		if h == onMixer {
			s.mu.Lock()
			s.holder = to
			s.mu.Unlock()
		}
		if err := s.sendAll(ctx, to); err != nil {
			slog.Debug("another node takes no copy of our backlog", "peer", to.Name, "err", err)
			to, failures = ledger.Node{}, failures+1
			if errors.Is(err, errFull) {
				clock.Sleep(ctx, maxSendLag) // Each try sends a whole batch.
			}
			clock.Sleep(ctx, retry)
			continue
		}
		select {
		case <-ctx.Done():
		case <-s.wake[h]:
		case <-time.After(maxSendLag):
		}
	}
}

func (s *Spool) sendAll(ctx context.Context, to ledger.Node) error {
	for _, b := range s.list() {
		if to.Run == 0 || !b.unsent(to) || len(b.records) == 0 {
			continue
		}
		var data []byte
		s.open(b, func(r io.ReaderAt) { data, _ = io.ReadAll(io.NewSectionReader(r, 0, int64(b.size))) }) // A damaged file has less to give.
		sending, cancel := context.WithTimeout(ctx, stallTimeout)
		body, err := s.ask(sending, http.MethodPut, to, route, data)
		if err == nil {
			body.Close()
		}
		if cancel(); err != nil {
			return err
		}
		s.mu.Lock()
		b.sentTo[holderOf(to)] = to.Run
		s.mu.Unlock()
	}
	return nil
}

func (s *Spool) ask(ctx context.Context, method string, peer ledger.Node, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+peer.Addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		response.Body.Close()
		if response.StatusCode == http.StatusInsufficientStorage {
			return nil, errFull
		}
		return nil, fmt.Errorf("%s answers %s", peer.Name, response.Status)
	}
	return response.Body, nil
}

func (s *Spool) servePut(w http.ResponseWriter, r *http.Request) {
	data, err := io.ReadAll(io.LimitReader(r.Body, fullBatch+maxRecord))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	if full := s.flush(); !full.IsZero() && time.Since(full) > s.inMemoryFor {
		http.Error(w, errFull.Error(), http.StatusInsufficientStorage)
		return
	}
	s.keep(data, time.Time{})
	s.flush()
}

func (s *Spool) serveGet(w http.ResponseWriter, r *http.Request) {
	var from map[room.ID]feed.Part
	if err := json.NewDecoder(r.Body).Decode(&from); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.answer(w, startingAt(from))
}

func (s *Spool) serveLoad(w http.ResponseWriter, r *http.Request) {
	var keys []publish.Key
	if err := json.NewDecoder(r.Body).Decode(&keys); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	s.answer(w, named(keys))
}

func (s *Spool) answer(w io.Writer, q query) {
	var buf []byte
	s.find(q, func(c publish.Copy) {
		buf = appendRecord(buf[:0], c)
		_, _ = w.Write(buf) // The peer notices a short answer.
	})
}

// Load is that of [publish.Spool]. It asks the others, one by one, only for what is still missing.
func (s *Spool) Load(ctx context.Context, keys []publish.Key) (found map[publish.Key][]byte, away bool) {
	found = map[publish.Key][]byte{}
	note := func(c publish.Copy) { found[c.Key()] = c.Data }
	s.find(named(keys), note)
	others := s.others()
	for _, down := range [...]bool{false, true} {
		for _, peer := range others {
			keys = slices.DeleteFunc(slices.Clone(keys), func(k publish.Key) bool { return found[k] != nil })
			if len(keys) > 0 && down == (peer.State == ledger.Down) && !s.getFrom(ctx, peer, loadRoute, keys, time.Now().Add(stallTimeout), note) {
				away = true
			}
		}
	}
	return found, away
}

// Get is that of [publish.Spool]. Every copy was on two mixers, so there is hope only if two are away.
// Nobody waits for an edge but by that hope.
func (s *Spool) Get(ctx context.Context, from map[room.ID]feed.Part, patience time.Duration) (copies []publish.Copy, hope time.Duration) {
	var mu sync.Mutex
	data := map[publish.Key][]byte{}
	found := func(c publish.Copy) {
		mu.Lock()
		defer mu.Unlock()
		if same := data[c.Key()]; same != nil {
			c.Data = same // Several nodes send each part.
		} else if c.Data != nil {
			data[c.Key()] = c.Data
		}
		copies = append(copies, c)
	}
	var asking sync.WaitGroup
	var away atomic.Int32
	for _, peer := range s.others() {
		asking.Go(func() {
			switch {
			case holderOf(peer) == onMixer:
				if !s.getFrom(ctx, peer, route, from, time.Now().Add(patience), found) {
					away.Add(1)
				}
			case peer.State != ledger.Down:
				s.getFrom(ctx, peer, route, from, time.Now(), found)
			}
		})
	}
	s.find(startingAt(from), found)
	switch asking.Wait(); {
	case away.Load() < 2:
		return copies, 0
	case s.CannotSave != nil && s.CannotSave():
		return copies, hopeInOutage
	}
	return copies, hopeOfRestart
}

// getFrom asks one node, and asks again until a deadline unless it is down. One that is down may only be cut off
// from control. It reports whether the node answered.
func (s *Spool) getFrom(ctx context.Context, peer ledger.Node, path string, what any, deadline time.Time, found func(publish.Copy)) bool {
	question, _ := json.Marshal(what) // It fails only for types that JSON cannot express.
	for {
		wait := max(fetch.PeerTimeout/2, time.Until(deadline))
		if peer.State == ledger.Down {
			wait = fetch.PeerTimeout / 2
		}
		asking, cancel := context.WithCancel(ctx)
		stalled := time.AfterFunc(wait, cancel)
		body, err := s.ask(asking, http.MethodPost, peer, path, question)
		if err == nil {
			err = readRecords(bufio.NewReader(body), func(c publish.Copy) {
				stalled.Reset(stallTimeout)
				found(c)
			})
			body.Close()
		}
		stalled.Stop()
		if cancel(); err == nil || peer.State == ledger.Down {
			return err == nil
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, retry) {
			slog.Warn("a node that may hold some rooms' backlogs does not answer", "peer", peer.Name, "err", err)
			return false
		}
	}
}
