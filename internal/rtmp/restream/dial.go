package restream

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/sys/dial"
)

// A failure is why a restream is not live, in words for its host. It quotes neither the destination's answers nor its address.
type failure struct{ code, reason string }

func (f *failure) Error() string { return f.reason }

var (
	errForbidden = &failure{"forbidden_address", "the destination's address is private, or inside the cell's own network; " +
		"use a public one, or have the operator list it in the edges' --restream-allow"}
	errSlow    = &failure{"slow", "the destination takes the stream more slowly than it plays, or no longer at all; try a lower rendition"}
	errDropped = &failure{"dropped", "the destination closed the connection during the stream"}
)

func timedOut(err error) bool {
	failure, ok := errors.AsType[net.Error](err)
	return ok && failure.Timeout()
}

// connect returns a connection on which the destination has agreed to take a stream. Its errors are failures.
func (s *Service) connect(ctx context.Context, to Destination) (*rtmp.Conn, error) {
	own := s.own.lookUp(ctx, s.Hosts())
	dialer := net.Dialer{Timeout: rtmp.Timeout, Control: func(_, address string, socket syscall.RawConn) error {
		// This is the very address that is about to be dialed, so a name cannot resolve to another after its check.
		if resolved, err := netip.ParseAddrPort(address); err != nil || !permitted(resolved.Addr(), s.RestreamAllow, own) {
			return errForbidden
		}
		return limitStalls(socket)
	}}
	conn, err := dialer.DialContext(ctx, "tcp", to.hostPort())
	if err != nil {
		return nil, dialFailure(err)
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	published, err := s.publish(ctx, conn, to)
	if err != nil {
		conn.Close()
	}
	return published, err
}

func dialFailure(err error) *failure {
	_, ofName := errors.AsType[*net.DNSError](err)
	switch {
	case errors.Is(err, errForbidden):
		return errForbidden
	case ofName:
		return &failure{"unreachable", "the destination's name does not resolve; check the url"}
	case errors.Is(err, syscall.ECONNREFUSED):
		return &failure{"unreachable", "nothing listens at the destination's port; check the url"}
	}
	return &failure{"unreachable", fmt.Sprintf("the destination could not be reached within %v", rtmp.Timeout)}
}

func (s *Service) publish(ctx context.Context, conn net.Conn, to Destination) (*rtmp.Conn, error) {
	if to.server.Scheme == "rtmps" {
		secure := tls.Client(conn, &tls.Config{ServerName: to.server.Hostname(), RootCAs: s.roots})
		ctx, cancel := context.WithTimeout(ctx, rtmp.Timeout)
		defer cancel()
		err := secure.HandshakeContext(ctx)
		if _, distrusted := errors.AsType[*tls.CertificateVerificationError](err); distrusted {
			return nil, &failure{"tls", "the destination's certificate has expired, is for another name, or is from an unknown authority"}
		} else if err != nil {
			return nil, &failure{"tls", "the destination did not complete a TLS handshake; check the url's scheme and port"}
		}
		conn = secure
	}
	published, err := rtmp.Publish(conn, to.url(), to.application, to.key)
	switch {
	case err == nil:
		return published, nil
	case errors.Is(err, rtmp.ErrRefused):
		return nil, streamFailure(err)
	case timedOut(err):
		return nil, &failure{"unreachable", fmt.Sprintf("the destination took the connection, and did not answer within %v", rtmp.Timeout)}
	}
	return nil, &failure{"unreachable", "the destination does not speak RTMP; check the url's scheme and port"}
}

// streamFailure returns what an error of a connection means once the destination has spoken RTMP.
func streamFailure(err error) *failure {
	switch {
	case errors.Is(err, rtmp.ErrRefused):
		return &failure{"refused", err.Error() + "; check the stream key, and that nothing else is streaming under it"}
	case timedOut(err):
		return errSlow
	}
	return errDropped
}

// ownAddresses remembers the addresses of the service's nodes. A name that does not resolve just now keeps those that it had.
type ownAddresses struct {
	mu     sync.Mutex
	byHost map[string][]netip.Addr
	at     time.Time
}

// lookUp returns the addresses of some hosts, and of this machine.
func (o *ownAddresses) lookUp(ctx context.Context, hosts []string) (all []netip.Addr) {
	o.mu.Lock()
	defer o.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), dial.LookupInterval)
	defer cancel()
	stale, found := time.Since(o.at) > maxBackoff, make([][]netip.Addr, len(hosts))
	var lookups errgroup.Group
	lookups.SetLimit(32)
	for i, host := range hosts {
		last, known := o.byHost[host]
		if found[i] = last; known && !stale {
			continue
		}
		lookups.Go(func() error {
			if addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host); err == nil {
				found[i] = addrs
			}
			return nil
		})
	}
	_ = lookups.Wait() // None returns an error.
	if o.byHost = map[string][]netip.Addr{}; stale {
		o.at = time.Now()
	}
	for i, host := range hosts {
		o.byHost[host], all = found[i], append(all, found[i]...)
	}
	local, _ := net.InterfaceAddrs() // Without them, hosts still has this node's advertised address.
	for _, addr := range local {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			all = append(all, prefix.Addr())
		}
	}
	return all
}
