// Package pack is the format of what is saved: the parts of many rooms, laid
// end to end in one immutable object.
//
//	entry ... entry | table of contents | table's size | table's CRC | magic
//
// The table names the pack, and gives each entry's room, size and checksum. So
// a pack can be verified with nothing else at hand, damage is pinned to single
// entries, and a room's bytes can be found without the ledger.
package pack

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

// MaxSize bounds a pack, and so the memory that one request can take.
const MaxSize = 16 << 20

const (
	magic       = "KLP1"
	idSize      = 16
	rowSize     = 18 // without the room's name
	trailerSize = 8 + len(magic)
)

var order = binary.BigEndian

// Kind says what an entry holds.
type Kind uint8

// The kinds of entry.
const (
	Part Kind = iota + 1
	Init
	IndexPage
	Erased      // zeros, where a deleted recording was
	Head        // of a room in the catalog
	CatalogPage // which is no room's
	Checkpoint  // a copy of a head that the ledger has committed
	Tombstone   // the catalog's keys of deleted recordings; it is no room's, so it outlasts their erasure
	Proposal    // the head that the commit of a pack asks for
	Fence       // empty; it follows a Proposal, and names the revision since which that commit allows no revocation
	UnsentEnd   // the id of a deleted room whose end the webhook had not accepted; it is beside the Tombstone, and no room's either
	Namings     // how the cells named their rooms whose tombstones the pack's CatalogPages have, as JSON
	Bundle      // the table of a part's tracks, if it has more than its Part
	Track       // a speaker's own media, in a Bundle
	AirLog      // of a room in the catalog, as JSON
	AirNews     // what a live room's air log has gained, and who is on air, as JSON; it is beside the first part that those seats govern
	Image       // one that was uploaded for a room's layouts
	Uptime      // the cell's uptime and the catalog that it covers, as JSON; it is no room's
	Directory   // where the proposals of a commit log's rooms are; it is no room's
	Unsent      // what the webhook is owed of a room, as JSON
)

// Late stands for the number of the part in the labels of an addendum, which belongs to none.
const Late = ^feed.Part(0)

// A Label says whose an entry is.
type Label struct {
	Room room.ID
	Kind Kind
	// Part is the number of a Part, Bundle or Track, the Next of a Checkpoint or a Proposal, a Fence's revision,
	// the time of an UnsentEnd end, the seats' version of AirNews, the seconds of an Uptime, the term of a Directory's log,
	// or the recovery generation of a recovery's Head or AirLog.
	Part feed.Part
}

// An Entry is one row of the table of contents.
type Entry struct {
	Label
	Ref feed.Ref
}

// A Pack is a finished pack in memory. Its bytes are its chunks, joined.
type Pack struct {
	ID     feed.PackID
	Chunks [][]byte
	// Proposes says that it has a Proposal, which a recovery would follow.
	Proposes bool
}

// Size returns the length of the pack's bytes.
func (p Pack) Size() int {
	size := 0
	for _, chunk := range p.Chunks {
		size += len(chunk)
	}
	return size
}

// A Builder gathers entries into a pack without copying them.
type Builder struct {
	pack   Pack
	table  []byte
	size   int
	spares map[string]bool
}

// NewBuilder starts an empty pack.
func NewBuilder(id feed.PackID) *Builder {
	return &Builder{pack: Pack{ID: id}, table: order.AppendUint64(order.AppendUint64(nil, id.Writer), id.Seq)}
}

// Add appends an entry. The caller must not change data while the pack is in use.
func (b *Builder) Add(label Label, data []byte) feed.Ref {
	return b.add(label, data, feed.Checksum(data))
}

func (b *Builder) add(label Label, data []byte, crc uint32) feed.Ref {
	ref := feed.Ref{Pack: b.pack.ID, Offset: uint32(b.size), Size: uint32(len(data)), CRC: crc}
	b.pack.Chunks = append(b.pack.Chunks, data)
	b.size += len(data)
	b.pack.Proposes = b.pack.Proposes || label.Kind == Proposal

	b.table = append(b.table, byte(len(label.Room)), byte(label.Kind))
	b.table = order.AppendUint64(b.table, uint64(label.Part))
	b.table = order.AppendUint32(b.table, ref.Size)
	b.table = order.AppendUint32(b.table, ref.CRC)
	b.table = append(b.table, label.Room...)
	return ref
}

// Size returns the length of the entries so far.
func (b *Builder) Size() int { return b.size }

// Finish closes the pack with its table of contents.
func (b *Builder) Finish() Pack {
	tail := order.AppendUint32(b.table, uint32(len(b.table)))
	tail = order.AppendUint32(tail, feed.Checksum(b.table))
	b.pack.Chunks = append(b.pack.Chunks, append(tail, magic...))
	return b.pack
}

// ErrDamaged says that bytes are not the pack that they should be.
var ErrDamaged = errors.New("damaged")

// Contents returns the table of a pack. It verifies the table, not the entries.
func Contents(id feed.PackID, data []byte) ([]Entry, error) {
	entries, err := Table(id, data)
	size := TailSize(data)
	for _, e := range entries {
		size += int(e.Ref.Size)
	}
	if err == nil && size != len(data) {
		return nil, fmt.Errorf("pack %s is %w: it has %d bytes, and its table says %d", id, ErrDamaged, len(data), size)
	}
	return entries, err
}

// UsualTail bytes hold the table of nearly any pack.
const UsualTail = 8 << 10

// TailSize returns how many of a pack's last bytes Table needs, given at least
// the last dozen.
func TailSize(tail []byte) int {
	if len(tail) < trailerSize {
		return trailerSize
	}
	return min(trailerSize+int(order.Uint32(tail[len(tail)-trailerSize:])), MaxSize)
}

// Table is Contents for a caller who has read only the end of a pack.
func Table(id feed.PackID, tail []byte) ([]Entry, error) {
	table, ok := cutTable(tail)
	ok = ok && id == feed.PackID{Writer: order.Uint64(table), Seq: order.Uint64(table[8:])}
	var entries []Entry
	for at, offset := idSize, uint32(0); ok && at < len(table); {
		end := at + rowSize + int(table[at])
		if ok = end <= len(table); ok {
			row := table[at:end]
			e := Entry{
				Label{Room: room.ID(row[rowSize:]), Kind: Kind(row[1]), Part: feed.Part(order.Uint64(row[2:]))},
				feed.Ref{Pack: id, Offset: offset, Size: order.Uint32(row[10:]), CRC: order.Uint32(row[14:])},
			}
			entries, at, offset = append(entries, e), end, offset+e.Ref.Size
		}
	}
	if !ok {
		return nil, fmt.Errorf("the table of pack %s is %w", id, ErrDamaged)
	}
	return entries, nil
}

// ReadTable returns the table of a saved pack. tail returns the pack's last size bytes,
// or all if it is shorter.
func ReadTable(
	ctx context.Context, id feed.PackID, tail func(ctx context.Context, id feed.PackID, size int) ([]byte, error),
) ([]Entry, error) {
	data, err := tail(ctx, id, UsualTail)
	if size := TailSize(data); err == nil && size > len(data) {
		data, err = tail(ctx, id, size)
	}
	if err != nil {
		return nil, err
	}
	return Table(id, data)
}

// cutTable returns the table within a pack's tail, if its checksum holds.
func cutTable(tail []byte) (table []byte, ok bool) {
	start, end := len(tail)-TailSize(tail), len(tail)-trailerSize
	if start < 0 || end-start < idSize || string(tail[end+8:]) != magic {
		return nil, false
	}
	return tail[start:end], feed.Checksum(tail[start:end]) == order.Uint32(tail[end+4:])
}

// Verify checks every byte of a pack.
func Verify(id feed.PackID, data []byte) error {
	entries, err := Contents(id, data)
	for _, e := range entries {
		if !e.Ref.Proves(Slice(data, e.Ref)) {
			return fmt.Errorf("pack %s is %w in an entry of room %s", id, ErrDamaged, e.Room)
		}
	}
	return err
}

// Slice returns the bytes of a pack at which ref points, or nil if it is too short.
func Slice(data []byte, ref feed.Ref) []byte {
	end := int(ref.Offset) + int(ref.Size)
	if end > len(data) {
		return nil
	}
	return data[ref.Offset:end]
}

// Mend makes the best of two copies of a pack, either of which may be damaged,
// cut short or nil. It changes one of them, and returns it.
func Mend(id feed.PackID, a, b []byte) []byte {
	entries, err := Contents(id, a)
	if err != nil {
		if entries, err = Contents(id, b); err != nil && len(a) > len(b) {
			return a
		}
		a, b = b, a
	}
	for _, e := range entries {
		if other := Slice(b, e.Ref); e.Ref.Proves(other) {
			copy(Slice(a, e.Ref), other)
		}
	}
	return a
}
