package bucket

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// Protocol names the mesh stream on which a store is asked. A stream's requests are answered
// one at a time, and each answer is a status, a length and that many bytes.
const Protocol = "kiteline-store/1"

type verb uint8

const (
	// verbWrite is followed by the sender's recovery generation, the names of the stores to pass the pack on to,
	// and then the pack. Each copy is answered for as it succeeds or fails, with its
	// store's name, until Need have succeeded or none is left.
	verbWrite verb = iota + 1
	// verbRead asks for the bytes of a Ref. Need says how many more reads have been sent with it,
	// so that a store may write all their answers at once.
	verbRead
	// verbFetch asks for a whole pack, even a damaged one.
	verbFetch
	// verbList asks which packs the store has in the pack range of a pack.
	verbList
	// verbPing asks for an empty answer.
	verbPing
)

type request struct {
	Verb  verb
	Need  uint8
	Names uint16
	Ref   feed.Ref
}

const (
	requestSize    = 4 + 16 + 12
	answerSize     = 5
	generationSize = 8
	// nameSeparator cannot be in a node's name, which comes from a command line.
	nameSeparator = "\x00"
)

const (
	statusOK byte = iota
	statusRefused
)

var order = binary.BigEndian

func (r request) append(b []byte) []byte {
	b = order.AppendUint16(append(b, byte(r.Verb), r.Need), r.Names)
	b = order.AppendUint64(order.AppendUint64(b, r.Ref.Pack.Writer), r.Ref.Pack.Seq)
	return order.AppendUint32(order.AppendUint32(order.AppendUint32(b, r.Ref.Offset), r.Ref.Size), r.Ref.CRC)
}

func readRequest(r io.Reader) (request, error) {
	var b [requestSize]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return request{}, err
	}
	req := request{verb(b[0]), b[1], order.Uint16(b[2:]), feed.Ref{
		Pack:   feed.PackID{Writer: order.Uint64(b[4:]), Seq: order.Uint64(b[12:])},
		Offset: order.Uint32(b[20:]), Size: order.Uint32(b[24:]), CRC: order.Uint32(b[28:]),
	}}
	if req.Ref.Size > pack.MaxSize {
		return request{}, fmt.Errorf("a request for %d bytes is larger than any pack", req.Ref.Size)
	}
	return req, nil
}

// A refusal is a store's clear "no". The store and the stream are in order.
type refusal string

func (r refusal) Error() string { return string(r) }

func refused(err error) bool { return errors.As(err, new(refusal)) }

func writeAnswer(conn net.Conn, body []byte, err error) error {
	return mesh.Send(conn, appendAnswer(nil, body, err)...)
}

func appendAnswer(chunks [][]byte, body []byte, err error) [][]byte {
	status := statusOK
	if err != nil {
		status, body = statusRefused, []byte(err.Error())
	}
	return append(chunks, order.AppendUint32(append(make([]byte, 0, answerSize), status), uint32(len(body))), body)
}

func readAnswer(r io.Reader) ([]byte, error) {
	var head [answerSize]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	size := order.Uint32(head[1:])
	if size > pack.MaxSize {
		return nil, fmt.Errorf("an answer of %d bytes is larger than any pack", size)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return nil, err
	}
	if head[0] != statusOK {
		return nil, refusal(body)
	}
	return body, nil
}

// A Copy is the outcome of saving a pack on one store.
type Copy struct {
	Store string
	Err   error
}

// A Server is the store's end of the protocol.
type Server interface {
	// Write takes size bytes of a pack from r, starts to save it and to pass it on,
	// and returns a channel with room for the outcome of every copy, its own too.
	// generation is that of the ledger which the sender obeys.
	Write(id feed.PackID, generation uint64, r io.Reader, size int, onward []string) (<-chan Copy, error)
	// Read calls use with the bytes that ref proves, which are valid until it returns.
	Read(ref feed.Ref, use func([]byte)) error
	// Fetch is like Read for a whole pack, as it is on the disk.
	Fetch(id feed.PackID, use func([]byte)) error
	// List returns the sequence numbers of the packs in a pack range.
	List(packRange pack.Range) ([]uint64, error)
}

// Serve answers the requests on one stream until it breaks.
func Serve(ctx context.Context, conn net.Conn, s Server) error {
	for {
		req, err := readRequest(conn)
		if err != nil {
			return err
		}
		// After node.StoreTimeout the client has given up, or has gone silent.
		_ = conn.SetDeadline(time.Now().Add(node.StoreTimeout)) // it fails only if the next call will too
		if err := answer(ctx, conn, s, req); err != nil {
			return err
		}
		_ = conn.SetDeadline(time.Time{})
	}
}

func answer(ctx context.Context, conn net.Conn, s Server, req request) error {
	switch req.Verb {
	case verbWrite:
		return answerWrite(ctx, conn, s, req)
	case verbRead:
		return answerReads(conn, s, req, nil, 0)
	case verbFetch:
		return lend(conn, func(use func([]byte)) error { return s.Fetch(req.Ref.Pack, use) })
	case verbList:
		seqs, err := s.List(pack.RangeOf(req.Ref.Pack))
		var body []byte
		for _, seq := range seqs {
			body = order.AppendUint64(body, seq)
		}
		return writeAnswer(conn, body, err)
	case verbPing:
		return writeAnswer(conn, nil, nil)
	default:
		return fmt.Errorf("unknown request %d", req.Verb)
	}
}

// answerReads answers a read, and those that were sent with it. It has been lent the bytes of the earlier answers, which have some size.
func answerReads(conn net.Conn, s Server, req request, earlier [][]byte, size int) (broken error) {
	proceed := func(data []byte, err error) error {
		answers, size := appendAnswer(earlier, data, err), size+len(data)
		if req.Need == 0 || size >= batchBytes {
			return mesh.Send(conn, answers...)
		}
		next, err := readRequest(conn)
		if err != nil || next.Verb != verbRead || next.Need != req.Need-1 {
			return cmp.Or(err, errors.New("a batch of reads is malformed"))
		}
		return answerReads(conn, s, next, answers, size)
	}
	if err := s.Read(req.Ref, func(data []byte) { broken = proceed(data, nil) }); err != nil {
		return proceed(nil, err)
	}
	return broken
}

// lend answers with bytes that are ours only during a call.
func lend(conn net.Conn, call func(use func([]byte)) error) (broken error) {
	if err := call(func(data []byte) { broken = writeAnswer(conn, data, nil) }); err != nil {
		return writeAnswer(conn, nil, err)
	}
	return broken
}

func answerWrite(ctx context.Context, conn net.Conn, s Server, req request) error {
	header := make([]byte, generationSize+int(req.Names))
	if _, err := io.ReadFull(conn, header); err != nil {
		return err
	}
	generation, names := order.Uint64(header), header[generationSize:]
	var onward []string
	if len(names) > 0 {
		onward = strings.Split(string(names), nameSeparator)
	}
	if len(onward) >= Copies {
		return fmt.Errorf("asked to pass pack %s on to %d stores", req.Ref.Pack, len(onward))
	}
	copies, err := s.Write(req.Ref.Pack, generation, conn, int(req.Ref.Size), onward)
	if err != nil {
		return err
	}
	for left, need := 1+len(onward), req.Need; left > 0 && need > 0; left-- {
		select {
		case c := <-copies:
			if c.Err == nil {
				need--
			}
			if err := writeAnswer(conn, []byte(c.Store), c.Err); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
