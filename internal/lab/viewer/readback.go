package viewer

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiteline.dev/kiteline/internal/lab/record"
)

const (
	// readBackWait is how long one answer may take. The read-back judges bytes, not speed, and every cache is cold.
	readBackWait = 5 * time.Second
	// readBackPatience is how long a room's read-back goes on failing before it calls a file lost.
	readBackPatience = 20 * time.Second
)

// ReadBack fetches again every file that the audience saw announced. Call it on the audience that had the probe,
// once every node has been restarted. It retries while edges fail, and records as lost what it lacks when ctx ends.
func (a *Audience) ReadBack(ctx context.Context) {
	a.record.Replay = &record.Replay{}
	if len(a.paths) == 0 {
		return
	}
	// Parts and segments come from different edges, if there are several.
	parts := &rereader{client: a.newClient(0), lastAnswer: time.Now()}
	segments := &rereader{client: a.newClient(0), lastAnswer: time.Now()}
	segments.visit((parts.edge + 1) % len(a.Edges))
	defer parts.hangUp()
	defer segments.hangUp()

	err := segments.insist(ctx, a.replay.Path, func(body []byte) error {
		list, err := a.listing(body)
		if err == nil && len(list.segments) > 0 {
			*a.record.Replay = record.Replay{First: list.segments[0].file.Segment, Count: len(list.segments)}
		}
		return err
	})
	if err != nil {
		a.record.Replay.Failure = err.Error()
	}
	for _, file := range slices.SortedFunc(maps.Keys(a.paths), partsFirst) {
		if file.Part == record.Whole {
			segments.reread(ctx, file, parts.joined(file.Segment))
		} else {
			parts.keep(file, parts.reread(ctx, file, nil))
		}
	}
}

// partsFirst orders files by segment, and puts a segment after its parts.
func partsFirst(a, b record.File) int {
	if a.Segment != b.Segment {
		return a.Segment - b.Segment
	}
	if a.Part == record.Whole || b.Part == record.Whole {
		return b.Part - a.Part
	}
	return a.Part - b.Part
}

// A rereader is a client that fetches announced files again.
type rereader struct {
	*client
	lastAnswer time.Time
	body       []byte // of the last file

	parts []byte // those of the current segment, joined
}

// reread fetches a file and notes its fingerprint. A segment must also be the same as its parts joined,
// which ties it to the bytes that viewers played. The result is valid until the next call.
func (r *rereader) reread(ctx context.Context, file record.File, parts []byte) []byte {
	copies := r.audience.record.Files[file]
	r.body = r.body[:0]
	err := r.insist(ctx, r.audience.paths[file], func(body []byte) error {
		r.body = append(r.body, body...)
		return nil
	})
	if err != nil {
		copies.Lost = err.Error()
		return nil
	}
	now := r.audience.Clock.Now()
	copies.Add(record.Print{Hash: xxhash.Sum64(r.body), Source: r.edgeName() + " after the restart", At: now})
	if len(parts) > 0 {
		copies.Add(record.Print{Hash: xxhash.Sum64(parts), Source: "its parts, joined", At: now})
	}
	return r.body
}

func (r *rereader) keep(part record.File, body []byte) {
	if part.Part == 0 {
		r.parts = r.parts[:0]
	}
	r.parts = append(r.parts, body...)
}

// joined returns the parts of a segment, if they were all announced and could all be read.
func (r *rereader) joined(segment int) []byte {
	count := r.audience.partCounts[segment]
	for i := range count {
		if r.audience.record.Files[record.File{Segment: segment, Part: i}].Lost != "" {
			return nil
		}
	}
	if count == 0 {
		return nil
	}
	return r.parts
}

// insist tries every edge, and goes on while its patience lasts. An edge that says that there is no such file is
// believed, because it may never say so of a saved one.
func (r *rereader) insist(ctx context.Context, path string, use func([]byte) error) error {
	for tries := 1; ; tries++ {
		err := r.get(ctx, path, readBackWait, use)
		if err == nil {
			r.lastAnswer = time.Now()
			return nil
		}
		status, _ := errors.AsType[statusError](err)
		exhausted := tries >= len(r.audience.Edges) && time.Since(r.lastAnswer) > readBackPatience
		if exhausted || status.status == http.StatusNotFound || ctx.Err() != nil {
			return err
		}
	}
}
