// Package prefetch tells the processor what memory will soon be needed.
//
// A loop that serves hundreds of speakers in turn finds none of them in its cache, and
// following a speaker's pointers costs one trip to memory after another. Asked for in
// advance, and for many speakers at once, the trips overlap. A hint changes no result.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Of asks for what p points at, which may be nothing.
func Of[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// Fields asks for the fields of one struct from first up to and including last.
func Fields[F, L any](first *F, last *L) {
	lines(unsafe.Pointer(first), uintptr(unsafe.Pointer(last))+unsafe.Sizeof(*last)-uintptr(unsafe.Pointer(first)))
}

// Slice asks for the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// Tail asks for the last kept elements of s, and for the spare capacity that so many added ones would fill.
// A write to a line that is not in the cache holds up the writes behind it, and soon the reads too.
func Tail[T any](s []T, kept, added int) { Slice(s[max(0, len(s)-kept):min(cap(s), len(s)+added)]) }

// String asks for the bytes of s.
func String(s string) { Slice(unsafe.Slice(unsafe.StringData(s), len(s))) }

// An Opaque is the memory behind a pointer whose type belongs to another package.
type Opaque struct {
	at   unsafe.Pointer
	size uintptr
}

// Behind returns the memory that pointer points at.
func Behind(pointer any) Opaque {
	if v := reflect.ValueOf(pointer); v.Kind() == reflect.Pointer {
		return Opaque{v.UnsafePointer(), v.Type().Elem().Size()}
	}
	return Opaque{}
}

// Closure returns the start of the memory in which a function keeps the variables that it has captured.
func Closure[A, B any](f func(A, B)) Opaque { return Opaque{*(*unsafe.Pointer)(unsafe.Pointer(&f)), 1} }

// Ask asks for it, unless it is nothing.
func (o Opaque) Ask() {
	if o.at != nil {
		lines(o.at, o.size)
	}
}
