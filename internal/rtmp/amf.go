package rtmp

import (
	"math"

	"github.com/bluenviron/gortmplib/pkg/amf0"
)

// The markers of AMF0's types.
const (
	amfNumber, amfBoolean, amfString, amfObject, amfNull, amfUndefined, amfReference, amfMap = 0, 1, 2, 3, 5, 6, 7, 8
	amfEnd, amfArray, amfDate, amfLongString, amfUnsupported, amfXML, amfTypedObject         = 9, 10, 11, 12, 13, 15, 16
)

// An amfReader reads the numbers, texts and objects of AMF0, and yields nil for each value of another type.
// The library's reader gives up a whole command at a date, a long string or a typed object.
type amfReader struct{ rest []byte }

func (r *amfReader) take(size uint32) (b []byte) {
	size = min(size, uint32(len(r.rest)))
	b, r.rest = r.rest[:size], r.rest[size:]
	return b
}

func (r *amfReader) number(size uint32) uint32 { return bigEndian(r.take(size)) }

func (r *amfReader) text(lengthSize uint32) string { return string(r.take(r.number(lengthSize))) }

func (r *amfReader) values(most uint32) (values []any) {
	for ; most > 0 && len(r.rest) > 0; most-- {
		values = append(values, r.value())
	}
	return values
}

func (r *amfReader) value() any {
	switch r.number(1) {
	case amfNumber:
		return math.Float64frombits(uint64(r.number(4))<<32 | uint64(r.number(4)))
	case amfString:
		return r.text(2)
	case amfLongString, amfXML:
		return r.text(4)
	case amfObject:
		return r.object()
	case amfMap:
		r.take(4)
		return r.object()
	case amfTypedObject:
		r.text(2)
		return r.object()
	case amfArray:
		r.values(r.number(4))
	case amfBoolean:
		r.take(1)
	case amfReference:
		r.take(2)
	case amfDate:
		r.take(10)
	case amfNull, amfUndefined, amfUnsupported:
	default:
		r.rest = nil // Its size is unknown.
	}
	return nil
}

func (r *amfReader) object() (o amf0.Object) {
	for key := r.text(2); len(r.rest) > 0 && r.rest[0] != amfEnd; key = r.text(2) {
		o = append(o, amf0.ObjectEntry{Key: key, Value: r.value()})
	}
	r.take(1)
	return o
}
