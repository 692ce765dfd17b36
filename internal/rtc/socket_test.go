package rtc

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"
)

func listen(t *testing.T, addr string) *Socket {
	s, err := Listen(netip.MustParseAddrPort(addr))
	if err != nil && strings.HasPrefix(addr, "[") {
		t.Skip("this machine has no IPv6:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func TestAGSOBatchArrivesAsItsDatagrams(t *testing.T) {
	for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(addr, func(t *testing.T) {
			from, to, batch := listen(t, addr), listen(t, addr), NewBatch(2)
			poller, err := NewPoller()
			if err != nil || poller.Add(to, 7) != nil {
				t.Fatal("no poller:", err)
			}
			defer func() { _ = poller.Close() }()

			// The kernel refuses the first, which must not hold up the rest.
			dropped := from.Write([]Datagram{
				{Addr: to.Addr(), Data: make([]byte, 70000)},
				{Addr: to.Addr(), Data: []byte("alone")},
				{Addr: to.Addr(), Data: []byte("one.two.six.end"), Segment: 4},
				{Addr: to.Addr(), Data: []byte("short"), Segment: 100},
			})
			want := []string{"alone", "one.", "two.", "six.", "end", "short"}
			var got []string
			for end := time.Now().Add(10 * time.Second); len(got) < len(want) && time.Now().Before(end); {
				if !slices.Contains(poller.Ready(), 7) {
					continue
				}
				for _, d := range to.Read(batch) {
					if d.Addr == from.Addr() {
						got = append(got, string(d.Data))
					}
				}
			}
			if !slices.Equal(got, want) || dropped != 1 {
				t.Errorf("got %q with %d dropped, want %q with 1", got, dropped, want)
			}
		})
	}
}

func TestAPortInUseIsAnError(t *testing.T) {
	addr := listen(t, "127.0.0.1:0").Addr()
	if _, err := Listen(addr); err == nil || !strings.Contains(err.Error(), addr.String()) {
		t.Errorf("listening again: %v", err)
	}
}
