// Package spool keeps copies of the parts that an outage holds up, so that they outlive their mixer.
//
// Each batch of copies is a file in the mixer's folder, and is sent on to one other mixer, which keeps it
// likewise (peers.go). Nothing is synced: a process's death loses no file, and a machine's leaves the other's.
// A batch is erased once the ledger shows that its rooms have no more use for it.
package spool

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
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

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/feed"
	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/mixer/publish"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/space"
)

const (
	// collectInterval is how often the heads of the spooled rooms are read.
	collectInterval = 3 * time.Second
	// fullBatch, in bytes, closes a batch, so that sending one takes a bounded time.
	fullBatch = 4 << 20
	// recordHeader is the lengths of a copy's description and of its data, and the checksum of both.
	recordHeader = 12
	// maxRecord, in bytes, is far more than any part takes.
	maxRecord = 64 << 20
)

// leaveFree is what the spool leaves on its disk, which a store or the ledger may share. With less, batches stay in memory.
var leaveFree = space.Amount{Bytes: 1 << 30, Inodes: 10_000}

// A Spool is one mixer's. It is safe for concurrent use.
type Spool struct {
	// CannotSave may be set before the spool is used. It reports whether the stores are out.
	CannotSave func() bool

	dir    string
	client *http.Client
	others func() []ledger.Node // the other mixers, the best one to hold our copies first
	wake   chan struct{}

	mu      sync.Mutex
	batches []*batch
	holder  ledger.Node // who was sent the last batch
}

// A batch is records, end to end.
type batch struct {
	path    string
	records []record
	// data is set until the file has been written, which may be never.
	data []byte
	// made is when this process made the batch, and sentTo the run of the mixer that has it. Both are zero in another's.
	made   time.Time
	sentTo uint64
}

// A record is where a batch has one copy.
type record struct {
	room     room.ID
	number   feed.Part
	from, to int
}

// Open returns the spool in dir, with whatever an earlier process left there, and serves it to the other mixers on mux.
func Open(dir string, mux *http.ServeMux, client *http.Client, others func() []ledger.Node) *Spool {
	s := &Spool{dir: dir, client: client, others: others, wake: make(chan struct{}, 1)}
	files, _ := os.ReadDir(dir) // It is made with the first batch.
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		data, _ := os.ReadFile(path) // What cannot be read has no records, and is erased.
		s.batches = append(s.batches, &batch{path: path, records: index(data)})
	}
	mux.HandleFunc("PUT "+route, s.servePut)
	mux.HandleFunc("POST "+route, s.serveGet)
	return s
}

// Run sends our batches to another mixer, and erases those that are done with, until ctx ends.
func (s *Spool) Run(ctx context.Context, kv ledger.KV) {
	go s.send(ctx)
	for clock.Sleep(ctx, collectInterval) {
		s.collect(ctx, kv)
	}
}

// Put is that of [publish.Spool].
func (s *Spool) Put(copies []publish.Copy) {
	var data []byte
	for i, c := range copies {
		if data = appendRecord(data, c); len(data) >= fullBatch || i == len(copies)-1 {
			s.keep(data, time.Now())
			data = nil
		}
	}
}

func (s *Spool) keep(data []byte, made time.Time) {
	b := &batch{path: filepath.Join(s.dir, fmt.Sprintf("%016x", rand.Uint64())), records: index(data), data: data, made: made}
	s.mu.Lock()
	s.batches = append(s.batches, b)
	s.mu.Unlock()
	select {
	case s.wake <- struct{}{}:
	default:
	}

	err := os.MkdirAll(s.dir, 0o700)
	if free, _, _ := space.Of(s.dir); err == nil && !free.Covers(leaveFree) {
		err = errors.New("the disk is nearly full")
	}
	if err == nil {
		err = os.WriteFile(b.path, data, 0o600)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && slices.Contains(s.batches, b) {
		b.data = nil
		return
	}
	slog.Debug("a copy of a backlog stays in memory", "err", err)
	_ = os.Remove(b.path) // There may be none.
}

// list returns the batches, oldest first.
func (s *Spool) list() []*batch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.batches)
}

// read returns some of a batch's bytes. It returns nil if they cannot be read, as when the batch has just been erased.
func (s *Spool) read(b *batch, from, to int) []byte {
	s.mu.Lock()
	data := b.data
	s.mu.Unlock()
	if data != nil {
		return data[from:to]
	}
	file, err := os.Open(b.path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data = make([]byte, to-from)
	if _, err := file.ReadAt(data, int64(from)); err != nil {
		return nil
	}
	return data
}

// writeRecords writes those of some rooms, each from a number on.
func (s *Spool) writeRecords(w io.Writer, from map[room.ID]feed.Part) {
	for _, b := range s.list() {
		for _, r := range b.records {
			if first, wanted := from[r.room]; wanted && r.number >= first {
				if _, err := w.Write(s.read(b, r.from, r.to)); err != nil {
					return
				}
			}
		}
	}
}

// collect erases the batches whose every part has been committed, or belongs to a feed that has ended.
func (s *Spool) collect(ctx context.Context, kv ledger.KV) {
	batches, heads := s.list(), map[room.ID]ledger.Head{}
	for _, b := range batches {
		for _, r := range b.records {
			heads[r.room] = ledger.Head{}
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
	needed := func(r record) bool { h := heads[r.room]; return h.Rev != 0 && !h.Ended && r.number >= h.Next }
	for _, b := range batches {
		if !slices.ContainsFunc(b.records, needed) {
			s.mu.Lock()
			s.batches = slices.DeleteFunc(s.batches, func(other *batch) bool { return other == b })
			s.mu.Unlock()
			_ = os.Remove(b.path) // There may be none.
		}
	}
}

func appendRecord(dst []byte, c publish.Copy) []byte {
	data := c.Data
	c.Data = nil
	description, _ := json.Marshal(c) // It fails only for types that JSON cannot express.
	start := len(dst)
	dst = append(append(append(dst, make([]byte, recordHeader)...), description...), data...)
	binary.BigEndian.PutUint32(dst[start:], uint32(len(description)))
	binary.BigEndian.PutUint32(dst[start+4:], uint32(len(data)))
	binary.BigEndian.PutUint32(dst[start+8:], feed.Checksum(dst[start+recordHeader:]))
	return dst
}

// readRecords calls visit with each sound copy in r, and with where it lies. It returns nil at the end of the last record.
func readRecords(r io.Reader, visit func(c publish.Copy, from, to int)) error {
	var header [recordHeader]byte
	for from := 0; ; {
		if _, err := io.ReadFull(r, header[:]); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		described := int(binary.BigEndian.Uint32(header[:]))
		size := described + int(binary.BigEndian.Uint32(header[4:]))
		if size > maxRecord {
			return errors.New("a record's length is damaged")
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(r, body); err != nil {
			return err
		}
		var c publish.Copy
		if feed.Checksum(body) == binary.BigEndian.Uint32(header[8:]) && json.Unmarshal(body[:described], &c) == nil {
			c.Data = body[described:]
			visit(c, from, from+recordHeader+size)
		}
		from += recordHeader + size
	}
}

// index returns the sound records of a batch, which may have been cut short.
func index(data []byte) (records []record) {
	_ = readRecords(bytes.NewReader(data), func(c publish.Copy, from, to int) { records = append(records, record{c.Room, c.Number, from, to}) })
	return records
}
