//go:build !linux

package network

import (
	"net/netip"
	"syscall"
)

// Ways lists the ways to start a process in a network namespace of its own. This system has none.
func Ways() []*syscall.SysProcAttr { return nil }

type (
	segment struct{}
	stack   struct{}
)

func moveIn() error                            { return ErrLoopback }
func newSegment() (*segment, error)            { return nil, ErrLoopback }
func (*segment) plug(*Host) error              { return ErrLoopback }
func (*segment) steer(Path, Condition) error   { return ErrLoopback }
func ownStack() (*stack, error)                { return nil, ErrLoopback }
func newStack() (*stack, error)                { return nil, ErrLoopback }
func (*stack) adopt(netip.Prefix) error        { return ErrLoopback }
func (*stack) route(netip.Prefix, *Host) error { return ErrLoopback }
func (*stack) enter() error                    { return ErrLoopback }
