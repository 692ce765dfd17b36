package edge

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
)

// The files of a feed, beside its segments, N.m4s, and its parts, N.P.m4s.
const (
	liveName   = "index.m3u8"
	replayName = "replay.m3u8"
	initName   = "init.mp4"
)

// mostAhead is how many parts are fetched before they are asked for: a little more than the hold-back.
const mostAhead = 6

const (
	// refusalDelay slows the 503s of an edge that has long been without the ledger. By then the
	// viewers who had a better edge to turn to have left, and the rest retry as fast as they are
	// refused. It is less than a silent edge costs a player.
	refusalDelay = 500 * time.Millisecond
	// stockTime outlasts lostTimeout, and leaves a viewer who then has to change edge a second to start in.
	stockTime = 250 * time.Millisecond
)

var (
	errNoFile    = errors.New("this feed has no such segment or part")
	errBadReload = errors.New("_HLS_msn must be a segment at most two past the playlist's last, and _HLS_part a number that goes with it")
)

// A request asks for one file of a feed.
type request struct {
	room        room.ID
	file, query string
}

// An answer is a file of a feed, or a refusal. Its body is shared with other answers.
type answer struct {
	status               int
	contentType, caching string
	body                 [feed.PartsPerSegment][]byte
	// lease is until when an answer of another cell may be given to a new request. It ends no later than the lease of the head there.
	lease time.Time
}

func newAnswer(contentType, caching string, body []byte) answer {
	return answer{status: http.StatusOK, contentType: contentType, caching: caching, body: [feed.PartsPerSegment][]byte{body}}
}

func playlist(body []byte, caching string) answer {
	return newAnswer("application/vnd.apple.mpegurl", caching, body)
}

func (a *answer) headers(set func(name, value string)) {
	set("Access-Control-Allow-Origin", "*")
	set("Content-Type", a.contentType)
	set("Cache-Control", a.caching)
	set("Content-Length", strconv.Itoa(len(a.body[0])+len(a.body[1])))
	if a.status == http.StatusServiceUnavailable {
		set("Retry-After", "1")
	}
}

func (a answer) writeTo(w http.ResponseWriter) {
	a.headers(w.Header().Set)
	w.WriteHeader(a.status)
	for _, b := range a.body {
		_, _ = w.Write(b) // the viewer has left
	}
}

// hls serves feeds as LL-HLS.
type hls struct {
	heads     *heads
	cache     *cache
	downloads *downloads
	others    *otherCells
	cell      *ledger.Mirror // of its nodes
	// served and refused count answers. blocked counts the requests that wait.
	served, refused, blocked atomic.Int64
	servedBytes              atomic.Int64
}

func (s *hls) answer(ctx context.Context, r request) answer {
	if u := s.others.upstreamOf(r.room); u != nil {
		a, err := s.others.find(ctx, u, r)
		return s.outcome(ctx, a, err)
	}
	return s.answerOwn(ctx, r)
}

func (s *hls) answerOwn(ctx context.Context, r request) answer {
	a, err := s.find(ctx, r.room, r.file, r.query)
	return s.outcome(ctx, a, s.others.doubt(r.room, err))
}

// outcome counts an answer, or turns an error into one.
func (s *hls) outcome(ctx context.Context, a answer, err error) answer {
	if errors.Is(err, errLedgerLost) && s.heads.inOutage() {
		clock.Sleep(ctx, refusalDelay)
	}
	if err != nil {
		return s.refusal(err)
	}
	if a.status != http.StatusOK { // The room's cell refused.
		s.refused.Add(1)
		return a
	}
	s.served.Add(1)
	s.servedBytes.Add(int64(len(a.body[0]) + len(a.body[1])))
	return a
}

func (s *hls) refusal(err error) answer {
	s.refused.Add(1)
	a := newAnswer("text/plain; charset=utf-8", refusedForNow, []byte(err.Error()+"\n"))
	switch {
	case errors.Is(err, errNoRoom), errors.Is(err, errNoFile):
		a.status = http.StatusNotFound
	case errors.Is(err, errBadReload):
		a.status = http.StatusBadRequest
	default:
		a.status = http.StatusServiceUnavailable
	}
	return a
}

func (s *hls) find(ctx context.Context, id room.ID, file, query string) (answer, error) {
	switch {
	case !id.Valid():
		return answer{}, errNoRoom
	case file == liveName && strings.Contains(query, "_HLS_"):
		return s.reload(ctx, id, query)
	case file == liveName, file == replayName:
		return s.current(ctx, id, file)
	case file == initName:
		return s.initialization(ctx, id)
	}
	first, last, ok := parseName(file)
	if !ok {
		return answer{}, errNoFile
	}
	return s.media(ctx, id, first, last)
}

// current answers with the playlist as it is now. Players take an empty one for
// an error, so a feed that is about to begin is waited for.
func (s *hls) current(ctx context.Context, id room.ID, file string) (answer, error) {
	asked := s.heads.now()
	v, err := s.heads.fresh(ctx, id)
	if firstSegment := feed.FirstPart(1) - 1; err == nil && v.Next <= firstSegment {
		v, err = s.block(ctx, id, firstSegment)
	}
	if err == nil && file == liveName {
		v, err = s.awaitResumption(ctx, id, v, asked)
	}
	switch {
	case err != nil:
		return answer{}, err
	case file == replayName:
		return playlist(v.replay(), never), nil
	}
	// A playlist that is on time leaves the rest of a slow fetch to the player's next request.
	// One that is late has used up that allowance.
	var enough <-chan time.Time
	if left := stockTime - s.heads.now().Sub(asked); left > 0 {
		enough = time.After(left)
	}
	err = s.stock(v, enough)
	return playlist(withStart(v.live(), s.behind(v)), never), err
}

// awaitResumption is for a viewer who asked too late in a pause to start within 4 s of live. If the feed goes on before
// it is stalledAt behind, they still can. The wait ends 0.6 s after they asked at the latest, before a player tries another edge.
func (s *hls) awaitResumption(ctx context.Context, id room.ID, v *view, asked clock.Time) (*view, error) {
	left := stalledAt - s.behind(v)
	if v.Ended || left <= 0 || asked.Sub(v.End()) <= startDelay {
		return v, nil
	}
	waiting, cancel := context.WithTimeout(ctx, left)
	defer cancel()
	_, _ = s.block(waiting, id, v.Next) // The head is as good if it has not advanced.
	if v = s.heads.known(id); v != nil {
		return v, nil
	}
	return s.heads.fresh(ctx, id)
}

// initialization answers once the parts that a new viewer asks for next are in hand too. It would
// forgive a slow edge a wait for each, and so be late. One long wait sends it to another.
func (s *hls) initialization(ctx context.Context, id room.ID) (answer, error) {
	v, err := s.holding(ctx, id, 0, 0)
	if err == nil {
		err = s.stock(v, nil)
	}
	if err != nil {
		return answer{}, err
	}
	data, err := s.cache.read(ctx, v.Init)
	return newAnswer("video/mp4", forever, data), err
}

// stock fetches, all at once, what a player that starts on a live view asks for first.
// It waits for the outcome, or until enough fires.
func (s *hls) stock(v *view, enough <-chan time.Time) error {
	if v.Ended || v.stocked.Load() {
		return nil
	}
	outcome := v.stocking.DoChan("", func() (any, error) {
		err := s.fetchOpening(context.Background(), v)
		v.stocked.Store(err == nil)
		return nil, err
	})
	select {
	case o := <-outcome:
		return o.Err
	case <-enough:
		return nil
	}
}

// fetchOpening does not wait for the newest part, which no first picture needs. Where
// a fetch takes longer than a part lasts, one is always under way.
func (s *hls) fetchOpening(ctx context.Context, v *view) error {
	var fetches errgroup.Group
	fetches.Go(func() error {
		_, err := s.cache.read(ctx, v.Init)
		return err
	})
	for part := v.Next - min(v.Next, mostAhead); part+1 < v.Next; part++ {
		fetches.Go(func() error {
			_, err := s.part(ctx, v, part)
			return err
		})
	}
	s.readAhead(v, v.Next-1)
	return fetches.Wait()
}

// reload answers a blocking reload, once the playlist holds the part it names.
func (s *hls) reload(ctx context.Context, id room.ID, query string) (answer, error) {
	part, ok := parseReload(query)
	if !ok {
		return answer{}, errBadReload
	}
	var err error
	v := s.heads.known(id)
	// A player asks for the part after the last that it has seen. If that is past our next, it has seen a newer feed at
	// another edge. Otherwise it must not wait for a read: on a slow ledger it would give up first, at one edge after another.
	if v == nil || part > v.Next {
		if v, err = s.heads.fresh(ctx, id); err != nil {
			return answer{}, err
		}
	}
	if part >= v.Next && !v.Ended {
		if part.Segment() > (max(v.Next, 1)-1).Segment()+2 {
			return answer{}, errBadReload
		}
		if v, err = s.block(ctx, id, part); err != nil {
			return answer{}, err
		}
	}
	return playlist(v.live(), briefly), nil
}

// behind returns how long ago the last part of a live feed ended.
func (s *hls) behind(v *view) time.Duration {
	if v.Ended || v.Next == 0 {
		return 0
	}
	return s.heads.now().Sub(v.End())
}

// media answers with a part, or with a segment, which is its parts joined.
func (s *hls) media(ctx context.Context, id room.ID, first, last feed.Part) (answer, error) {
	v, err := s.holding(ctx, id, first, last)
	a := newAnswer("video/mp4", forever, nil)
	if err == nil {
		s.readAhead(v, last+1)
	}
	for part := first; part <= last && err == nil; part++ {
		a.body[part-first], err = s.part(ctx, v, part)
	}
	return a, err
}

func (s *hls) part(ctx context.Context, v *view, part feed.Part) ([]byte, error) {
	read := func(ref feed.Ref) ([]byte, error) {
		if part.Segment()+window < v.Next.Segment() { // The live playlist no longer lists it.
			return s.cache.readCold(ctx, ref)
		}
		return s.cache.read(ctx, ref)
	}
	ref, err := feed.LocateMix(&v.Head, part, read)
	if err != nil {
		return nil, err
	}
	return read(ref)
}

// readAhead fetches the rest of a live feed for a viewer who is a little behind. They ask
// for one part at a time, so if each took longer to fetch than to play, they would only fall further.
func (s *hls) readAhead(v *view, from feed.Part) {
	if from >= v.Next || v.Next-from > mostAhead || v.Ended || v.readAhead.Load() || v.readAhead.Swap(true) {
		return
	}
	for part := from; part < v.Next; part++ {
		go func() { _, _ = s.part(context.Background(), v, part) }() // The viewer's own request will try again.
	}
}

// holding returns a view in which the parts from first to last are committed. It
// waits for a single part that the playlist hints at, and for nothing else.
func (s *hls) holding(ctx context.Context, id room.ID, first, last feed.Part) (v *view, err error) {
	hinted := func() bool { return first == last && last == v.Next && !v.Ended }
	if v = s.heads.known(id); v == nil || (last >= v.Next && !hinted()) {
		if v, err = s.heads.fresh(ctx, id); err != nil {
			return nil, err
		}
	}
	if hinted() {
		if v, err = s.block(ctx, id, last); err != nil {
			return nil, err
		}
	}
	if last >= v.Next {
		return nil, errNoFile
	}
	return v, nil
}

func (s *hls) block(ctx context.Context, id room.ID, part feed.Part) (*view, error) {
	s.blocked.Add(1)
	defer s.blocked.Add(-1)
	return s.heads.await(ctx, id, part)
}

// parseName returns the parts that make up the file N.m4s or N.P.m4s.
func parseName(file string) (first, last feed.Part, ok bool) {
	stem, isMedia := strings.CutSuffix(file, ".m4s")
	number, index, isPart := strings.Cut(stem, ".")
	segment, ok := parseNumber(number)
	first, last = feed.FirstPart(segment), feed.FirstPart(segment+1)-1
	if !isPart {
		return first, last, ok && isMedia
	}
	i, indexOK := parseNumber(index)
	return first + feed.Part(i), first + feed.Part(i), ok && isMedia && indexOK && i < feed.PartsPerSegment
}

// parseReload returns the part that a blocking reload waits for. With no part
// named, that is the segment's last; one past its end is the next segment's first.
func parseReload(query string) (feed.Part, bool) {
	segment, index, hasSegment, indexOK := uint64(0), uint64(feed.PartsPerSegment-1), false, true
	for pair := range strings.SplitSeq(query, "&") {
		switch name, value, _ := strings.Cut(pair, "="); name {
		case "_HLS_msn":
			segment, hasSegment = parseNumber(value)
		case "_HLS_part":
			index, indexOK = parseNumber(value)
		}
	}
	return feed.FirstPart(segment) + feed.Part(min(index, feed.PartsPerSegment)), hasSegment && indexOK
}

// parseNumber takes only the spelling that our playlists use, so that a cache in
// front holds each file once. 32 bits of segments last for 136 years.
func parseNumber(s string) (uint64, bool) {
	n, err := strconv.ParseUint(s, 10, 32)
	return n, err == nil && (s == "0" || s[0] != '0')
}
