package rtc

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha1"
	"hash"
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
// consent. Every agent must answer these (RFC 8445, section 7.3).
type Binding struct {
	// Ufrag is our own fragment, as the peer names it. Until Answer succeeds, it
	// is only a claim.
	Ufrag string
	// Nominates is set if the peer wants to use the address that this came from.
	Nominates bool

	message *stun.Message
}

// newMessage returns a message in some memory. It has room for the usual attributes, so that it takes one allocation and not five.
func newMessage(raw []byte) *stun.Message {
	m := new(struct {
		stun.Message
		attributes [7]stun.RawAttribute
	})
	m.Raw, m.Attributes = raw, m.attributes[:0]
	return &m.Message
}

// ParseBinding reads a binding request. The Binding borrows b.
func ParseBinding(b []byte) (Binding, bool) {
	m := newMessage(b)
	if m.Decode() != nil || m.Type != stun.BindingRequest {
		return Binding{}, false
	}
	username, _ := m.Get(stun.AttrUsername)
	ufrag, _, ok := bytes.Cut(username, []byte(":"))
	return Binding{Ufrag: string(ufrag), Nominates: m.Contains(stun.AttrUseCandidate), message: m}, ok
}

// Answer returns the response to send back, if the request proves that its
// sender knows our password. A Binding can be answered once.
func (b Binding) Answer(ours Credentials, from netip.AddrPort) ([]byte, bool) {
	integrity := stun.NewShortTermIntegrity(ours.Password)
	if integrity.Check(b.message) != nil {
		return nil, false
	}
	const longestAnswer = 80 // bytes, to an address of IPv6
	seen := stun.XORMappedAddress{IP: from.Addr().AsSlice(), Port: int(from.Port())}
	m := b.message // The request has been read, so its answer takes its place.
	m.Raw, m.Type = make([]byte, 0, longestAnswer), stun.BindingSuccess
	if cmp.Or(m.Build(), seen.AddTo(m), integrity.AddTo(m), stun.Fingerprint.AddTo(m)) != nil {
		return nil, false
	}
	return m.Raw, true
}

// A Transaction pairs a binding request with its response.
type Transaction = [stun.TransactionIDSize]byte

const peerReflexivePriority = 110<<24 | 65535<<8 | 255

// Check returns the binding request of a controlling agent that has only one
// pair of candidates, and so nominates it.
func Check(ours, theirs Credentials, id Transaction) []byte {
	return stun.MustBuild(
		stun.BindingRequest, stun.NewTransactionIDSetter(id), stun.NewUsername(theirs.Ufrag+":"+ours.Ufrag),
		stun.RawAttribute{Type: stun.AttrPriority, Value: be.AppendUint32(nil, peerReflexivePriority)},
		stun.RawAttribute{Type: stun.AttrICEControlling, Value: []byte(ours.Ufrag[:8])},
		stun.RawAttribute{Type: stun.AttrUseCandidate},
		stun.NewShortTermIntegrity(theirs.Password), stun.Fingerprint,
	).Raw
}

// A Checker writes the binding requests of a controlled agent, without allocating.
type Checker struct {
	head []byte // all that MESSAGE-INTEGRITY covers
	mac  hash.Hash
}

// NewChecker returns the Checker of one connection. Its tie-breaker is 1, so it never takes the peer's role.
// It is not 0, which libjuice before 1.7.5, and so OBS, takes for a missing attribute.
func NewChecker(ours, theirs Credentials) Checker {
	m := stun.MustBuild(
		stun.BindingRequest, stun.NewUsername(theirs.Ufrag+":"+ours.Ufrag),
		stun.RawAttribute{Type: stun.AttrPriority, Value: be.AppendUint32(nil, peerReflexivePriority)},
		stun.RawAttribute{Type: stun.AttrICEControlled, Value: be.AppendUint64(nil, 1)},
	)
	return Checker{m.Raw, hmac.New(sha1.New, []byte(theirs.Password))}
}

// Append appends a request.
func (c Checker) Append(b []byte, id Transaction) []byte {
	const headerSize = 20
	start := len(b)
	// attribute opens one, and returns the message before it, whose length already counts it (RFC 8489, sections 14.5 and 14.7).
	attribute := func(kind stun.AttrType, size int) []byte {
		end := len(b)
		b = be.AppendUint16(be.AppendUint16(b, kind.Value()), uint16(size))
		be.PutUint16(b[start+2:], uint16(len(b)+size-start-headerSize))
		return b[start:end]
	}
	b = append(b, c.head...)
	copy(b[start+headerSize-len(id):], id[:])
	c.mac.Reset()
	c.mac.Write(attribute(stun.AttrMessageIntegrity, sha1.Size))
	b = c.mac.Sum(b)
	fingerprint := stun.FingerprintValue(attribute(stun.AttrFingerprint, 4))
	return be.AppendUint32(b, fingerprint)
}

// TransactionOf returns the transaction of a STUN message, which may be forged.
func TransactionOf(b []byte) (id Transaction, ok bool) {
	const start = 8
	return id, copy(id[:], b[min(start, len(b)):]) == len(id)
}

// Checked returns the transaction that b answers, if it is an authentic success.
func Checked(b []byte, theirs Credentials) (Transaction, bool) {
	m := newMessage(b)
	ok := m.Decode() == nil && m.Type == stun.BindingSuccess && stun.NewShortTermIntegrity(theirs.Password).Check(m) == nil
	return m.TransactionID, ok
}
