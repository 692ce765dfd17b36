package edge

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/connlimit"
	"kiteline.dev/kiteline/internal/sys/stack"
	"kiteline.dev/kiteline/internal/wire/calls"
)

// This file has what an edge asks the owner of a room, and how the owner answers. A changed message needs a new lendingProtocol.
// Edges that do not share one read for themselves.
const lendingProtocol = "lending/1"

// A question is sent as its kind, the numbers in the order of their fields, and the room's id.
type question struct {
	kind questionKind
	part feed.Part // for askNext and askLate
	ref  feed.Ref  // for askBytes
	room room.ID
}

type questionKind uint8

const (
	askFresh questionKind = iota + 1 // the head, read anew
	askNext                          // the head, once it has a part or the owner has held the question for a while
	askLate                          // the same for a late room
	askBytes
	askBans
)

// questionSize is that of all but the room's id.
const questionSize = 1 + 8 + 8 + 8 + 4 + 4 + 4 + 1

func (q *question) encode() []byte {
	be, bundled := binary.BigEndian, byte(0)
	if q.ref.Bundled {
		bundled = 1
	}
	b := be.AppendUint64(append(make([]byte, 0, questionSize+len(q.room)), byte(q.kind)), uint64(q.part))
	b = be.AppendUint64(be.AppendUint64(b, q.ref.Pack.Writer), q.ref.Pack.Seq)
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(b, q.ref.Offset), q.ref.Size), q.ref.CRC)
	return append(append(b, bundled), q.room...)
}

func decodeQuestion(b []byte) (q question, ok bool) {
	if len(b) < questionSize {
		return q, false
	}
	be := binary.BigEndian
	q.kind, q.part, q.room = questionKind(b[0]), feed.Part(be.Uint64(b[1:])), room.ID(b[questionSize:])
	q.ref = feed.Ref{
		Pack:   feed.PackID{Writer: be.Uint64(b[9:]), Seq: be.Uint64(b[17:])},
		Offset: be.Uint32(b[25:]), Size: be.Uint32(b[29:]), CRC: be.Uint32(b[33:]), Bundled: b[37] == 1,
	}
	return q, q.room.Valid()
}

// An answer from an owner is an outcome (1 byte), what is left of the head's lease in nanoseconds (8), and what was asked for.
const (
	lent        = iota + 1
	lendsNoSuch // The borrower will see for itself.
	lendingFailed

	outcomeSize = 1 + 8
)

// lend answers another edge of the site, for the rooms that this one owns.
func (s *hls) lend(conn net.Conn) {
	calls.Serve(conn, func(ctx context.Context, text []byte, reply calls.Reply) {
		q, ok := decodeQuestion(text)
		answer := func(data []byte, err error) {
			outcome := byte(lent)
			if errors.Is(err, errNoRoom) || errors.Is(err, errNoFile) {
				outcome = lendsNoSuch
			} else if err != nil {
				outcome = lendingFailed
			}
			var lease time.Duration
			if q.kind != askBytes {
				lease = s.heads.lease(q.room)
			}
			reply(binary.BigEndian.AppendUint64([]byte{outcome}, uint64(lease)), data)
		}
		// Passing a question on could send it in a circle, while edges disagree on who is up.
		if !ok || s.heads.owners.of(q.room) != nil {
			answer(nil, errNoRoom)
		} else if data, ok := s.lendAtOnce(&q); ok {
			answer(data, nil)
		} else {
			go func() {
				stack.Grow()
				defer connlimit.Contain(func() { answer(nil, errNotYet) })
				answer(s.lendLater(ctx, &q))
			}()
		}
	})
}

// lendAtOnce spares a goroutine for a part or a head that another edge has already had this one read.
func (s *hls) lendAtOnce(q *question) ([]byte, bool) {
	switch q.kind {
	case askBytes:
		data, err := s.cache.peek(q.ref)
		return data, err == nil
	case askNext:
		if v := s.heads.known(q.room); v != nil && v.Next > q.part {
			return v.encoded(), true
		}
	default:
	}
	return nil, false
}

func (s *hls) lendLater(ctx context.Context, q *question) ([]byte, error) {
	switch q.kind {
	case askBytes:
		return s.cache.read(ctx, q.ref)
	case askBans:
		return s.readBans(ctx, q.room)
	case askFresh, askNext, askLate:
		return s.lendHead(ctx, q)
	}
	return nil, errNoFile
}

// ownerHold returns for how long an owner holds a question for a room's next part.
func ownerHold(kind questionKind) time.Duration {
	if kind == askLate {
		return feed.PartLength
	}
	return ownerPatience / 2
}

func (s *hls) lendHead(ctx context.Context, q *question) (_ []byte, err error) {
	var v *view
	if id := q.room; q.kind != askFresh && s.heads.known(id) != nil {
		hold := ownerHold(q.kind)
		waiting, cancel := context.WithTimeout(ctx, hold)
		defer cancel()
		v, _ = s.heads.await(waiting, id, q.part)
		// That the feed has not grown must be news. If our own reads are stuck, the other edge has to notice.
		if v == nil && (s.heads.lease(id) > ledger.HeadLease-ownerPatience/2 || s.heads.stillLate(id, hold+ownerPatience/2)) {
			v = s.heads.known(id)
		}
	}
	if v == nil {
		if v, err = s.heads.fresh(ctx, q.room); err != nil {
			return nil, err
		}
	}
	return v.encoded(), nil
}
