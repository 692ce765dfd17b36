package bucket

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/bucket/s3test"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A lender is a store that has some runs of bytes.
type lender struct {
	Server
	saved map[feed.Ref][]byte
}

func (s lender) Read(ref feed.Ref, use func([]byte)) error {
	data, ok := s.saved[ref]
	if !ok {
		return errors.New("no copy")
	}
	lent := bytes.Clone(data)
	use(lent)
	clear(lent)
	return nil
}

// A countedConn counts the times that it turns from reading to writing.
type countedConn struct {
	net.Conn
	reading bool
	turns   *atomic.Int64
}

func (c *countedConn) Read(b []byte) (int, error) { c.reading = true; return c.Conn.Read(b) }

func (c *countedConn) Write(b []byte) (int, error) {
	if c.reading {
		c.turns.Add(1)
	}
	c.reading = false
	return c.Conn.Write(b)
}

func TestABatchOfReadsIsAnsweredAtOnceAndEachFailsAlone(t *testing.T) {
	for size, wantTurns := range map[int]int64{100: 1, batchBytes / 4: 2} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		s, turns := lender{saved: map[feed.Ref][]byte{}}, new(atomic.Int64)
		var batch []*PendingRead
		for i := range 8 {
			data := fmt.Appendf(nil, "%*d", size, i)
			batch = append(batch, &PendingRead{ref: feed.Ref{Offset: uint32(i), Size: uint32(size), CRC: feed.Checksum(data)}})
			if i != 2 {
				s.saved[batch[i].ref] = data
			}
		}
		go func() {
			if conn, err := listener.Accept(); err == nil {
				defer conn.Close()
				_ = Serve(t.Context(), &countedConn{Conn: conn, turns: turns}, s)
			}
		}()
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		answers := 0
		err = exchangeReads(conn, batch, func(r *PendingRead, data []byte, err error) {
			if answers++; r.ref.Proves(data) == (r == batch[2]) || refused(err) != (r == batch[2]) {
				t.Errorf("read %d gets %d bytes and %v", r.ref.Offset, len(data), err)
			}
		})
		if err != nil || answers != len(batch) || turns.Load() != wantTurns {
			t.Errorf("reads of %d bytes get %d answers in %d turns, and %v", size, answers, turns.Load(), err)
		}
	}
}

func TestOnlyTheReadsOfOnePackShareABatch(t *testing.T) {
	var q readQueues
	servers := 0
	for i := range 2 * (batchReads + 1) {
		if q.add(&PendingRead{ref: feed.Ref{Pack: feed.PackID{Seq: uint64(i % 2)}, Size: uint32(i%2) * batchBytes / 3}}) {
			servers++
		}
	}
	small, large := feed.PackID{Seq: 0}, feed.PackID{Seq: 1}
	got := fmt.Sprint(servers, len(q.take(small)), len(q.take(small)), len(q.take(small)), len(q.take(large)), len(q.packs))
	if want := fmt.Sprint(2, batchReads, 1, 0, 4, 1); got != want {
		t.Errorf("the servers, the batches and the queues that are left are %s, want %s", got, want)
	}
}

func TestTheHeadsOfAPackInS3ShareARequestAndEachFailsAlone(t *testing.T) {
	server, b := s3test.Start(t), pack.NewBuilder(feed.PackID{Writer: 1})
	s3, err := OpenS3(server.Node())
	if err != nil {
		t.Fatal(err)
	}
	s3.reads.least, s3.reads.most = time.Minute, time.Minute // so that a busy machine makes no hedge
	refs := []feed.Ref{b.Add(pack.Label{}, []byte("far from the others"))}
	b.Add(pack.Label{}, make([]byte, maxSpan))
	for i := range 50 {
		refs = append(refs, b.Add(pack.Label{}, fmt.Append(nil, "head ", i)))
	}
	if err := s3.Write(t.Context(), b.Finish()); err != nil {
		t.Fatal(err)
	}
	for damaged, wantRequests := range map[int]int{-1: 2, 7: 1 + s3Tries} {
		server.Locked(func() { clear(server.Requests) })
		var reads []*PendingRead
		for i, ref := range slices.Backward(refs) {
			if i == damaged {
				ref.CRC++
			}
			reads = append(reads, newPendingRead(t.Context(), ref))
			s3.queued.add(reads[len(reads)-1])
		}
		s3.serveReads(refs[0].Pack)
		for _, r := range reads {
			data, err := r.Await()
			if sound := slices.Contains(refs, r.ref); r.ref.Proves(data) != sound || errors.Is(err, pack.ErrDamaged) == sound {
				t.Errorf("the read at %d gets %q and %v", r.ref.Offset, data, err)
			}
		}
		server.Locked(func() {
			if got := server.Requests["GET"]; got != wantRequests {
				t.Errorf("with entry %d damaged, %d reads take %d requests, want %d", damaged, len(reads), got, wantRequests)
			}
		})
	}
}
