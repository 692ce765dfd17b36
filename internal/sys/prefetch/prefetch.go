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

// Slice asks for the elements of s.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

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

// Ask asks for it.
func (o Opaque) Ask() { lines(o.at, o.size) }
