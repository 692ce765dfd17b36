//go:build !linux

package space

import "os"

// allocate adds bytes to the end of f.
func allocate(f *os.File, _, bytes int64) error { return appendNoise(f, bytes) }

// Preallocate does nothing here.
func Preallocate(string, int64) {}
