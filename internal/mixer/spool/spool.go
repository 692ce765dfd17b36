// Package spool keeps copies of the parts that an outage holds up, so that they outlive their mixer.
//
// Each batch of copies is a file in the mixer's folder, and is sent on to one other mixer and to one edge, which keep it
// likewise (peers.go). Nothing is synced: a process's death loses no file, and a machine's leaves the others'.
// A batch is erased once the ledger shows that its rooms have no more use for it.
package spool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/space"
)

// Folder is the spool's, within its node's.
const Folder = "spool"

const (
	// collectInterval is how often the heads of the spooled rooms are read.
	collectInterval = 3 * time.Second
	// fullBatch, in bytes, closes a batch, so that sending one takes a bounded time.
	fullBatch = 4 << 20
)

// A store or the ledger may share the spool's disk. So the spool leaves leaveFree, or leaveShare of the disk if that is more,
// since a store refuses media below 2%. It also leaves as much as it takes, or its parts could never be saved. With less, batches stay in memory.
var (
	leaveFree  = space.Amount{Bytes: 1 << 30, Inodes: 10_000}
	leaveShare = 0.025
)

// A Spool is one node's. It is safe for concurrent use.
type Spool struct {
	// CannotSave may be set before the spool is used. It reports whether the stores are out.
	CannotSave func() bool

	dir    string
	client *http.Client
	others func() []ledger.Node // the other mixers and the edges, the best ones to hold our copies first
	wake   [holders]chan struct{}
	warn   rate.Sometimes
	// inMemoryFor is for how long others' batches are still taken once the disk is full.
	inMemoryFor time.Duration

	files sync.Mutex   // It is held while files are written or erased, and taken before mu.
	taken space.Amount // by them

	mu        sync.Mutex
	batches   []*batch
	unwritten []*batch    // those of them that are in memory
	holder    ledger.Node // the mixer that was sent the last batch
}

// A batch is records, end to end.
type batch struct {
	path    string
	size    int
	records []record
	// data is set until the file has been written, which may be never.
	data []byte
	came time.Time
	// made is when this process made the batch, and sentTo the runs of the nodes that have it. Both are zero in another's.
	made   time.Time
	sentTo [holders]uint64
}

func (b *batch) space() space.Amount { return space.Amount{Bytes: int64(b.size), Inodes: 1} }

// Open returns the spool in dir, with whatever an earlier process left there, and serves it to the other mixers on mux.
func Open(dir string, mux *http.ServeMux, client *http.Client, others func() []ledger.Node) *Spool {
	return open(dir, mux, &Spool{client: client, others: others, inMemoryFor: feed.MaxBacklog})
}

func open(dir string, mux *http.ServeMux, s *Spool) *Spool {
	s.dir, s.warn.Interval = dir, time.Minute
	for h := range s.wake {
		s.wake[h] = make(chan struct{}, 1)
	}
	files, _ := os.ReadDir(dir) // It is made with the first batch.
	for _, file := range files {
		b := &batch{path: filepath.Join(dir, file.Name())}
		if info, err := file.Info(); err == nil {
			b.size = int(info.Size())
		}
		s.open(b, func(r io.ReaderAt) { b.records = index(r, b.size) }) // What cannot be read has no records, and is erased.
		s.batches, s.taken = append(s.batches, b), s.taken.Plus(b.space())
	}
	mux.HandleFunc("PUT "+route, s.servePut)
	mux.HandleFunc("POST "+route, s.serveGet)
	mux.HandleFunc("POST "+loadRoute, s.serveLoad)
	return s
}

// Hold has a node that mixes nothing keep the mixers' copies, on its disk alone, until ctx ends.
func Hold(ctx context.Context, n *node.Node) {
	open(filepath.Join(n.Dir, Folder), n.Mesh.Mux, &Spool{}).tidy(ctx, n.Ledger)
}

// Run sends our batches to their holders, and erases those that are done with, until ctx ends.
func (s *Spool) Run(ctx context.Context, kv ledger.KV) {
	go s.send(ctx)
	s.tidy(ctx, kv)
}

func (s *Spool) tidy(ctx context.Context, kv ledger.KV) {
	for clock.Sleep(ctx, collectInterval) {
		s.collect(ctx, kv)
	}
}

// Put is that of [publish.Spool].
func (s *Spool) Put(copies []publish.Copy) (full bool) {
	var data []byte
	for i, c := range copies {
		if data = appendRecord(data, c); len(data) >= fullBatch || i == len(copies)-1 {
			s.keep(data, time.Now())
			data = nil
		}
	}
	return !s.flush().IsZero()
}

func (s *Spool) keep(data []byte, made time.Time) {
	b := &batch{
		path: filepath.Join(s.dir, fmt.Sprintf("%016x%016x", time.Now().UnixNano(), rand.Uint64())),
		size: len(data), records: index(bytes.NewReader(data), len(data)), data: data, came: time.Now(), made: made,
	}
	s.mu.Lock()
	s.batches, s.unwritten = append(s.batches, b), append(s.unwritten, b)
	s.mu.Unlock()
	for _, wake := range s.wake {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}

// flush writes the batches that are in memory. It returns when the oldest came for which the disk has no space, or zero.
func (s *Spool) flush() time.Time {
	s.files.Lock()
	defer s.files.Unlock()
	s.mu.Lock()
	unwritten := slices.Clone(s.unwritten)
	s.mu.Unlock()
	for _, b := range unwritten {
		if err := s.write(b); err != nil {
			s.warn.Do(func() {
				slog.Warn("a backlog stays in memory, where it cannot grow for long", "dir", s.dir, "err", err)
			})
			_ = os.Remove(b.path) // There may be none.
			return b.came
		}
		s.taken = s.taken.Plus(b.space())
		s.mu.Lock()
		b.data, s.unwritten = nil, slices.Delete(s.unwritten, 0, 1)
		s.mu.Unlock()
	}
	return time.Time{}
}

func (s *Spool) write(b *batch) error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	if free, size, _ := space.Of(s.dir); !free.Minus(s.taken).Covers(leaveFree) || free.Minus(s.taken).Bytes < size.Times(leaveShare).Bytes {
		return errors.New("the disk is nearly full")
	}
	return os.WriteFile(b.path, b.data, 0o600)
}

// list returns the batches, oldest first.
func (s *Spool) list() []*batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.batches)
}

// open calls use with a batch's bytes, unless they cannot be read, as when the batch has just been erased.
func (s *Spool) open(b *batch, use func(io.ReaderAt)) {
	s.mu.Lock()
	data := b.data
	s.mu.Unlock()
	if data != nil {
		use(bytes.NewReader(data))
	} else if file, err := os.Open(b.path); err == nil {
		defer file.Close()
		use(file)
	}
}

// A query says of each record whether its copy is wanted, and if so whether with its data.
type query func(publish.Key) (wanted, whole bool)

// startingAt asks for the copies of some rooms, each from a number on, and for the data of the first window of them.
func startingAt(from map[room.ID]feed.Part) query {
	return func(k publish.Key) (wanted, whole bool) {
		first, wanted := from[k.Room]
		return wanted && k.Number >= first, k.Number < first+feed.Part(publish.Window)
	}
}

func named(keys []publish.Key) query {
	set := make(map[publish.Key]bool, len(keys))
	for _, k := range keys {
		set[k] = true
	}
	return func(k publish.Key) (wanted, whole bool) { return set[k], true }
}

// find calls visit with each sound copy that a query wants.
func (s *Spool) find(q query, visit func(publish.Copy)) {
	for _, b := range s.list() {
		if !slices.ContainsFunc(b.records, func(r record) bool { wanted, _ := q(r.Key); return wanted }) {
			continue
		}
		s.open(b, func(file io.ReaderAt) {
			for _, r := range b.records {
				if wanted, whole := q(r.Key); wanted {
					if c, _, err := readRecord(io.NewSectionReader(file, int64(r.from), int64(r.to-r.from)), whole); err == nil {
						visit(c)
					}
				}
			}
		})
	}
}

// collect erases the batches whose every part has been committed, or belongs to a feed that has ended.
func (s *Spool) collect(ctx context.Context, kv ledger.KV) {
	batches, heads := s.list(), map[room.ID]ledger.Head{}
	for _, b := range batches {
		for _, r := range b.records {
			heads[r.Room] = ledger.Head{}
		}
	}
	ids := slices.Collect(maps.Keys(heads))
	read, err := ledger.Heads(ctx, kv, ids)
	if err != nil {
		return
	}
	for i, id := range ids {
		heads[id] = read[i]
	}
	needed := func(r record) bool { h := heads[r.Room]; return h.Rev != 0 && !h.Ended && r.Number >= h.Next }
	s.erase(slices.DeleteFunc(batches, func(b *batch) bool { return slices.ContainsFunc(b.records, needed) }))
}

func (s *Spool) erase(batches []*batch) {
	s.files.Lock()
	defer s.files.Unlock()
	erased := map[*batch]bool{}
	for _, b := range batches {
		if erased[b] = true; b.data == nil {
			s.taken = s.taken.Minus(b.space())
			_ = os.Remove(b.path) // One that stays is found again by the next process.
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batches = slices.DeleteFunc(s.batches, func(b *batch) bool { return erased[b] })
	s.unwritten = slices.DeleteFunc(s.unwritten, func(b *batch) bool { return erased[b] })
}
