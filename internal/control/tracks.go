package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/sync/semaphore"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/catalog"
	"kiteline.dev/kiteline/internal/recording/commitlog"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/sys/shed"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// maxTrackDownloads bounds the memory of a node's downloads. One more evicts the one that has been stalled longest.
	maxTrackDownloads = 64
	// maxTrackReads bounds the store reads of all lists and downloads together, so that they cannot crowd out the live feeds.
	maxTrackReads = 32
)

// trackReaders is what the requests for speakers' tracks share.
type trackReaders struct {
	fetch     func(context.Context, feed.Ref) ([]byte, error)
	reads     *semaphore.Weighted
	downloads *connlimit.Pool
	// bucket is the cell's.
	bucket bucket.Bucket
	// heads finds the committed heads of live rooms.
	heads *commitlog.Reader
}

func newTrackReaders(fetch func(context.Context, feed.Ref) ([]byte, error)) *trackReaders {
	t := &trackReaders{fetch: fetch, reads: semaphore.NewWeighted(maxTrackReads), downloads: connlimit.NewPool(maxTrackDownloads)}
	// A head is small, and the status page needs it promptly, so it waits behind no download.
	readHead := func(ctx context.Context, ref feed.Ref) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, feed.SegmentDuration)
		defer cancel()
		return fetch(ctx, ref)
	}
	t.heads = &commitlog.Reader{Read: readHead, Parallel: maxTrackReads}
	return t
}

func (t *trackReaders) read(ctx context.Context, ref feed.Ref) ([]byte, error) {
	if err := t.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer t.reads.Release(1)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return t.fetch(ctx, ref)
}

// isDownload reports whether a request is for a file of a track or of the quarantine. It has no deadline, since the client sets its pace.
func isDownload(r *http.Request) bool {
	inFolder := strings.Contains(r.URL.Path, "/tracks/") || strings.Contains(r.URL.Path, "/quarantine/")
	return r.Method == http.MethodGet && inFolder && strings.HasSuffix(r.URL.Path, ".mkv")
}

func downloaded(op huma.Operation) huma.Operation {
	op.Responses = map[string]*huma.Response{"200": {
		Description: "A Matroska file, in step with the feed unless it is of a skip. If it cannot be completed, the response is broken off.",
		Content:     map[string]*huma.MediaType{track.ContentType: {Schema: &huma.Schema{Type: huma.TypeString, Format: "binary"}}},
	}}
	return op
}

// recordingOf returns a live or ended room's tracks, with all that was saved before the call.
func (s *server) recordingOf(ctx context.Context, id room.ID) (*track.Recording, *api.Error) {
	addenda, err := ledger.Addenda(ctx, s.ledger, id)
	if err != nil {
		return nil, refusalOf(id, err)
	}
	heads, current, err := ledger.FindHeads(ctx, s.ledger, []room.ID{id})
	if err != nil {
		return nil, refusalOf(id, err)
	}
	live := ledger.Feed{Room: id, Head: heads[0]}
	if err := s.tracks.heads.Complete(ctx, s.ledger, &live); err != nil {
		return nil, tracksUnreadable(id, err)
	}
	head, found := live.Head.Head, heads[0].Rev != 0 && !heads[0].Deleted
	if heads[0].Rev == 0 {
		head, found, err = s.catalog.Head(ctx, current.Root, id)
	} else if heads[0].Damaged {
		err = errors.New("its head in the ledger is damaged")
	}
	switch {
	case err != nil:
		return nil, tracksUnreadable(id, err)
	case found:
		head.AddAddenda(addenda...)
		return &track.Recording{Head: &head, Addenda: head.Addenda, Read: s.tracks.read, GivenUp: s.givenUp(ctx, &head)}, nil
	}
	// A room has no head until a mixer claims it.
	if refusal := s.catchUp(ctx); refusal != nil {
		return nil, refusal
	} else if state, known := s.mirror.Room(id); known && !state.Seats.Ended {
		return &track.Recording{Head: new(feed.Head)}, nil
	}
	return nil, s.recall(ctx, id, refuse(api.NotFound, "there is no recording of room %q; it was deleted, or the room was never opened", id))
}

// givenUp returns a [track.Recording.GivenUp]. It may be called after ctx has ended, in a download.
func (s *server) givenUp(ctx context.Context, head *feed.Head) func(feed.PackID) bool {
	packs := bucket.NewGivenUp(s.ledger, s.tracks.bucket).For(head)
	return func(id feed.PackID) bool {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		return packs.Lost(ctx, id)
	}
}

// airLogOf returns as much of a live or ended room's air log as says who took part.
func (s *server) airLogOf(ctx context.Context, id room.ID) (air room.AirLog, _ *api.Error) {
	participants, err := ledger.Participants(ctx, s.ledger, id)
	if err != nil {
		return air, refusalOf(id, err)
	}
	recording, refusal := s.recordingOf(ctx, id)
	if refusal == nil && recording.Head.AirLog != (feed.Ref{}) {
		text, err := s.tracks.read(ctx, recording.Head.AirLog)
		if err = cmp.Or(err, json.Unmarshal(text, &air)); err != nil {
			return air, tracksUnreadable(id, err)
		}
	}
	air.Merge(participants)
	return air, refusal
}

func tracksUnreadable(id room.ID, err error) *api.Error {
	return refuse(api.Unavailable, "cannot read the tracks of room %s just now: %v", id, err)
}

// trackFiles serves the files of rooms' tracks, or else those of their quarantines. The routes say who may ask for which.
type trackFiles struct {
	*server
	quarantine bool
}

func (s trackFiles) recording(ctx context.Context, id room.ID) (*track.Recording, *api.Error) {
	recording, refusal := s.recordingOf(ctx, id)
	if refusal == nil {
		recording.Quarantine = s.quarantine
	}
	return recording, refusal
}

func (s trackFiles) noSuchFile(id room.ID, name string) *api.Error {
	if s.quarantine {
		return refuse(api.NotFound, "room %s has no file %q in its quarantine; GET /v1/rooms/%[1]s/quarantine lists them", id, name)
	}
	return refuse(api.NotFound, "room %s has no track %q; GET /v1/rooms/%[1]s/tracks lists them", id, name)
}

func (s trackFiles) list(ctx context.Context, in *InRoom) (*output[api.TrackList], error) {
	recording, refusal := s.recording(ctx, in.Room)
	if refusal != nil {
		return nil, reply(refusal)
	}
	files, err := recording.Files(ctx)
	if err != nil {
		return nil, reply(tracksUnreadable(in.Room, err))
	}
	air, refusal := s.airLogOf(ctx, in.Room) // This comes second, so it has the speaker of each file.
	if refusal != nil {
		return nil, reply(refusal)
	}
	list := api.TrackList{Tracks: make([]api.Track, len(files))}
	for i, f := range files {
		codec := func(kind media.Kind) string {
			if codec, ok := f.Codec(kind); ok {
				return codec.String()
			}
			return ""
		}
		list.Tracks[i] = api.Track{
			Name: f.Name(), Speaker: f.Speaker, User: air.UserOf(f.Speaker), Audio: codec(media.Audio), Video: codec(media.Video),
			From: float64(f.From.Milliseconds()) / 1000, To: float64(f.To.Milliseconds()) / 1000, Bytes: f.Bytes,
		}
		list.Tracks[i].SpeakerName = cmp.Or(air.Names[f.Speaker], list.Tracks[i].User.Name)
		if f.Skipped() {
			list.Tracks[i].Skipped = &api.Skipped{CapturedAt: time.Unix(0, int64(f.Began)).UTC(), Length: f.Length.Seconds()}
		}
	}
	return respond(list, nil)
}

func (s trackFiles) download(ctx context.Context, in *struct {
	InRoom
	Name string `path:"name" maxLength:"64" doc:"As the list gives it."`
},
) (*huma.StreamResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	recording, refusal := s.recording(ctx, in.Room)
	if refusal != nil {
		return nil, reply(refusal)
	}
	file, found, err := recording.Find(ctx, in.Name)
	if err != nil {
		return nil, reply(tracksUnreadable(in.Room, err))
	} else if !found {
		return nil, reply(s.noSuchFile(in.Room, in.Name))
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		r, w := humago.Unwrap(ctx)
		write := func(to io.Writer) error {
			return recording.Write(r.Context(), s.untilDeleted(r.Context(), in.Room, to), file)
		}
		s.sendDownload(w, r, func(body io.Writer) error {
			var length int
			if needsLength(r) {
				err := write(writerFunc(func(p []byte) (int, error) {
					length += len(p)
					_, err := body.Write(nil) // Measuring takes its turns as sending does.
					return len(p), err
				}))
				if err != nil {
					writeRefusal(ctx, tracksUnreadable(in.Room, err))
					return nil
				}
			}
			begun := false
			err := write(writerFunc(func(p []byte) (int, error) {
				if !begun {
					w.Header().Set("Content-Type", track.ContentType)
					w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s"`, api.SavedName(in.Room, file.Name(), s.quarantine)))
					w.Header().Set("Cache-Control", "no-store")
					if begun = true; length > 0 {
						w.Header().Set("Content-Length", strconv.Itoa(length))
					}
				}
				return body.Write(p)
			}))
			if err != nil && !begun {
				writeRefusal(ctx, tracksUnreadable(in.Room, err))
				return nil
			}
			return err
		})
	}}, nil
}

// lengthHeader asks another cell to state the length of a download.
const lengthHeader = "Kiteline-Needs-Length"

// needsLength reports whether only a stated length can show that a response broke off.
// HTTP/1.0 has no chunks, so there a body without one ends when the connection does, for whatever reason.
func needsLength(r *http.Request) bool {
	return !r.ProtoAtLeast(1, 1) || r.Header.Get(lengthHeader) != ""
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// sendDownload has write make a response's body, behind all other work. If that fails it
// breaks the connection, so that no client takes a part of a file for the whole.
func (s *server) sendDownload(w http.ResponseWriter, r *http.Request, write func(io.Writer) error) {
	progress, release := s.tracks.downloads.AdmitDownload(w, r)
	defer release()
	err := write(writerFunc(func(p []byte) (int, error) {
		if err := s.turns.Wait(r.Context(), shed.Background); err != nil {
			return 0, err
		}
		if progress(); len(p) == 0 { // Even an empty write would send the header.
			return 0, nil
		}
		return w.Write(p)
	}))
	if err != nil {
		slog.Info("a download was broken off", "path", r.URL.Path, "err", err)
		panic(http.ErrAbortHandler)
	}
}

// untilDeleted passes writes on while the recording exists. As on an edge, that is never
// assumed for longer than the lease that a deletion waits out before it is acknowledged.
func (s *server) untilDeleted(ctx context.Context, id room.ID, w io.Writer) io.Writer {
	var checked time.Time
	return writerFunc(func(p []byte) (int, error) {
		if clock.Elapsed(checked, time.Now()) > ledger.HeadLease/2 {
			checked = time.Now()
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			if status, err := s.statusOf(ctx, id); err != nil {
				return 0, err
			} else if status != catalog.Recorded {
				return 0, errors.New("the recording has been deleted")
			}
		}
		return w.Write(p)
	})
}
