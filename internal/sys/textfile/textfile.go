// Package textfile reads the files that people type or paste: configs, secrets and certificates.
package textfile

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Read returns a file's text, as [Decode] does.
func Read(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return Decode(data), err
}

// Decode turns data that begins with a byte order mark into UTF-8 without one, and leaves any other as it is.
func Decode(data []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), data) // What is malformed becomes U+FFFD, and is no error.
	return text
}

// KeyPair reads a PEM certificate chain and its private key.
func KeyPair(certFile, keyFile string) (tls.Certificate, error) {
	chain, chainErr := Read(certFile)
	key, keyErr := Read(keyFile)
	if err := errors.Join(chainErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return pair, fmt.Errorf("%s and %s: %w", certFile, keyFile, err)
	}
	return pair, nil
}
