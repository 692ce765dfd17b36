package rtc

import (
	"net/netip"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASocketNamesTheLimitThatCutItsBuffer(t *testing.T) {
	for option, limit := range map[int]string{unix.SO_RCVBUF: "rmem_max", unix.SO_SNDBUF: "wmem_max"} {
		s, err := Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Close() })
		if err := unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, option, 208<<10); err != nil { // Linux's default limit
			t.Fatal(err)
		}
		if err := s.CheckBuffers(); err == nil || !strings.Contains(err.Error(), limit) {
			t.Errorf("with a small buffer for %s, the check gives %v", limit, err)
		}
	}
}
