package bucket

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

func TestHomesAreInDistinctZonesAndEvenlySpread(t *testing.T) {
	const packs = 4000
	var stores []ledger.Node
	for i := range 12 {
		stores = append(stores, ledger.Node{Name: fmt.Sprint("store-", i), Zone: fmt.Sprint(i % 4)})
	}
	held := map[string]int{}
	for seq := range uint64(packs) {
		zones := map[string]bool{}
		for _, home := range Homes(feed.PackID{Writer: 1, Seq: seq}, stores) {
			zones[home.Zone] = true
			held[home.Name]++
		}
		if len(zones) != Copies {
			t.Fatalf("pack %d is in zones %v", seq, zones)
		}
	}
	for _, s := range stores {
		if fair := packs * Copies / len(stores); held[s.Name] < fair*9/10 || held[s.Name] > fair*11/10 {
			t.Errorf("%s has %d packs, and a fair share is %d", s.Name, held[s.Name], fair)
		}
	}
}

// A script is a stream that says what it holds, and ignores what it is told.
type script struct {
	net.Conn
	says io.Reader
}

func (s script) Read(b []byte) (int, error) { return s.says.Read(b) }
func (script) Write(b []byte) (int, error)  { return len(b), nil }
func (script) SetDeadline(time.Time) error  { return nil }

// agreeable is a server that holds nothing, and says yes to everything.
type agreeable struct{}

func (agreeable) Read(_ feed.Ref, use func([]byte)) error     { use(nil); return nil }
func (agreeable) Fetch(_ feed.PackID, use func([]byte)) error { use(nil); return nil }
func (agreeable) List(pack.Range) ([]uint64, error)           { return []uint64{1}, nil }

func (agreeable) Write(_ feed.PackID, _ uint64, r io.Reader, size int, onward []string) (<-chan Copy, error) {
	copies := make(chan Copy, 1+len(onward))
	for range cap(copies) {
		copies <- Copy{}
	}
	_, err := io.CopyN(io.Discard, r, int64(size))
	return copies, err
}

func FuzzWire(f *testing.F) {
	f.Add(append(request{Verb: verbWrite, Need: 2, Names: 3, Ref: feed.Ref{Size: 4}}.append(nil), "a\x00bpack"...))
	f.Add(request{Verb: verbList}.append(request{Verb: verbRead}.append(nil)))
	f.Add([]byte{statusRefused, 0, 0, 0, 2, 'n', 'o'})
	f.Fuzz(func(t *testing.T, data []byte) {
		if Serve(t.Context(), script{says: bytes.NewReader(data)}, agreeable{}) == nil {
			t.Error("a stream ended without a reason")
		}
		_, _ = readAnswer(bytes.NewReader(data))
	})
}
