package recovery

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/store/disk"
)

// A source is one place that holds packs: a store's disk, or an S3 bucket.
//
// A pack that is not there gives [fs.ErrNotExist], and one that cannot be read there
// gives [pack.ErrDamaged]. Any other error says nothing about the pack.
type source interface {
	Superblock(ctx context.Context) (ledger.Superblock, error)
	Ranges(ctx context.Context) ([]pack.Range, error)
	// List returns the sequence numbers of the packs in a pack range.
	List(ctx context.Context, packRange pack.Range) ([]uint64, error)
	// Walk calls visit, from several goroutines, with each pack that lies in its writer's span.
	Walk(ctx context.Context, spans spans, visit func(feed.PackID)) error
	// Tail returns the last size bytes of a pack, unverified, or all if it is shorter.
	Tail(ctx context.Context, id feed.PackID, size int) ([]byte, error)
	// Read returns the bytes that ref proves.
	Read(ctx context.Context, ref feed.Ref) ([]byte, error)
	// Write returns nil once a new pack is durable there.
	Write(ctx context.Context, p pack.Pack) error
}

// spans say which packs of each writer are wanted.
// A writer that is not listed may have enrolled in a ledger's last moment, and then has only a few.
type spans map[uint64]ledger.Span

func (s spans) of(writer uint64) ledger.Span {
	if span, listed := s[writer]; listed {
		return span
	}
	return ledger.Span{To: pack.RangeSize}
}

func (s spans) touch(packRange pack.Range) bool {
	span := s.of(packRange.Writer)
	return span.From < packRange.First+pack.RangeSize && packRange.First < span.To
}

// s3Source is a bucket as a source.
type s3Source struct{ *bucket.S3 }

func (s s3Source) List(ctx context.Context, packRange pack.Range) ([]uint64, error) {
	return s.S3.List(ctx, packRange.Writer, packRange.First, packRange.First+pack.RangeSize)
}

func (s s3Source) Walk(ctx context.Context, spans spans, visit func(feed.PackID)) error {
	writers, err := s.Writers(ctx)
	if err != nil {
		return err
	}
	writers = slices.DeleteFunc(writers, func(writer uint64) bool { return spans.of(writer).To == 0 })
	return inParallel(ctx, writers, func(ctx context.Context, writer uint64) error {
		seqs, err := s.S3.List(ctx, writer, spans.of(writer).From, spans.of(writer).To)
		for _, seq := range seqs {
			visit(feed.PackID{Writer: writer, Seq: seq})
		}
		return err
	})
}

// requestTimeout bounds one request to a store, whose disk may be busy with all the others.
const requestTimeout = 30 * time.Second

// A storeSource is the client of [ServeDisk].
type storeSource struct {
	mesh *http.Client
	addr string
}

func (s storeSource) Superblock(ctx context.Context) (ledger.Superblock, error) {
	return node.FetchSuperblock(ctx, s.mesh, s.addr)
}

func (s storeSource) Ranges(ctx context.Context) (packRanges []pack.Range, _ error) {
	body, err := s.call(ctx, http.MethodGet, "/shelves", nil)
	if err == nil {
		err = json.Unmarshal(body, &packRanges)
	}
	return packRanges, err
}

func (s storeSource) List(ctx context.Context, packRange pack.Range) (seqs []uint64, _ error) {
	body, err := s.call(ctx, http.MethodGet, fmt.Sprintf("/shelves/%d/%d", packRange.Writer, packRange.First), nil)
	if err == nil {
		err = json.Unmarshal(body, &seqs)
	}
	return seqs, err
}

func (s storeSource) Walk(ctx context.Context, spans spans, visit func(feed.PackID)) error {
	// A store with millions of pack ranges may need longer to find them than a silent one is waited for. So it first shows that it is there.
	if _, err := s.List(ctx, pack.Range{}); err != nil {
		return err
	}
	patient := *s.mesh
	patient.Timeout = 0
	question, _ := json.Marshal(spans) // Numbers always encode.
	var packRanges []pack.Range
	body, err := storeSource{&patient, s.addr}.call(ctx, http.MethodPost, "/shelves", question)
	if err == nil {
		err = json.Unmarshal(body, &packRanges)
	}
	if err != nil {
		return err
	}
	return inParallel(ctx, packRanges, func(ctx context.Context, packRange pack.Range) error {
		seqs, err := s.List(ctx, packRange)
		for _, seq := range seqs {
			if span := spans.of(packRange.Writer); span.From <= seq && seq < span.To {
				visit(packRange.Pack(seq))
			}
		}
		return err
	})
}

func (s storeSource) Tail(ctx context.Context, id feed.PackID, size int) ([]byte, error) {
	return s.call(ctx, http.MethodGet, fmt.Sprintf("%s/tail/%d", packPath(id), size), nil)
}

func (s storeSource) Read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	data, err := s.call(ctx, http.MethodGet, fmt.Sprintf("%s/at/%d/%d", packPath(ref.Pack), ref.Offset, ref.Size), nil)
	if err == nil && !ref.Proves(data) {
		return nil, fmt.Errorf("pack %s on the store at %s is %w", ref.Pack, s.addr, pack.ErrDamaged)
	}
	return data, err
}

func (s storeSource) Write(ctx context.Context, p pack.Pack) error {
	_, err := s.call(ctx, http.MethodPut, packPath(p.ID), bytes.Join(p.Chunks, nil))
	return err
}

func packPath(id feed.PackID) string { return fmt.Sprintf("/packs/%d/%d", id.Writer, id.Seq) }

func (s storeSource) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, "https://"+s.addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	res, err := s.mesh.Do(req)
	if err != nil {
		return nil, &ledger.StoreFailure{Addr: s.addr, Err: err}
	}
	defer res.Body.Close()
	switch body, err = io.ReadAll(res.Body); {
	case err != nil:
	case res.StatusCode == http.StatusOK:
		return body, nil
	case res.StatusCode == statusAbsent:
		err = fs.ErrNotExist
	case res.StatusCode == statusUnreadable:
		err = fmt.Errorf("%w: %s", pack.ErrDamaged, bytes.TrimSpace(body))
	default:
		err = errors.New(string(bytes.TrimSpace(body)))
	}
	return nil, fmt.Errorf("%s %s on %w", method, path, &ledger.StoreFailure{Addr: s.addr, Err: err})
}

// These differ from 404 and 500, so that a node without the routes is not taken for an empty store.
const (
	statusAbsent     = http.StatusGone
	statusUnreadable = http.StatusUnprocessableEntity
)

// ServeDisk lets `kiteline recover` and a [Finisher] read the packs in a store's folder, and add new ones.
// It needs no ledger, and touches nothing in the folder until it is asked to.
func ServeDisk(n *node.Node) error {
	serveDisk(n.Mesh.Mux, n.Dir, n.DiskHangs)
	return nil
}

func serveDisk(mux *http.ServeMux, dir string, hangs func() bool) {
	d := disk.ReadOnly(dir)
	writable := sync.OnceValues(func() (*disk.Disk, error) { return disk.Open(dir, 0) })
	// handle adds a route, whose errors are answered with the status failure.
	handle := func(pattern string, failure int, serve func(r request) ([]byte, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			switch body, err := serve(request{r}); {
			case err == nil:
				_, _ = w.Write(body) // The client notices a short answer.
			case errors.Is(err, fs.ErrNotExist) && failure == statusUnreadable:
				http.Error(w, err.Error(), statusAbsent)
			default:
				http.Error(w, err.Error(), failure)
			}
		})
	}
	handle("GET /shelves", http.StatusInternalServerError, func(request) ([]byte, error) {
		packRanges, err := d.Ranges()
		if errors.Is(err, fs.ErrNotExist) {
			err = nil // The store has never joined a cell.
		}
		return asJSON(packRanges, err)
	})
	handle("POST /shelves", http.StatusInternalServerError, func(r request) ([]byte, error) {
		var wanted spans
		if err := json.NewDecoder(r.Body).Decode(&wanted); err != nil {
			return nil, err
		}
		packRanges, err := d.RangesWhere(wanted.touch)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		return asJSON(packRanges, err)
	})
	handle("GET /shelves/{writer}/{seq}", http.StatusInternalServerError, func(r request) ([]byte, error) {
		list := func() ([]byte, error) { return asJSON(d.List(pack.RangeOf(r.pack()))) }
		if r.pack() == (feed.PackID{}) && hangs() { // A walk begins with this, and every feed waits for a cold start's.
			return atOnceOrNever(list)
		}
		return list()
	})
	handle("GET /packs/{writer}/{seq}/tail/{size}", statusUnreadable, func(r request) ([]byte, error) {
		return d.Tail(r.pack(), r.size())
	})
	handle("GET /packs/{writer}/{seq}/at/{offset}/{size}", statusUnreadable, func(r request) ([]byte, error) {
		data := make([]byte, r.size())
		return data, d.ReadAt(r.pack(), data, uint32(r.number("offset")))
	})
	handle("PUT /packs/{writer}/{seq}", http.StatusInternalServerError, func(r request) ([]byte, error) {
		data, err := io.ReadAll(io.LimitReader(r.Body, pack.MaxSize))
		if err == nil {
			err = pack.Verify(r.pack(), data)
		}
		if err != nil {
			return nil, err
		}
		d, err := writable()
		if err != nil {
			return nil, err
		}
		return nil, d.PutUrgent(r.pack(), data)
	})
}

// atOnceOrNever is for a read from a disk whose writes hang. Some such disks can still be read, and a cold start may need them.
func atOnceOrNever(read func() ([]byte, error)) ([]byte, error) {
	var data []byte
	done := make(chan error, 1)
	go func() {
		var err error
		data, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return data, err
	case <-time.After(ledger.ProbeInterval):
		return nil, errors.New("its disk hangs")
	}
}

func asJSON(v any, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return json.Marshal(v)
}

// A request is a call of a [storeSource], as the store sees it.
type request struct{ *http.Request }

// number returns a wildcard of the path. Only holders of the cell's secret can call, and a malformed one reads as 0.
func (r request) number(name string) uint64 {
	n, _ := strconv.ParseUint(r.PathValue(name), 10, 64)
	return n
}

func (r request) pack() feed.PackID {
	return feed.PackID{Writer: r.number("writer"), Seq: r.number("seq")}
}

func (r request) size() int { return int(min(r.number("size"), pack.MaxSize)) }
