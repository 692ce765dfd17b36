package avc

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/bits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// maxSets and maxSetBytes bound the parameter sets that are kept of a stream. The oldest make way.
// An encoder's SPS and PPS take about 40 bytes together, or 400 with scaling matrices.
const maxSets, maxSetBytes = 16, 512

// parameterSets are those that a stream has in force, oldest first.
type parameterSets []parameterSet

type parameterSet struct {
	unit []byte
	id   uint32
	seq  int64 // of the last packet that had it
}

func isSet(t h264.NALUType) bool { return t == h264.NALUTypeSPS || t == h264.NALUTypePPS }

// add takes an SPS or a PPS. A new SPS ends all sets from earlier packets, which may describe another picture.
func (s *parameterSets) add(unit []byte, seq int64) {
	if i := slices.IndexFunc(*s, func(old parameterSet) bool { return bytes.Equal(old.unit, unit) }); i >= 0 {
		(*s)[i].seq = max((*s)[i].seq, seq)
		return
	}
	id, ok := setID(unit)
	isSPS := Type(unit) == h264.NALUTypeSPS
	sameID := func(old parameterSet) bool { return Type(old.unit) == Type(unit) && old.id == id }
	overtaken := slices.ContainsFunc(*s, func(old parameterSet) bool { return sameID(old) && old.seq > seq })
	if !ok || len(unit) > maxSetBytes || overtaken {
		return
	}
	*s = slices.DeleteFunc(*s, func(old parameterSet) bool { return sameID(old) || isSPS && old.seq < seq })
	for *s = append(*s, parameterSet{slices.Clone(unit), id, seq}); len(*s) > maxSets || s.size() > maxSetBytes; {
		*s = slices.Delete(*s, 0, 1)
	}
}

func setID(unit []byte) (id uint32, ok bool) {
	const profileAndLevel = 24 // bits
	position := 0
	if Type(unit) == h264.NALUTypeSPS {
		position = profileAndLevel
	}
	if 8*len(unit[1:]) <= position {
		return 0, false
	}
	id, err := bits.ReadGolombUnsigned(unit[1:], &position)
	return id, err == nil
}

func (s parameterSets) size() (bytes int) {
	for _, set := range s {
		bytes += len(set.unit)
	}
	return bytes
}

// complete reports whether a decoder could start with these.
func (s parameterSets) complete() bool {
	has := func(t h264.NALUType) bool {
		return slices.ContainsFunc(s, func(set parameterSet) bool { return Type(set.unit) == t })
	}
	return has(h264.NALUTypeSPS) && has(h264.NALUTypePPS)
}

// aggregate appends the sets to a STAP-A payload.
func (s parameterSets) aggregate(payload []byte) []byte {
	for _, t := range [...]h264.NALUType{h264.NALUTypeSPS, h264.NALUTypePPS} {
		for _, set := range s {
			if Type(set.unit) == t {
				payload = appendUnit(payload, set.unit)
			}
		}
	}
	return payload
}

// aggregateHeader opens a STAP-A payload.
const aggregateHeader = referenceBits | byte(h264.NALUTypeSTAPA)

func appendUnit(aggregate, unit []byte) []byte {
	return append(be.AppendUint16(aggregate, uint16(len(unit))), unit...)
}
