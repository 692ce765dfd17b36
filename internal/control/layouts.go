package control

import (
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media/layout/art"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/wire/api"
)

const (
	// maxUploads bounds the memory of a node's uploads. One more evicts the one that has taken longest.
	maxUploads = 16
	// maxMessageBody holds the longest message with every byte escaped.
	maxMessageBody = 8 * room.MaxMessage
)

func (s *server) setLayout(ctx context.Context, in *keyedBody[room.LayoutChange]) (*output[room.Event], error) {
	if err := in.Body.Validate(); err != nil {
		return nil, reply(refusalOf(in.Room, err))
	}
	if refusal := s.checkImages(ctx, in.Room, in.Body.Images()); refusal != nil {
		return nil, reply(refusal)
	}
	return respond(s.change(ctx, in.Room, in.Keyed, room.Change{Op: room.SetLayout, Layout: &in.Body}))
}

// checkImages needs no place in the room's order, since an image that is there stays for as long as the room's answers.
func (s *server) checkImages(ctx context.Context, id room.ID, images []room.ImageID) *api.Error {
	if len(images) == 0 {
		return nil
	}
	saved, err := ledger.Images(ctx, s.ledger, id)
	missing := slices.IndexFunc(images, func(image room.ImageID) bool { return saved[image] == feed.Ref{} })
	if err != nil || missing < 0 {
		return refusalOf(id, err)
	}
	if _, refusal := s.lookUp(ctx, id, nothing); refusal != nil {
		return refusal
	}
	return refuse(api.BadRequest, "room %s has no image %.40q; POST the file to /v1/rooms/%s/images, and use the id that it gets",
		id, images[missing], id)
}

func (s *server) sendMessage(ctx context.Context, in *keyedBody[api.NewMessage]) (*output[room.Event], error) {
	return respond(s.change(ctx, in.Room, in.Keyed, room.Change{Op: room.SendMessage, Message: in.Body.Data}))
}

const messageKey = "message"

// withMessage marks the operation that sends a timed message, which is ordered and has limits of its own.
func withMessage(op huma.Operation) huma.Operation {
	op = ordered(op)
	op.MaxBodyBytes, op.Metadata[messageKey] = maxMessageBody, true
	return op
}

// uploads is what a node's uploads of images share.
type uploads struct {
	write   func(context.Context, pack.Pack) error
	writer  uint64
	packs   atomic.Uint64 // how many it has started
	active  *connlimit.Pool
	decoder *decoder
}

func newUploads(write func(context.Context, pack.Pack) error) *uploads {
	return &uploads{
		write: write, writer: rand.Uint64(), active: connlimit.NewPool(maxUploads),
		decoder: newDecoder(),
	}
}

func isUpload(r *http.Request) bool {
	return r.Method == http.MethodPost && strings.HasSuffix(r.URL.Path, "/images")
}

// uploaded gives an operation a file as its body. That is admitted after the guard, and before it is read or forwarded.
func (s *server) uploaded(op huma.Operation) huma.Operation {
	op.MaxBodyBytes, op.BodyReadTimeout = art.MaxBytes+1, api.UploadTimeout
	op.Middlewares = slices.Insert(op.Middlewares, 1, func(ctx huma.Context, next func(huma.Context)) {
		r, w := humago.Unwrap(ctx)
		if r.ContentLength > art.MaxBytes {
			refusal := refuse(api.BadRequest, "the image has %d bytes, and the most is 10 MB", r.ContentLength)
			refusal.Status = http.StatusRequestEntityTooLarge
			writeRefusal(ctx, refusal)
			return
		}
		if _, elsewhere := s.cells.Directory().Elsewhere(holder(ctx.Context()).Room); !elsewhere { // No guest evicts a host's upload.
			if refusal := s.checkRank(ctx.Context(), room.SetLayout.LowestRank()); refusal != nil {
				writeRefusal(ctx, refusal)
				return
			}
		}
		upload, evict := context.WithCancel(ctx.Context())
		defer evict()
		defer s.uploads.active.Admit(connlimit.FromContext(upload).Source(), evict).Release()
		conn, interrupted := http.NewResponseController(w), make(chan struct{})
		_ = conn.SetReadDeadline(time.Now().Add(api.UploadTimeout)) // If the connection has gone, the read says so.
		stop := context.AfterFunc(upload, func() { _ = conn.SetReadDeadline(time.Unix(0, 0)); close(interrupted) })
		if next(huma.WithContext(ctx, upload)); !stop() {
			<-interrupted // The response must not be touched once the handler has returned.
		}
	})
	return op
}

func (s *server) uploadImage(ctx context.Context, in *struct {
	InRoom
	RawBody []byte `contentType:"application/octet-stream"`
},
) (*output[api.Image], error) {
	if _, refusal := s.lookUp(ctx, in.Room, nothing); refusal != nil {
		return nil, reply(refusal)
	}
	image, data, err := s.uploads.decode(ctx, in.Room, in.RawBody)
	if err != nil {
		return nil, reply(refusalOf(in.Room, err))
	}
	if refusal := s.keepImage(ctx, in.Room, image.ID, data); refusal != nil {
		return nil, reply(refusal)
	}
	// An image that was there already may be from a try that no store has witnessed.
	return respond(image, refusalOf(in.Room, s.queue.awaitWitnesses(ctx)))
}

// keepImage adds an image to a room, unless that has it already.
func (s *server) keepImage(ctx context.Context, id room.ID, image room.ImageID, data []byte) *api.Error {
	saved, err := ledger.Images(ctx, s.ledger, id)
	if _, known := saved[image]; known || err != nil {
		return refusalOf(id, err)
	}
	if err := ledger.CheckImageFits(saved, len(data)); err != nil {
		return refusalOf(id, err)
	}
	return refusalOf(id, s.uploads.save(ctx, s.ledger, id, image, data))
}

func (u *uploads) decode(ctx context.Context, id room.ID, upload []byte) (api.Image, []byte, error) {
	release, err := u.decoder.acquire(ctx, id)
	if err != nil {
		return api.Image{}, nil, err
	}
	began := time.Now()
	defer func() { release(time.Since(began)) }()
	ctx, cancel := context.WithTimeout(ctx, decodeLimit)
	defer cancel()
	data, size, err := art.Normalize(ctx, upload)
	hash := sha256.Sum256(upload)
	return api.Image{ID: room.ImageID(room.IDFrom(hash[:])), Width: size.X, Height: size.Y}, data, err
}

func (u *uploads) save(ctx context.Context, kv ledger.KV, id room.ID, image room.ImageID, data []byte) error {
	if err := ledger.Enrol(ctx, kv, u.writer); err != nil {
		return err
	}
	b := pack.NewBuilder(feed.PackID{Writer: u.writer, Seq: u.packs.Add(1) - 1})
	ref := b.Add(pack.Label{Room: id, Kind: pack.Image}, data)
	if err := u.write(ctx, b.Finish()); err != nil {
		return err
	}
	return ledger.CommitImage(ctx, kv, id, image, ref)
}
