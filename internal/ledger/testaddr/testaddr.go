// Package testaddr gives tests addresses for the ledger's members. Several packages' tests run at once on one
// loopback, and a member's ports are unbound while it is down, so a port that is free may still be another test's.
package testaddr

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
)

// The ports lie below the range from which the system hands them out.
const (
	firstPort      = 17_000
	portsPerMember = 4
	members        = 3500
)

// Reserve returns a mesh address whose TCP ports no other test gets, in any process, until tb has ended.
// The UDP port of that address is the lock.
func Reserve(tb testing.TB) string {
	for _, i := range rand.Perm(members) {
		port := firstPort + portsPerMember*i
		lock, err := net.ListenPacket("udp", at(port))
		if err != nil {
			continue
		}
		tb.Cleanup(func() { _ = lock.Close() })
		if !listenedTo(port) {
			return at(port)
		}
	}
	tb.Fatal("found no free ports for a member")
	return ""
}

// listenedTo dials, because a child that is forked meanwhile would keep a probing listener open until its exec.
func listenedTo(first int) bool {
	for port := first; port < first+portsPerMember; port++ {
		if conn, err := net.Dial("tcp", at(port)); err == nil {
			_ = conn.Close()
			return true
		}
	}
	return false
}

func at(port int) string { return fmt.Sprint("127.0.0.1:", port) }
