//go:build !linux

package shed

import "net"

// HungUp reports false: only Linux tells of a hang-up behind unread data.
func HungUp(net.Conn) bool { return false }
