//go:build !linux

package hog

import (
	"errors"

	"kiteline.dev/kiteline/internal/lab/proc"
)

var errNeedsLinux = errors.New("only Linux can pin a real-time thread to a core")

// Check fails on this system.
func Check(float64) error { return errNeedsLinux }

// Start fails on this system.
func Start([]int, Load) (*proc.Process, error) { return nil, errNeedsLinux }

// Assist has nothing to do on this system.
func Assist() {}
