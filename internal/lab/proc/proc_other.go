//go:build !linux

package proc

import (
	"errors"
	"syscall"
)

var errNoPinning = errors.New("only Linux can give a process cores of its own: remove `cpus` from the scenario")

// OnThread runs f. Nothing is done to threads on this system, so it needs none of its own.
func OnThread(f func()) { f() }

func dieWithParent(*syscall.SysProcAttr) {}

// Cores fails on this system.
func Cores() ([]int, error) { return nil, errNoPinning }

// PinThread fails on this system.
func PinThread([]int) error { return errNoPinning }

// PinSelf fails on this system.
func PinSelf([]int) error { return errNoPinning }
