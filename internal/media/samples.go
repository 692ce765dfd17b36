package media

import (
	"encoding/binary"
	"errors"
)

// A SampleTable says where the samples of one fragment are, in about four bytes for each. It is stored in
// the feed's index, so that a [Movie] can be made without reading the media.
//
// It is a series of uvarints. For each run come its track, its offset in the fragment and its number
// of samples. Then, for each sample, come its ticks, and twice its size plus 1 if it is a sync sample.
type SampleTable []byte

var errSampleTable = errors.New("its table of samples is malformed")

// AppendSampleTable appends the table of a fragment whose header AppendFragmentHeader wrote, behind any events.
// For other bytes it appends nothing.
func AppendSampleTable(dst SampleTable, fragment []byte) SampleTable {
	const firstRun, trackAt, countAt, offsetAt = 24, 20, 56, 60
	word := func(b []byte, at int) uint64 { return uint64(binary.BigEndian.Uint32(b[at:])) }
	events := eventsSize(fragment)
	fragment = fragment[events:]
	if len(fragment) < firstRun || string(fragment[4:8]) != "moof" || word(fragment, 0) > uint64(len(fragment)) {
		return dst
	}
	table := dst
	for rest := fragment[firstRun:max(firstRun, word(fragment, 0))]; len(rest) > 0; {
		if len(rest) < runSize || word(rest, countAt)*sampleSize > uint64(len(rest)-runSize) {
			return dst
		}
		count := word(rest, countAt)
		for _, n := range [...]uint64{word(rest, trackAt), uint64(events) + word(rest, offsetAt), count} {
			table = binary.AppendUvarint(table, n)
		}
		for rest = rest[runSize:]; count > 0; rest, count = rest[sampleSize:], count-1 {
			size := 2 * word(rest, 4)
			if word(rest, 8) == independent {
				size++
			}
			table = binary.AppendUvarint(binary.AppendUvarint(table, word(rest, 0)), size)
		}
	}
	return table
}

// runs decodes the table. It does not know their Start.
func (t SampleTable) runs() (runs []placedRun, err error) {
	next := func() uint32 {
		n, size := binary.Uvarint(t)
		if size <= 0 {
			err = errSampleTable
			return 0
		}
		t = t[size:]
		return uint32(n)
	}
	for err == nil && (len(t) > 0 || runs == nil) {
		r := placedRun{Run: Run{Track: next()}, offset: next()}
		for count := next(); count > 0 && err == nil; count-- {
			ticks, size := next(), next()
			r.Samples = append(r.Samples, Sample{Ticks: ticks, Size: size / 2, Key: size%2 == 1})
		}
		runs = append(runs, r)
	}
	return runs, err
}
