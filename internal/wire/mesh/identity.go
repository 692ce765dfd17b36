package mesh

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"kiteline.dev/kiteline/internal/format"
	"kiteline.dev/kiteline/internal/sys/retry"
)

// ServerName is in every node's certificate. Nodes prove that they belong to
// the cell, not which of them they are.
const ServerName = "node.kiteline"

// A certificate gives its node's wire in these organizational units.
const wireUnit, oldestUnit = "format %d", "oldest %d"

// An Identity is a node's certificate, signed by the cell's authority.
type Identity struct {
	authorities []*x509.Certificate // one, but for while the secret is being rotated
	leaf        tls.Certificate
}

// NewIdentity derives the cell's authority from the secret, and has it sign a
// fresh key for a node that is reached at hosts.
func NewIdentity(secret Secret, name string, hosts ...string) (*Identity, error) {
	return NewIdentityAt(format.OwnWire, secret, name, hosts...)
}

// NewIdentityAt is NewIdentity for a node that speaks the given wire.
func NewIdentityAt(wire format.Wire, secret Secret, name string, hosts ...string) (*Identity, error) {
	var authorities []*x509.Certificate
	for _, each := range secret.All() {
		root := template("kiteline cell")
		root.IsCA, root.BasicConstraintsValid, root.KeyUsage = true, true, x509.KeyUsageCertSign
		authority, err := sign(root, root, authorityKey(each), authorityKey(each))
		if err != nil {
			return nil, err
		}
		authorities = append(authorities, authority)
	}

	own := template(name)
	own.Subject.OrganizationalUnit = []string{fmt.Sprintf(wireUnit, wire.Version), fmt.Sprintf(oldestUnit, wire.Oldest)}
	own.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	own.DNSNames = []string{ServerName}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			own.IPAddresses = append(own.IPAddresses, ip)
		} else {
			own.DNSNames = append(own.DNSNames, host)
		}
	}
	_, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	leaf, err := sign(own, authorities[0], key, authorityKey(secret))
	if err != nil {
		return nil, err
	}
	return &Identity{authorities, tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}}, nil
}

func authorityKey(secret Secret) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(secret.Key("mesh authority"))
}

// template is valid for all time: a node whose wall clock is wrong still belongs.
func template(name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: name},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature,
	}
}

func sign(cert, parent *x509.Certificate, key, signer ed25519.PrivateKey) (*x509.Certificate, error) {
	der, err := x509.CreateCertificate(rand.Reader, cert, parent, key.Public(), signer)
	if err != nil {
		return nil, fmt.Errorf("make a certificate for %s: %w", cert.Subject.CommonName, err)
	}
	return x509.ParseCertificate(der)
}

// TLS returns a new configuration for either end of a connection between nodes.
func (id *Identity) TLS() *tls.Config {
	cell := x509.NewCertPool()
	for _, authority := range id.authorities {
		cell.AddCert(authority)
	}
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{id.leaf},
		ServerName:       ServerName,
		RootCAs:          cell,
		ClientCAs:        cell,
		ClientAuth:       tls.RequireAndVerifyClientCert,
		VerifyConnection: CheckPeerFormat,
		// Small first records help a browser paint early. Between nodes they only cost CPU.
		DynamicRecordSizingDisabled: true,
	}
}

// formatWarnings keeps a peer that tries again and again from filling the log.
var formatWarnings = rate.Sometimes{Interval: retry.LogInterval}

// CheckPeerFormat ends the handshake with a peer whose messages this binary might misread, and
// with one of format 1, which checks no format itself and would misread ours.
// It is for the field VerifyConnection of a [tls.Config] that requires the peer's certificate.
func CheckPeerFormat(state tls.ConnectionState) error {
	peer, wire := state.PeerCertificates[0].Subject, format.Wire{Version: 1} // Format 1 had no such units.
	for _, unit := range peer.OrganizationalUnit {
		_, _ = fmt.Sscanf(unit, wireUnit, &wire.Version)
		_, _ = fmt.Sscanf(unit, oldestUnit, &wire.Oldest)
	}
	err := format.OwnWire.Admit(peer.CommonName, wire)
	if err != nil {
		formatWarnings.Do(func() { slog.Error("refusing a peer", "err", err) })
	}
	return err
}

// Files are the paths of an identity in PEM form, which is how etcd wants it.
type Files struct{ Authority, Cert, Key string }

// WriteFiles writes the identity into dir.
func (id *Identity) WriteFiles(dir string) (Files, error) {
	key, err := x509.MarshalPKCS8PrivateKey(id.leaf.PrivateKey)
	if err != nil {
		return Files{}, err
	}
	encode := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	var authorities []byte
	for _, authority := range id.authorities {
		authorities = append(authorities, encode("CERTIFICATE", authority.Raw)...)
	}
	f := Files{filepath.Join(dir, "cell.crt"), filepath.Join(dir, "node.crt"), filepath.Join(dir, "node.key")}
	return f, errors.Join(
		os.MkdirAll(dir, 0o700),
		os.WriteFile(f.Authority, authorities, 0o600),
		os.WriteFile(f.Cert, encode("CERTIFICATE", id.leaf.Leaf.Raw), 0o600),
		os.WriteFile(f.Key, encode("PRIVATE KEY", key), 0o600),
	)
}
