//go:build !linux

package node

func keepParentDeathSignal() {}
