//go:build !unix

package mesh

import "net"

// IsFull cannot tell on this system.
func IsFull(net.Conn) bool { return false }
