package rtc

import (
	"bytes"
	"crypto/rand"
	"net/netip"

	"github.com/pion/stun/v4"
)

// Credentials are one end's ICE username fragment and password.
type Credentials struct {
	Ufrag, Password string
}

// NewCredentials returns random credentials. The fragment has 80 bits, so it
// also serves to name a connection.
func NewCredentials() Credentials {
	return Credentials{Ufrag: rand.Text()[:16], Password: rand.Text()}
}

// A Binding is a STUN binding request: a connectivity check, or a renewal of
// consent. An ICE-lite agent only ever answers these (RFC 8445, section 2.5).
type Binding struct {
	// Ufrag is our own fragment, as the peer names it. Until Answer succeeds, it
	// is only a claim.
	Ufrag string
	// Nominates is set if the peer wants to use the address that this came from.
	Nominates bool

	message *stun.Message
}

// ParseBinding reads a binding request. The Binding borrows b.
func ParseBinding(b []byte) (Binding, bool) {
	m := &stun.Message{Raw: b}
	if m.Decode() != nil || m.Type != stun.BindingRequest {
		return Binding{}, false
	}
	username, _ := m.Get(stun.AttrUsername)
	ufrag, _, ok := bytes.Cut(username, []byte(":"))
	return Binding{Ufrag: string(ufrag), Nominates: m.Contains(stun.AttrUseCandidate), message: m}, ok
}

// Answer returns the response to send back, if the request proves that its
// sender knows our password.
func (b Binding) Answer(ours Credentials, from netip.AddrPort) ([]byte, bool) {
	integrity := stun.NewShortTermIntegrity(ours.Password)
	if integrity.Check(b.message) != nil {
		return nil, false
	}
	seen := &stun.XORMappedAddress{IP: from.Addr().AsSlice(), Port: int(from.Port())}
	m, err := stun.Build(b.message, stun.BindingSuccess, seen, integrity, stun.Fingerprint)
	if err != nil {
		return nil, false
	}
	return m.Raw, true
}

// A Transaction pairs a binding request with its response.
type Transaction = [stun.TransactionIDSize]byte

// Check returns the binding request of a controlling agent that has only one
// pair of candidates, and so nominates it.
func Check(ours, theirs Credentials, id Transaction) []byte {
	const peerReflexivePriority = 110<<24 | 65535<<8 | 255
	return stun.MustBuild(
		stun.BindingRequest, stun.NewTransactionIDSetter(id), stun.NewUsername(theirs.Ufrag+":"+ours.Ufrag),
		stun.RawAttribute{Type: stun.AttrPriority, Value: be.AppendUint32(nil, peerReflexivePriority)},
		stun.RawAttribute{Type: stun.AttrICEControlling, Value: []byte(ours.Ufrag[:8])},
		stun.RawAttribute{Type: stun.AttrUseCandidate},
		stun.NewShortTermIntegrity(theirs.Password), stun.Fingerprint,
	).Raw
}

// Checked returns the transaction that b answers, if it is an authentic success.
func Checked(b []byte, theirs Credentials) (Transaction, bool) {
	m := &stun.Message{Raw: b}
	ok := m.Decode() == nil && m.Type == stun.BindingSuccess && stun.NewShortTermIntegrity(theirs.Password).Check(m) == nil
	return m.TransactionID, ok
}
