//go:build !linux

package node

import "os"

// coreSet names this machine, since a process here may run on any of its cores.
func coreSet() string {
	machine, _ := os.Hostname()
	return machine
}

func slackenTimers() {}
