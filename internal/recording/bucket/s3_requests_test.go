package bucket

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/memory"
	"kiteline.dev/kiteline/internal/recording/bucket/s3test"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A gateway stands between a node and a service that keeps to the letter of S3.
type gateway func(w http.ResponseWriter, r *http.Request, s3 http.Handler)

func openBehind(t *testing.T, server *s3test.Server, g gateway) *S3 {
	s3, err := OpenS3(server.Behind(t, func(w http.ResponseWriter, r *http.Request) { g(w, r, server) }))
	if err != nil {
		t.Fatal(err)
	}
	return s3
}

// failingFirst answers each request with some statuses in turn, before it lets the request through.
func failingFirst(statuses ...int) gateway {
	var mu sync.Mutex
	tries := map[string]int{}
	return func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		mu.Lock()
		request := r.Method + r.URL.String() + r.Header.Get("Range")
		try := tries[request] % (len(statuses) + 1)
		tries[request]++
		mu.Unlock()
		if try < len(statuses) {
			w.WriteHeader(statuses[try])
		} else {
			s3.ServeHTTP(w, r)
		}
	}
}

func inChunks(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
	answer := httptest.NewRecorder()
	s3.ServeHTTP(answer, r)
	maps.Copy(w.Header(), answer.Header())
	w.Header().Del("Content-Length")
	w.WriteHeader(answer.Code)
	w.(http.Flusher).Flush()
	_, _ = w.Write(answer.Body.Bytes())
}

// breakingOff ends the connection halfway through every other answer to a GET.
func breakingOff() gateway {
	var gets atomic.Int64
	return func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		if r.Method != http.MethodGet || gets.Add(1)%2 == 0 {
			s3.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		s3.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.WriteHeader(answer.Code)
		_, _ = w.Write(answer.Body.Bytes()[:answer.Body.Len()/2])
	}
}

func TestEveryCallWorksOnServicesAsTheyReallyAnswer(t *testing.T) {
	for name, g := range map[string]gateway{
		"SlowDown and 500": failingFirst(http.StatusServiceUnavailable, http.StatusInternalServerError),
		"no length":        inChunks,
		"broken answers":   breakingOff(),
		"no length and no range": func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
			if strings.HasPrefix(r.Header.Get("Range"), "bytes=-") {
				r.Header.Del("Range")
			}
			inChunks(w, r, s3)
		},
		"no start-after": func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
			query := r.URL.Query()
			query.Del("start-after")
			r.URL.RawQuery = query.Encode()
			s3.ServeHTTP(w, r)
		},
		"404 for a DELETE": func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
			if r.Method != http.MethodDelete {
				s3.ServeHTTP(w, r)
				return
			}
			s3.ServeHTTP(httptest.NewRecorder(), r)
			s3test.Refuse(w, http.StatusNotFound, "NoSuchKey")
		},
	} {
		t.Run(name, func(t *testing.T) { exercise(t, openBehind(t, s3test.Start(t), g)) })
	}
}

// exercise makes each kind of request, and checks the answers.
func exercise(t *testing.T, s3 *S3) {
	ctx, part := t.Context(), bytes.Repeat([]byte("part"), 2000)
	want := func(what string, ok bool, err error) {
		t.Helper()
		if !ok || err != nil {
			t.Fatalf("%s is wrong (%v)", what, err)
		}
	}
	var ref feed.Ref
	for _, seq := range []uint64{1, 2, pack.RangeSize} {
		b := pack.NewBuilder(feed.PackID{Writer: 1, Seq: seq})
		ref = b.Add(pack.Label{Room: "room"}, part)
		want("a write", true, s3.Write(ctx, b.Finish()))
	}
	data, err := s3.Read(ctx, ref)
	want("a read", bytes.Equal(data, part), err)
	entries, err := pack.ReadTable(ctx, ref.Pack, s3.Tail)
	want("a table", len(entries) == 1, err)
	packRanges, err := s3.Ranges(ctx)
	want("the list of ranges", len(packRanges) == 2, err)
	want("a deletion", true, s3.Delete(ctx, ref.Pack))
	seqs, err := s3.List(ctx, 1, 2, 2*pack.RangeSize)
	want("a list", slices.Equal(seqs, []uint64{2}), err)
	writers, err := s3.Writers(ctx)
	want("the list of writers", slices.Equal(writers, []uint64{1}), err)
	want("a record", true, s3.NoteVoid(ctx, 1, []uint64{0}))
	voids, err := s3.Voids(ctx, pack.Range{Writer: 1})
	want("the list of void packs", len(voids) == 1, err)
	saved := ledger.Superblock{Identity: ledger.NewIdentity()}
	want("the saving of a superblock", true, s3.SaveSuperblock(ctx, "", saved))
	superblock, err := s3.Superblock(ctx)
	want("the superblock", superblock == saved, err)
}

func TestAProxysNotFoundSaysNothingOfAPack(t *testing.T) {
	s3 := openBehind(t, s3test.Start(t), func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) })
	if _, err := s3.Tail(t.Context(), feed.PackID{}, 1); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a read gives %v", err)
	}
	if _, err := s3.Superblock(t.Context()); err == nil || s3.Delete(t.Context(), feed.PackID{}) == nil {
		t.Error("the bucket seems to have no superblock, or a pack to be deleted")
	}
}

func TestPacksAreSavedOnAServiceThatRefusesConditionsWithA400(t *testing.T) {
	s3 := openBehind(t, s3test.Start(t), func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		if r.Header.Get("If-None-Match") != "" {
			s3test.Refuse(w, http.StatusBadRequest, "NotImplemented")
		} else {
			s3.ServeHTTP(w, r)
		}
	})
	s3.WriteUnder(memory.New())
	b := pack.NewBuilder(feed.PackID{})
	b.Add(pack.Label{Room: "room", Kind: pack.Proposal}, []byte("head"))
	if err := s3.Write(t.Context(), b.Finish()); err != nil {
		t.Error(err)
	}
}

// AWS denies such a node even the news that an object is missing.
func TestANodeThatMayOnlyGetKnowsWhichPacksAreLost(t *testing.T) {
	ctx, server, kv := t.Context(), s3test.Start(t), memory.New()
	s3 := openBehind(t, server, func(w http.ResponseWriter, r *http.Request, s3 http.Handler) {
		var found bool
		if server.Locked(func() { _, found = server.Objects[strings.TrimPrefix(r.URL.Path, "/feeds/")] }); found {
			s3.ServeHTTP(w, r)
		} else {
			s3test.Refuse(w, http.StatusForbidden, "AccessDenied")
		}
	})
	recovery, err := OpenS3(server.Node())
	if err := errors.Join(err, ledger.CloseWriter(ctx, kv, ledger.Writer{ID: 1, Settled: 3}),
		recovery.NoteGivenUp(ctx, pack.Range{Writer: 1}, []ledger.Span{{From: 1, To: 3}}),
		recovery.Write(ctx, pack.NewBuilder(feed.PackID{Writer: 1, Seq: 2}).Finish())); err != nil {
		t.Fatal(err)
	}
	givenUp := NewGivenUp(kv, s3)
	for id, lost := range map[feed.PackID]bool{{Writer: 1}: false, {Writer: 1, Seq: 1}: true, {Writer: 1, Seq: 2}: false, {Writer: 2}: false} {
		if _, err := givenUp.Has(ctx, id); err != nil || givenUp.Lost(ctx, id) != lost {
			t.Errorf("pack %s is lost: %v, but the node says otherwise (%v)", id, lost, err)
		}
	}
}
