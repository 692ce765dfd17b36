package record

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"time"
)

// A Timeline holds a time for each of some frames, by number, to the millisecond.
//
// The lab notes about a million frames a second, so a frame costs two bytes, and a silence next to nothing.
type Timeline struct {
	first uint32 // the number of the first page
	pages []*page
}

// pageFrames fills the 128 bytes of a page.
const pageFrames = 60

// A page holds the milliseconds from its base for consecutive frames. Zero stands for no time.
type page struct {
	base Time
	at   [pageFrames]uint16
}

// pageReach is how long before the first time that it is given a page can hold another. It reaches as far after,
// which is well over the 12 s that a page of the slowest video covers.
const pageReach = math.MaxUint16 / 2 * time.Millisecond

// Set gives a frame a time, in place of any that it had.
func (t *Timeline) Set(frame uint32, at Time) {
	number := frame / pageFrames
	switch {
	case len(t.pages) == 0:
		t.first = number
	case number < t.first:
		t.pages, t.first = slices.Concat(make([]*page, t.first-number), t.pages), number
	}
	for number-t.first >= uint32(len(t.pages)) {
		t.pages = append(t.pages, nil)
	}
	p := t.pages[number-t.first]
	if p == nil {
		p = &page{base: at.Round(time.Millisecond) - pageReach}
		t.pages[number-t.first] = p
	}
	p.at[frame%pageFrames] = uint16(min(max(1, (at-p.base+time.Millisecond/2)/time.Millisecond), math.MaxUint16))
}

// At returns a frame's time, or Never.
func (t *Timeline) At(frame uint32) Time {
	i := frame/pageFrames - t.first
	if i >= uint32(len(t.pages)) || t.pages[i] == nil || t.pages[i].at[frame%pageFrames] == 0 {
		return Never
	}
	return t.pages[i].base + Time(t.pages[i].at[frame%pageFrames])*time.Millisecond
}

// All yields the frames that have a time, in the order of their numbers.
func (t *Timeline) All() iter.Seq2[uint32, Time] {
	return func(yield func(uint32, Time) bool) {
		for i, p := range t.pages {
			for j := 0; p != nil && j < pageFrames; j++ {
				if p.at[j] != 0 && !yield((t.first+uint32(i))*pageFrames+uint32(j), p.base+Time(p.at[j])*time.Millisecond) {
					return
				}
			}
		}
	}
}

// GobEncode writes each frame's number and time, as steps from the frame before.
func (t Timeline) GobEncode() (data []byte, _ error) {
	var number uint32
	var last Time
	for frame, at := range t.All() {
		data = binary.AppendVarint(binary.AppendVarint(data, int64(frame-number)), (at - last).Milliseconds())
		number, last = frame, at
	}
	return data, nil
}

// GobDecode is the inverse of GobEncode.
func (t *Timeline) GobDecode(data []byte) error {
	var number uint32
	var last Time
	for len(data) > 0 {
		frames, n := binary.Varint(data)
		milliseconds, m := binary.Varint(data[max(n, 0):])
		if n <= 0 || m <= 0 {
			return errors.New("a timeline is cut short")
		}
		number, last, data = number+uint32(frames), last+Time(milliseconds)*time.Millisecond, data[n+m:]
		t.Set(number, last)
	}
	return nil
}
