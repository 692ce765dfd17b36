package store

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/bucket/s3test"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
)

func (c *s3Cell) delete(id room.ID) {
	c.check(catalog.NewDeleter(c.kv, c.s3.Write).Delete(c.t.Context(), id))
}

// erase runs some stores' erasers, and returns the requests that they made.
func (c *s3Cell) erase(stores ...*janitor) (requests map[string]int) {
	c.Locked(func() { clear(c.Requests) })
	for _, j := range stores {
		c.check(j.eraser.erase(c.t.Context()))
	}
	c.Locked(func() { requests = maps.Clone(c.Requests) })
	return requests
}

func (c *s3Cell) holders(id room.ID) (count int) {
	c.Locked(func() {
		for _, data := range c.Objects {
			if bytes.Contains(data, []byte(id)) {
				count++
			}
		}
	})
	return count
}

func TestOnS3ADeletionTouchesOnlyItsOwnPacksAndEachOnce(t *testing.T) {
	c := newS3Cell(t)
	for writer := range uint64(20) {
		c.commit(writer, 0, 5, "kept")
		c.commit(writer, 5, 10, roomNumber(int(writer)))
		c.commit(writer, 10, 11, "everywhere")
	}
	c.settle()
	a, b := c.janitor("a", "b"), c.janitor("b", "a")
	if first, second := c.erase(a), c.erase(b); first["LIST"]+second["LIST"] != 20 || min(first["LIST"], second["LIST"]) == 0 {
		t.Errorf("two stores index 20 pack ranges by %v and %v", first, second)
	}
	c.delete(roomNumber(7))
	// The tombstone's new pack range takes a LIST and two GETs. The PUT is the record of what is absent.
	if got := c.erase(a, b); fmt.Sprint(got) != "map[DELETE:5 GET:7 LIST:2 PUT:1]" || c.holders(roomNumber(7)) > 0 {
		t.Errorf("a deletion takes %v, and leaves %d packs", got, c.holders(roomNumber(7)))
	}

	t.Log("One store dies before its share of a deletion.")
	c.delete("everywhere")
	c.erase(a)
	a.team = func() team { return team{self: "a"} }
	if c.erase(a); c.holders("everywhere") > 0 || c.holders("kept") != 100 {
		t.Errorf("the deleted room is in %d packs, and the other in %d", c.holders("everywhere"), c.holders("kept"))
	}
}

func TestAPackThatIsPutVeryLateIsErasedInItsShelfsTurn(t *testing.T) {
	c := newS3Cell(t)
	c.commit(1, 0, 2, "deleted")
	c.check(ledger.Disown(t.Context(), c.kv, feed.PackID{Writer: 1}))
	c.settle()
	j, a, late := c.janitor("store"), c.auditor(), c.Objects[objectOf(1, 0)]
	c.wantLacking(a, 1, 0)
	c.check(j.collect(t.Context()))
	if voids, err := ledger.ReadVoids(t.Context(), c.kv); err != nil || len(voids.Packs) > 0 || c.holders("deleted") != 1 {
		t.Fatalf("the void pack is still in the bucket, or the ledger has %v (%v)", voids.Packs, err)
	}
	c.wantLacking(a, 1, 0)
	c.delete("deleted")
	c.erase(j)
	c.Locked(func() { c.Objects[objectOf(1, 0)] = late })
	a.inTurn = j.revisit
	c.wantLacking(a, 1, 0)
	if c.erase(j); c.holders("deleted") > 0 {
		t.Error("the deleted recording is back")
	}
}

func TestErasingGetsThroughABucketThatRefusesSomeRequests(t *testing.T) {
	c := newS3Cell(t)
	c.commit(1, 0, 300, "deleted")
	c.delete("deleted")
	var requests atomic.Int64
	c.Locked(func() {
		c.Before = func(_, key string) int {
			if strings.HasPrefix(key, "0") && requests.Add(1)%5 == 0 {
				return http.StatusServiceUnavailable
			}
			return 0
		}
	})
	j := c.janitor("store")
	for round := 0; c.holders("deleted") > 0; round++ {
		if err := j.eraser.erase(t.Context()); round == 15 {
			t.Fatalf("%d packs are left: %v", c.holders("deleted"), err)
		}
	}
}

// BenchmarkErasingOnS3 is all that one store does for a pack, from its first reading to the last look, at 100 ms a request.
// A cell of 4,000 standard rooms on 15 mixers saves 150 such packs a second. It needs 8 GB of memory.
func BenchmarkErasingOnS3(b *testing.B) {
	const packs, roomsPerPack, partSize = 960, 53, 51_000
	for name, deleted := range map[string]int{"rewritten": 1, "spent": roomsPerPack} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c, part := newS3Cell(b), make([]byte, partSize)
				for seq := range uint64(packs) {
					builder := pack.NewBuilder(feed.PackID{Writer: 1, Seq: seq})
					for i := range roomsPerPack {
						builder.Add(pack.Label{Room: roomNumber(i), Kind: pack.Part}, part)
					}
					c.commit(1, seq, seq+1, "")
					c.Objects[objectOf(1, seq)] = bytes.Join(builder.Finish().Chunks, nil)
				}
				j := c.janitor("store")
				slowly := func(do func()) {
					c.Locked(func() { c.Before = func(string, string) int { time.Sleep(100 * time.Millisecond); return 0 } })
					b.StartTimer()
					do()
					b.StopTimer()
					c.Locked(func() { c.Before = nil })
				}
				slowly(func() { c.erase(j) })
				for i := range deleted {
					c.delete(roomNumber(i))
				}
				for _, wait := range append([]time.Duration{0}, lookAgainAfter...) {
					j.lookAgain(time.Now().Add(wait))
					slowly(func() { c.erase(j) })
				}
				if c.holders(roomNumber(0)) > 0 {
					b.Fatal("the recording is still there")
				}
				b.StartTimer()
			}
			b.ReportMetric(float64(packs*b.N)/b.Elapsed().Seconds(), "packs/s")
		})
	}
}

func TestAPackIsNotKeptForItsSpares(t *testing.T) {
	c, b := newS3Cell(t), pack.NewBuilder(feed.PackID{Writer: 1})
	c.commit(1, 0, 1, "room")
	c.settle()
	b.AddSpare([]byte("section"))
	b.Add(pack.Label{Room: "room", Kind: pack.Part}, []byte("part"))
	c.Locked(func() { c.Objects[objectOf(1, 0)] = slices.Concat(b.Finish().Chunks...) })
	c.delete("room")
	c.check(c.janitor("store").eraser.erase(t.Context()))
	if c.Objects[objectOf(1, 0)] != nil {
		t.Error("the pack is still there")
	}
}

func TestAPackThatIsListedAndCannotBeFoundIsNotTakenForErased(t *testing.T) {
	c := newS3Cell(t)
	c.commit(1, 0, 2, "deleted")
	c.delete("deleted")
	var hidden atomic.Bool
	hidden.Store(true)
	var err error
	c.s3, err = bucket.OpenS3(c.Behind(t, func(w http.ResponseWriter, r *http.Request) {
		if hidden.Load() && r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, objectOf(1, 1)) {
			s3test.Refuse(w, http.StatusNotFound, "NoSuchKey")
		} else {
			c.ServeHTTP(w, r)
		}
	}))
	c.check(err)
	j := c.janitor("store")
	if j.eraser.erase(t.Context()) == nil {
		t.Error("the eraser says that it is done")
	}
	hidden.Store(false)
	if c.erase(j); c.holders("deleted") > 0 {
		t.Error("the deleted recording stays")
	}
}
