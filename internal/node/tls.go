package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"kiteline.dev/kiteline/internal/sys/textfile"
)

// renewalCheck is how often the certificate's files are read again.
const renewalCheck = time.Minute

// publicTLS returns the configuration of the public port. It follows the files
// until ctx ends, so that a renewal needs no restart.
func publicTLS(ctx context.Context, certFile, keyFile string) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	load := func() error {
		cert, err := textfile.KeyPair(certFile, keyFile)
		if err != nil {
			return fmt.Errorf("load --tls-cert and --tls-key: %w", err)
		}
		current.Store(&cert)
		return nil
	}
	if err := load(); err != nil {
		return nil, err
	}
	go func() {
		for tick := time.Tick(renewalCheck); ; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
			}
			if err := load(); err != nil {
				slog.Warn("keeping the certificate that is in use", "err", err)
			}
		}
	}()
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		NextProtos:     []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil },
	}, nil
}
