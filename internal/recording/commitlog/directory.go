package commitlog

import (
	"encoding/binary"
	"errors"
	"slices"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/pack"
)

// A Directory is the entry of a pack that says where some tenures' proposals are. It names no room, so an erasure leaves it as it is.
type Directory []Row

// A Row leads from a tenure's slot to a proposal, in the directory's own pack or an earlier one of the same writer.
// Of two rows for one slot, the one whose proposal is in the later pack holds.
type Row struct {
	Slot     uint64
	Proposal feed.Ref
}

// numbersPerRow is how many varints a row takes.
const numbersPerRow = 5

// AddTo makes d an entry of a log's pack.
func (d Directory) AddTo(b *pack.Builder, log ledger.LogID) feed.Ref {
	var data []byte
	for _, row := range d {
		p := row.Proposal
		for _, n := range [numbersPerRow]uint64{row.Slot, p.Pack.Seq, uint64(p.Offset), uint64(p.Size), uint64(p.CRC)} {
			data = binary.AppendUvarint(data, n)
		}
	}
	return b.Add(pack.Label{Kind: pack.Directory, Part: feed.Part(log.Term)}, data)
}

// LogOf returns the log to which a pack's directory belongs.
func LogOf(directory pack.Entry) ledger.LogID {
	return ledger.LogID{Writer: directory.Ref.Pack.Writer, Term: uint64(directory.Part)}
}

func decodeDirectory(writer uint64, data []byte) (d Directory, _ error) {
	numbers, ok := feed.Varints(data)
	if !ok || len(numbers)%numbersPerRow != 0 {
		return nil, errors.New("the directory is malformed")
	}
	for n := range slices.Chunk(numbers, numbersPerRow) {
		id := feed.PackID{Writer: writer, Seq: n[1]}
		d = append(d, Row{n[0], feed.Ref{Pack: id, Offset: uint32(n[2]), Size: uint32(n[3]), CRC: uint32(n[4])}})
	}
	return d, nil
}
