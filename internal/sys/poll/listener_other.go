//go:build !linux

package poll

import "net"

// Listen opens a TCP port whose connections are ordinary ones.
func Listen(addr string) (net.Listener, error) { return net.Listen("tcp", addr) }
