package mesh

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// A Secret is what the nodes of one cell share. Every key is derived from it.
type Secret []byte

// minSecret is 128 bits in the base32 of CreateSecret.
const minSecret = 26

// ReadSecret reads a secret from its file.
func ReadSecret(path string) (Secret, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the cluster secret (`kiteline secret FILE` makes one): %w", err)
	}
	secret := Secret(strings.TrimSpace(string(text)))
	if len(secret) < minSecret {
		return nil, fmt.Errorf("the cluster secret in %s has under %d characters; `kiteline secret FILE` makes a good one", path, minSecret)
	}
	return secret, nil
}

// CreateSecret writes a new secret to path, unless one is there, and reads it.
func CreateSecret(path string) (Secret, error) {
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		if err := os.WriteFile(path, []byte(rand.Text()+rand.Text()+"\n"), 0o600); err != nil {
			return nil, fmt.Errorf("write the cluster secret: %w", err)
		}
	}
	return ReadSecret(path)
}

// Key derives a 256-bit key for one purpose.
func (s Secret) Key(purpose string) []byte {
	key, err := hkdf.Key(sha256.New, s, nil, "kiteline "+purpose, 32)
	if err != nil {
		panic(err) // only for a length that SHA-256 cannot give
	}
	return key
}

// ServerName is in every node's certificate. Nodes prove that they belong to
// the cell, not which of them they are.
const ServerName = "node.kiteline"

// An Identity is a node's certificate, signed by the cell's authority.
type Identity struct {
	authority *x509.Certificate
	leaf      tls.Certificate
}

// NewIdentity derives the cell's authority from the secret, and has it sign a
// fresh key for a node that is reached at hosts.
func NewIdentity(secret Secret, name string, hosts ...string) (*Identity, error) {
	signer := ed25519.NewKeyFromSeed(secret.Key("mesh authority"))
	root := template("kiteline cell")
	root.IsCA, root.BasicConstraintsValid, root.KeyUsage = true, true, x509.KeyUsageCertSign
	authority, err := sign(root, root, signer, signer)
	if err != nil {
		return nil, err
	}

	own := template(name)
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
	leaf, err := sign(own, authority, key, signer)
	if err != nil {
		return nil, err
	}
	return &Identity{authority, tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}}, nil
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
	cell.AddCert(id.authority)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{id.leaf},
		ServerName:   ServerName,
		RootCAs:      cell,
		ClientCAs:    cell,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// Small first records help a browser paint early. Between nodes they only cost CPU.
		DynamicRecordSizingDisabled: true,
	}
}

// Files are the paths of an identity in PEM form, which is how etcd wants it.
type Files struct{ Authority, Cert, Key string }

// WriteFiles writes the identity into dir.
func (id *Identity) WriteFiles(dir string) (Files, error) {
	key, err := x509.MarshalPKCS8PrivateKey(id.leaf.PrivateKey)
	if err != nil {
		return Files{}, err
	}
	write := func(path, kind string, der []byte) error {
		return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600)
	}
	f := Files{filepath.Join(dir, "cell.crt"), filepath.Join(dir, "node.crt"), filepath.Join(dir, "node.key")}
	return f, errors.Join(
		os.MkdirAll(dir, 0o700),
		write(f.Authority, "CERTIFICATE", id.authority.Raw),
		write(f.Cert, "CERTIFICATE", id.leaf.Leaf.Raw),
		write(f.Key, "PRIVATE KEY", key),
	)
}
