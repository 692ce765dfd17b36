package edge

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/sys/poll"
	"kiteline.dev/kiteline/internal/sys/prefetch"
	"kiteline.dev/kiteline/internal/sys/stack"
)

// A player that follows a live feed asks for the next playlist, and then for the part that it announces, again and again.
// The playlist is asked for long before it exists, and the part two seconds before it is played, so neither request is urgent.
// Such a player's connection is relaxed. Without TLS it is also parked: it has no goroutine, the poller reads its request, and
// whoever has the answer writes it. Anything that would have to wait gives the player a goroutine again.
// See journal/cost-of-a-viewer.md.

// noteIn counts the request in its connection's streak, and reports whether that has relaxed the connection for such requests.
// A new viewer plays before it has asked for a streak's length of parts, so no first picture waits.
// A cache's connection is never relaxed, since it also carries the requests of new viewers.
func (r *request) noteIn(streak *poll.Streak) (relaxed bool) {
	f, _ := parseFile(r.file)
	if f.kind == viewersFile || f.kind == clockFile { // The watch page asks for these as it plays.
		return false
	}
	return streak.Note(followsLive(f, r.query) && !r.fromCache)
}

// followsLive reports whether a request is a blocking reload, or is for one part.
func followsLive(f file, query string) bool {
	return !f.keyframes && (f.kind == liveFile && isReload(query) || f.kind == mediaFile && f.first == f.last)
}

// parking is what a player needs to be parked.
type parking struct {
	streak  poll.Streak
	relaxed bool      // for the request that is being answered
	bare    bool      // the connection is a polled one, with no TLS on top
	pass    pass      // of that request
	asked   time.Time // when it joined a queue
}

// park reports whether the poller has taken over the wait for the next request. If so, the caller must leave the player alone.
func (p *player) park() bool {
	if !p.bare || !p.relaxed || !p.hls.answersParked(&p.request) {
		return false
	}
	p.conn.ahead, p.head = nil, nil
	p.polled.WhenReadable(p)
	return true
}

// answersParked reports whether requests like r can be answered without a goroutine. Others are cheaper on one that stays.
func (s *hls) answersParked(r *request) bool { return !r.prompt && s.others.upstreamOf(r.room) == nil }

// Warm prefetches what a parked player's request needs.
func (p *player) Warm() { prefetch.Of(p) }

// scratch is the memory of one parked request, or of one answer to any number of them.
type scratch struct {
	bytes  [requestSize]byte
	vector [1 + len(answer{}.body)][]byte
	reply  net.Buffers
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Wake takes a parked player's next request.
func (p *player) Wake() {
	defer connlimit.Contain(p.hangUp)
	prefetch.Of(p.slot)
	space := scratches.Get().(*scratch)
	n, err := p.polled.TryRead(space.bytes[:])
	rest, plain := p.takeRequest(space.bytes[:n])
	if len(rest) > 0 {
		p.conn.ahead = slices.Clone(rest)
	}
	scratches.Put(space)
	switch {
	case errors.Is(err, poll.ErrWouldBlock):
		p.polled.WhenReadable(p)
	case err != nil:
		p.hangUp()
	case !plain:
		go p.giveBack()
	case len(rest) > 0 || !p.relaxed || !p.answerParked():
		go p.run(p.answer)
	}
}

// answerParked answers the player's request, or puts it in a queue. It reports false if the request needs a goroutine.
func (p *player) answerParked() (taken bool) {
	s, r := p.hls, &p.request
	f, _ := parseFile(r.file)
	if !s.answersParked(r) {
		return false
	}
	if p.pass, taken = s.admitAtOnce(r.room, r.token); !taken {
		return false
	}
	// A queue's search may have begun under an earlier lease, so each who joins it needs one of their own.
	v := s.known(p.pass)
	if v == nil {
		return false
	}
	if a, ok := s.findAtOnce(v, f, r.query); ok {
		s.sendParked(&a, []*player{p})
	} else {
		p.asked = time.Now()
		s.queues.join(p)
	}
	return true
}

// sendParked sends a file that has been found to players who have all asked for it, and parks them again.
func (s *hls) sendParked(found *answer, players []*player) {
	defer connlimit.Contain(func() {
		for _, p := range players {
			p.hangUp()
		}
	})
	space, now, bytes := scratches.Get().(*scratch), time.Now(), 0
	defer scratches.Put(space)
	defer clear(space.vector[:])
	s.count(&players[0].request, len(players))
	s.served.Add(int64(len(players)))
	var head []byte
	var last answer
	for i, p := range players {
		warmAhead(players[i+1:])
		a := *found
		s.adapt(&a, p.pass, &p.request)
		if head == nil || a.gzipped != last.gzipped || a.caching != last.caching {
			head, last = appendHead(space.bytes[:0], &a, now), a
		}
		bytes += a.size()
		space.reply = append(append(space.vector[:0], head), a.body[:]...)
		if p.noteProgress(p.polled, now); p.polled.TryWriteBuffers(&space.reply) == nil {
			p.polled.WhenReadable(p)
			continue
		}
		if p.reply = append(p.vector[:0], space.reply...); len(p.reply) == len(p.vector) {
			p.reply[0] = slices.Clone(p.reply[0]) // What is left of the head lies in the scratch space.
		}
		go p.run(p.finishReply)
	}
	s.servedBytes.Add(int64(bytes))
}

// warmAhead prefetches for the next players, one step along the pointers for each.
func warmAhead(next []*player) {
	if len(next) > 1 {
		next[1].Warm()
	}
	if len(next) > 0 {
		next[0].polled.Warm()
		prefetch.Of(next[0].slot)
	}
}

// queues holds the parked players whose answers are not at hand. All who ask for the same wait for one search.
type queues struct {
	mu      sync.Mutex
	waiting map[wish]*[]*player
}

// A wish is all of a request that decides which file is found for it.
type wish struct {
	pass
	file, query string
}

// fanOut is how many players one goroutine answers in a row. A larger crowd takes more cores, if the process has those.
const fanOut = 256

func (q *queues) join(p *player) {
	w := wish{pass{room: p.pass.room, hasToken: p.pass.hasToken}, p.request.file, p.request.query}
	q.mu.Lock()
	defer q.mu.Unlock()
	if queue := q.waiting[w]; queue != nil {
		p.hls.blocked.Add(1)
		*queue = append(*queue, p)
		return
	}
	if q.waiting == nil {
		q.waiting = map[wish]*[]*player{}
	}
	q.waiting[w] = &[]*player{p}
	go q.serve(p.hls, w)
}

// serve answers the players who have a wish. If the file is not found, each gets its own refusal, in its own time.
func (q *queues) serve(s *hls, w wish) {
	stack.Grow()
	a, found := s.findContained(w)
	q.mu.Lock()
	players := *q.waiting[w]
	delete(q.waiting, w)
	q.mu.Unlock()
	s.blocked.Add(int64(1 - len(players)))
	if !found {
		for _, p := range players {
			go p.run(p.answerAlone)
		}
		return
	}
	first := min(fanOut, len(players))
	for others := range slices.Chunk(players[first:], fanOut) {
		go s.sendParked(&a, others)
	}
	s.sendParked(&a, players[:first])
	s.fetchAnnounced(w)
}

// fetchAnnounced fetches the part that a blocking reload has waited for, so that it is at hand when the players ask.
func (s *hls) fetchAnnounced(w wish) {
	defer connlimit.Contain(func() {})
	f, _ := parseFile(w.file)
	part, _ := parseReload(w.query)
	if v := s.known(w.pass); f.kind == liveFile && v != nil && part+1 == v.Next {
		_, _ = s.part(context.Background(), v, f.rendition, part) // The players' own requests will try again.
	}
}

func (s *hls) findContained(w wish) (_ answer, found bool) {
	defer connlimit.Contain(func() {})
	a, err := s.find(context.Background(), w.pass, request{room: w.room, file: w.file, query: w.query})
	return a, err == nil
}

// answerAlone answers a player whose queue has come to nothing. The time in the queue counts toward the limit of a blocked request.
func (p *player) answerAlone() error {
	ctx, cancel := context.WithDeadlineCause(context.Background(), p.asked.Add(blockLimit), errStalled)
	defer cancel()
	return p.answerWithin(ctx)
}
