package node

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
)

// Restart replaces this process by a new run of its own command line, under the same
// process id. It returns only if that fails.
func Restart() error {
	self, err := os.Executable()
	if err == nil {
		runtime.LockOSThread()
		keepParentDeathSignal()
		err = syscall.Exec(self, os.Args, os.Environ())
	}
	return fmt.Errorf("%w, and this node must be started again by hand: %w", ErrRestart, err)
}
