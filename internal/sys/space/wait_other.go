//go:build !linux

package space

import "os"

func syncFile(f *os.File) error { return f.Sync() }

// Remove removes a file.
func Remove(name string) error { return os.Remove(name) }
