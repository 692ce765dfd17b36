//go:build !linux

package network

import (
	"errors"
	"net/netip"
)

// Silence needs Linux's routing rules.
func Silence(int, netip.Addr, int, int) (restore func() error, _ error) {
	return nil, errors.New("a silent kill needs Linux")
}
