package rtc

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/logging"
	"github.com/pion/transport/v5/deadline"
)

const (
	// handshakeLife is how long a handshake may take. The accepting end stays for
	// all of it unless closed, in case its last flight was lost and is asked for again.
	handshakeLife = 10 * time.Second
	// closeCopies of a close_notify are sent, since nothing acknowledges it.
	closeCopies = 3
	// inboxSize holds a few flights. On overflow a datagram is dropped, which DTLS repairs.
	inboxSize = 16
)

// Flights says how a handshake sends its flights.
type Flights struct {
	copies   int           // of each datagram but the first, which is always sent twice
	interval time.Duration // before a flight is sent again
}

var (
	// EagerFlights suit a speaker who must join in 2 s over a lossy link. With two copies, one handshake
	// in a hundred waits for a retransmission at 5% loss, and not one in five. DTLS drops the duplicate.
	EagerFlights = Flights{copies: 2, interval: 200 * time.Millisecond}
	// PatientFlights repeat nothing that may still be on its way over a round trip of 1 s. They suit encoders:
	// FFmpeg's WHIP muxer stalls for good if any DTLS datagram reaches it after its handshake has ended.
	PatientFlights = Flights{copies: 1, interval: 1200 * time.Millisecond}
)

// A Fingerprint is the SHA-256 of a certificate. Signaling vouches for it.
type Fingerprint [sha256.Size]byte

// An Identity is a self-signed certificate. One serves any number of connections.
type Identity struct {
	Fingerprint Fingerprint
	certificate tls.Certificate
}

// NewIdentity makes a key and its certificate.
func NewIdentity() (*Identity, error) {
	certificate, err := selfsign.GenerateSelfSigned()
	if err != nil {
		return nil, fmt.Errorf("making a DTLS certificate: %w", err)
	}
	return &Identity{Fingerprint: sha256.Sum256(certificate.Certificate[0]), certificate: certificate}, nil
}

// A Handshake agrees on SRTP keys by DTLS, on goroutines of its own, which are
// gone once it is closed or ten seconds old. Only a sealed close_notify is kept after that.
type Handshake struct {
	inbox chan []byte
	stop  context.CancelFunc
	send  func([]byte)

	ended       chan struct{}
	closeNotify []byte // set before ended is closed, unless the handshake failed
}

// Accept starts the passive end of a handshake, which is usually the relay's. Both
// callbacks run on other goroutines and must not block: send gets each datagram
// for the peer, to keep; done gets the outcome, once, even after Close.
func (id *Identity) Accept(peer Fingerprint, f Flights, send func([]byte), done func(*Cipher, error)) *Handshake {
	return id.start(false, peer, f, send, done)
}

// Connect is like Accept for the active end.
func (id *Identity) Connect(peer Fingerprint, f Flights, send func([]byte), done func(*Cipher, error)) *Handshake {
	return id.start(true, peer, f, send, done)
}

// Feed hands over a copy of a DTLS datagram, and reports whether there was room.
func (h *Handshake) Feed(b []byte) bool {
	select {
	case h.inbox <- slices.Clone(b):
		return true
	default:
		return false
	}
}

// Close ends the handshake without a word to the peer. The accepting end should
// call it at the first authentic SRTP or SRTCP, which shows that the peer is done.
func (h *Handshake) Close() { h.stop() }

// HangUp tells the peer that the connection is over, by a close_notify through the send callback. It may follow Close.
func (h *Handshake) HangUp() {
	h.stop()
	go func() {
		<-h.ended
		for _, datagram := range h.Farewell() {
			h.send(datagram)
		}
	}()
}

// Farewell returns the datagrams that HangUp would send, for a caller that cannot wait. There are none until the handshake
// has succeeded and ended, which at the active end is one and the same.
func (h *Handshake) Farewell() [][]byte {
	select {
	case <-h.ended:
		if h.closeNotify != nil {
			return slices.Repeat([][]byte{h.closeNotify}, closeCopies)
		}
	default:
	}
	return nil
}

// IsAlert reports whether a datagram is a DTLS alert. After the handshake, a WebRTC peer sends one only as it closes.
func IsAlert(datagram []byte) bool {
	const alertType, recordHeader = 21, 13
	return len(datagram) > recordHeader && datagram[0] == alertType
}

func (id *Identity) start(active bool, peer Fingerprint, f Flights, send func([]byte), done func(*Cipher, error)) *Handshake {
	ctx, stop := context.WithTimeout(context.Background(), handshakeLife)
	h := &Handshake{inbox: make(chan []byte, inboxSize), stop: stop, send: send, ended: make(chan struct{})}
	go func() {
		defer close(h.ended)
		defer stop()
		p := &pipe{ctx: ctx, inbox: h.inbox, send: send, deadline: deadline.New(), flights: f}
		conn, err := id.open(active, peer, p)
		if err != nil {
			done(nil, fmt.Errorf("starting DTLS: %w", err))
			return
		}
		cipher, err := agree(ctx, conn, active)
		done(cipher, err)
		if err == nil && !active {
			<-ctx.Done()
		}
		stop() // mutes the pipe: a close_notify would end the peer's SRTP too
		_ = conn.Close()
		if alert := p.withheld.Load(); alert != nil && err == nil {
			h.closeNotify = *alert
		}
	}()
	return h
}

func (id *Identity) open(active bool, peer Fingerprint, p *pipe) (*dtls.Conn, error) {
	verify := func(chain [][]byte, _ [][]*x509.Certificate) error {
		if len(chain) == 0 || sha256.Sum256(chain[0]) != peer {
			return errors.New("the certificate is not the one whose fingerprint is in the SDP")
		}
		return nil
	}
	shared := []dtls.Option{
		dtls.WithCertificates(id.certificate),
		// Every WebRTC stack has P-256 (RFC 8827), and it costs Go less than X25519. P-384 is for certificates on that curve.
		dtls.WithEllipticCurves(elliptic.P256, elliptic.P384),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80),
		dtls.WithInsecureSkipVerify(true), dtls.WithVerifyPeerCertificate(verify), // the fingerprint stands in for a chain
		dtls.WithFlightInterval(p.flights.interval), dtls.WithDisableRetransmitBackoff(true),
		dtls.WithLoggerFactory(&logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}),
	}
	var client []dtls.ClientOption
	// ICE has proved the peer's address, so the cookie's round trip is not needed.
	server := []dtls.ServerOption{dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true)}
	for _, option := range shared {
		client, server = append(client, option), append(server, option)
	}
	if active {
		return dtls.ClientWithOptions(p, p.LocalAddr(), client...)
	}
	return dtls.ServerWithOptions(p, p.LocalAddr(), server...)
}

func agree(ctx context.Context, conn *dtls.Conn, active bool) (*Cipher, error) {
	if err := conn.HandshakeContext(ctx); err != nil {
		return nil, fmt.Errorf("DTLS handshake: %w", err)
	}
	state, _ := conn.ConnectionState()
	switch profile, ok := conn.SelectedSRTPProtectionProfile(); {
	case !ok:
		return nil, errors.New("DTLS handshake: the peer must offer SRTP with AES-128")
	case profile == dtls.SRTP_AES128_CM_HMAC_SHA1_80:
		return newSHA1Cipher(&state, active)
	}
	material, err := state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, len(Secret{}))
	if err != nil {
		return nil, fmt.Errorf("exporting SRTP keys: %w", err)
	}
	client, server := NewCiphers(Secret(material))
	if active {
		return client, nil
	}
	return server, nil
}

// A pipe is the net.PacketConn through which DTLS reaches a loop's socket.
type pipe struct {
	ctx      context.Context
	inbox    <-chan []byte
	send     func([]byte)
	deadline *deadline.Deadline
	flights  Flights
	opened   atomic.Bool
	withheld atomic.Pointer[[]byte] // the last alert that was written after ctx had ended
}

func (p *pipe) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case datagram := <-p.inbox:
		return copy(b, datagram), p.LocalAddr(), nil
	case <-p.deadline.Done():
		return 0, nil, context.DeadlineExceeded
	}
}

func (p *pipe) WriteTo(b []byte, _ net.Addr) (int, error) {
	copies := p.flights.copies
	if !p.opened.Swap(true) {
		copies = max(copies, 2) // FFmpeg takes the first for the end of ICE, and discards it.
	}
	for i := 0; i < copies && p.ctx.Err() == nil; i++ {
		p.send(slices.Clone(b))
	}
	if p.ctx.Err() != nil && protocol.ContentType(b[0]) == protocol.ContentTypeAlert {
		p.withheld.Store(new(slices.Clone(b)))
	}
	return len(b), nil
}

func (p *pipe) SetReadDeadline(t time.Time) error {
	p.deadline.Set(t)
	return nil
}

func (p *pipe) SetDeadline(t time.Time) error    { return p.SetReadDeadline(t) }
func (p *pipe) SetWriteDeadline(time.Time) error { return nil }
func (p *pipe) LocalAddr() net.Addr              { return &net.UDPAddr{} }
func (p *pipe) Close() error                     { return nil }
