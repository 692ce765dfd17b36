package rtc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/transport/v5/deadline"
)

func TestACertificateMayHaveANegativeSerialNumber(t *testing.T) {
	encoder := testIdentity(t)
	der := encoder.certificate.Certificate[0]
	parsed, _ := x509.ParseCertificate(der)
	// The serial number follows the version, and its own tag and length. Nobody checks the signature that this spoils.
	version := []byte{0xa0, 3, 2, 1, 2}
	der[bytes.Index(der, version)+len(version)+2] = 0x85
	if parsed, _ = x509.ParseCertificate(parsed.Raw); parsed == nil || parsed.SerialNumber.Sign() >= 0 {
		t.Fatal("a certificate with a negative serial number cannot be read")
	}
	if _, passive := shake(t, encoder, testIdentity(t), sha256.Sum256(der)); (<-passive).err != nil {
		t.Error("the handshake failed")
	}
}

func TestAnEncoderOnALongPathGetsTheLastFlightOnceAndIsToldOfTheEnd(t *testing.T) {
	for _, relayStarts := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			const oneWay = 500 * time.Millisecond
			relay, encoder := testIdentity(t), testIdentity(t)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			inbox, sent := make(chan []byte, inboxSize), make(chan int, 100)
			send := func(b []byte) {
				sent <- len(b)
				time.AfterFunc(oneWay, func() { inbox <- slices.Clone(b) })
			}
			h := relay.start(relayStarts, encoder.Fingerprint, PatientFlights, send, func(*Cipher, error) {})
			reply := func(b []byte) { time.AfterFunc(oneWay, func() { h.Feed(b) }) }
			wire := &pipe{ctx: ctx, inbox: inbox, send: reply, deadline: deadline.New(), flights: PatientFlights}
			conn, _ := encoder.open(!relayStarts, relay.Fingerprint, wire)
			defer conn.Close()
			if err := conn.HandshakeContext(ctx); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(time.Minute); len(sent) != 3 {
				t.Errorf("the relay's two flights, the first of them doubled, took %d datagrams", len(sent))
			}
			h.HangUp()
			_ = conn.SetReadDeadline(time.Now().Add(time.Second))
			if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
				t.Errorf("after the relay hung up, the encoder reads %v", err)
			}
		})
	}
}
