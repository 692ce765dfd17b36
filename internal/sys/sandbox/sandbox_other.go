//go:build !linux

package sandbox

import "errors"

func enter(uint64) error { return errors.New("it needs Linux") }
