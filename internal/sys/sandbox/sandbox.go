// Package sandbox confines the calling process, so that code which takes it over gains nothing
// but the process's own memory and its standard input, output and error.
//
// It needs Linux with seccomp filters and /proc, and no privileges, namespaces or cgo.
package sandbox

import "fmt"

// Enter confines every thread of the process, for good. From then on it cannot open or change files,
// make sockets, start programs, or signal, trace or read other processes, and it can map at most
// extraMemory more bytes. Descriptors that it inherited, apart from the standard three, are closed.
//
// After an error the process may be partly confined, and should exit.
func Enter(extraMemory uint64) error {
	if err := enter(extraMemory); err != nil {
		return fmt.Errorf("enter the sandbox: %w", err)
	}
	return nil
}
