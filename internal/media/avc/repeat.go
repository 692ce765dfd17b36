package avc

import (
	"cmp"
	"slices"
)

// maxRepeated bounds the bytes of the parameter sets that a Repeater keeps. The oldest make way.
const maxRepeated = 4 << 10

// A Repeater gives each keyframe of a stream that loses nothing all the parameter sets in force. The zero value is ready for use.
type Repeater struct{ sets parameterSets }

// Note takes the parameter sets among some NAL units. Each replaces the one of its type and id.
func (r *Repeater) Note(units [][]byte) {
	for _, unit := range units {
		if !isSet(Type(unit)) {
			continue
		}
		id, _ := setID(unit) // The decoder judges a broken one.
		r.sets = slices.DeleteFunc(r.sets, func(old parameterSet) bool { return Type(old.unit) == Type(unit) && old.id == id })
		for r.sets = append(r.sets, parameterSet{unit: slices.Clone(unit), id: id}); r.sets.size() > maxRepeated; {
			r.sets = slices.Delete(r.sets, 0, 1)
		}
	}
}

// Frame returns a frame's units, which open with all the sets if it is a keyframe.
func (r *Repeater) Frame(units [][]byte, key bool) (whole [][]byte) {
	if r.Note(units); !key {
		return units
	}
	for _, set := range r.sets {
		whole = append(whole, set.unit)
	}
	slices.SortStableFunc(whole, func(a, b []byte) int { return cmp.Compare(Type(a), Type(b)) }) // A PPS refers to an SPS.
	return append(whole, slices.DeleteFunc(units, func(unit []byte) bool { return isSet(Type(unit)) })...)
}
