package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
)

func TestAPublicAddressMustBeOneThatTheSocketsCanServe(t *testing.T) {
	for _, c := range []struct {
		listen, hosts string
		ok            bool
	}{
		{"0.0.0.0", "192.0.2.1 198.51.100.1", true},
		{"::", "192.0.2.1 2001:db8::1", true},
		{"0.0.0.0", "192.0.2.1 2001:db8::1", false},
		{"2001:db8::2", "192.0.2.1", false},
		{"0.0.0.0", "0.0.0.0", false},
	} {
		p := publicHosts{strings.Fields(c.hosts), netip.MustParseAddr(c.listen), net.DefaultResolver.LookupNetIP}
		if addrs, err := p.resolve(t.Context(), nil); (err == nil) != c.ok || c.ok && fmt.Sprint(addrs) != "["+c.hosts+"]" {
			t.Errorf("%s on %s gives %v, %v", c.hosts, c.listen, addrs, err)
		}
	}
}

func TestAPublicNameKeepsItsAddressUntilDNSDropsIt(t *testing.T) {
	var addrs []netip.Addr
	for _, step := range []struct{ answer, want string }{
		{"192.0.2.1", "192.0.2.1"},
		{"192.0.2.2 192.0.2.1", "192.0.2.1"},
		{"", "192.0.2.1"},
		{"192.0.2.2", "192.0.2.2"},
	} {
		lookup := func(context.Context, string, string) (found []netip.Addr, _ error) {
			if step.answer == "" {
				return nil, errors.New("DNS is down")
			}
			for text := range strings.FieldsSeq(step.answer) {
				found = append(found, netip.MustParseAddr(text))
			}
			return found, nil
		}
		addrs, _ = publicHosts{[]string{"relay.test"}, netip.IPv4Unspecified(), lookup}.resolve(t.Context(), addrs)
		if addrs[0].String() != step.want {
			t.Errorf("after the answer %q, speakers are sent to %v", step.answer, addrs)
		}
	}
}
