package rtc

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"errors"
	"strings"
)

// A session can be resumed at another relay with no DTLS handshake. The speaker makes an ICE restart, and
// its offer carries a ticket, in which the old relay has sealed the SRTP secret. The new relay answers with the old
// one's fingerprint, so that the speaker keeps its keys, and with SSRCs of a new generation, so that
// no nonce is used twice.

// ticketAttribute carries a ticket in an offer or an answer.
const ticketAttribute = "x-kiteline-ticket"

// A Generation is bits 8 to 15 of every SSRC on which a relay sends. It is 0 after a handshake.
type Generation uint8

// Of returns ssrc in this generation.
func (g Generation) Of(ssrc uint32) uint32 { return ssrc&^0xff00 | uint32(g)<<8 }

// A Session is what a ticket holds.
type Session struct {
	Secret      Secret
	Fingerprint Fingerprint // the certificate that the speaker saw in the handshake
}

// Tickets seals and opens tickets under a key that all the cell's relays share.
type Tickets struct{ aead cipher.AEAD }

// NewTickets takes a key of 32 bytes.
func NewTickets(key []byte) Tickets {
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return Tickets{aead}
}

// Seal returns a ticket that only holder can use.
func (t Tickets) Seal(s Session, holder string) string {
	return base64.RawURLEncoding.EncodeToString(t.aead.Seal(nil, nil, append(s.Secret[:], s.Fingerprint[:]...), []byte(holder)))
}

// Open is the inverse of Seal.
func (t Tickets) Open(ticket, holder string) (Session, error) {
	sealed, _ := base64.RawURLEncoding.DecodeString(ticket)
	plain, err := t.aead.Open(nil, nil, sealed, []byte(holder))
	if err != nil {
		return Session{}, errors.New("the ticket is not this speaker's")
	}
	return Session{Secret(plain), Fingerprint(plain[len(Secret{}):])}, nil
}

// WithTicket returns a session description with a ticket in it.
func WithTicket(sdp, ticket string) string {
	return strings.Replace(sdp, "\r\nm=", "\r\na="+ticketAttribute+":"+ticket+"\r\nm=", 1)
}

// Secret returns the keying material, unless the cipher is not AES-GCM.
func (c *Cipher) Secret() (Secret, bool) { return c.secret, c.sha1 == nil }

// ForgetSources makes room for the SSRCs of a new generation.
func (c *Cipher) ForgetSources() { c.sources = nil }
