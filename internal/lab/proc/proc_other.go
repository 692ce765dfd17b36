//go:build !linux

package proc

import (
	"errors"
	"syscall"
)

// OnThread runs f. Nothing is done to threads on this system, so it needs none of its own.
func OnThread(f func()) { f() }

// Mortal returns no attributes: this system has no way to end a child with its parent.
func Mortal() *syscall.SysProcAttr { return nil }

// Cores fails on this system.
func Cores() ([]int, error) {
	return nil, errors.New("only Linux can give a process cores of its own: remove `cpus` from the scenario")
}

// PinThread has nothing to do, as Cores gives none to pin to.
func PinThread([]int) error { return nil }

// FavourThread does nothing on this system.
func FavourThread() error { return nil }
