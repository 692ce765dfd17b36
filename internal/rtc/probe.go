package rtc

import (
	"net"

	"github.com/pion/stun/v4"
)

// A probe is a STUN binding request without credentials. A client sends one to every site, and uses the site that answers first.
// That is the only datagram whose round trip a page can time without a connection.

// probedAddress stands in every answer, from the range for documentation (RFC 5737). A browser reports no candidate
// for an address that it knows to be its own, and a false one keeps the relay from being used as a STUN server.
var probedAddress = &stun.XORMappedAddress{IP: net.IPv4(192, 0, 2, 1), Port: 9}

// Probe returns a probe.
func Probe() []byte { return stun.MustBuild(stun.BindingRequest, stun.TransactionID).Raw }

// AnswerProbe returns the answer to b, if that is a probe.
func AnswerProbe(b []byte) ([]byte, bool) {
	m := &stun.Message{Raw: b}
	if m.Decode() != nil || m.Type != stun.BindingRequest || m.Contains(stun.AttrUsername) {
		return nil, false
	}
	return stun.MustBuild(m, stun.BindingSuccess, probedAddress).Raw, true
}
