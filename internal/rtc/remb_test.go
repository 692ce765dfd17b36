package rtc

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"kiteline.dev/kiteline/internal/sys/clock"
)

func TestPionReadsOurREMB(t *testing.T) {
	for _, bitrate := range []uint64{30_000, 1 << 18, 3_400_000} {
		var m rtcp.ReceiverEstimatedMaximumBitrate
		err := m.Unmarshal(AppendREMB(nil, 1, 2, bitrate))
		if err != nil || m.SenderSSRC != 1 || len(m.SSRCs) != 1 || m.SSRCs[0] != 2 || uint64(m.Bitrate) != bitrate {
			t.Errorf("%d bit/s are read as %v: %v", bitrate, &m, err)
		}
	}
}

func TestASendClockFollowsItsSenderThroughWrapsAndPauses(t *testing.T) {
	var c SendClock
	const start = clock.Time(1e18)
	for i, elapsed := range []time.Duration{0, time.Second, 5 * time.Second, 63 * time.Second, time.Hour} {
		timestamp, queue := uint32((elapsed+60*time.Second)<<sendTimeFraction/time.Second), time.Duration(i%3)*time.Second
		sent, ok := c.Read(start.Add(elapsed+queue), []byte{byte(timestamp >> 16), byte(timestamp >> 8), byte(timestamp)})
		if !ok || sent != start.Add(elapsed) {
			t.Errorf("a packet that left after %v is dated %v", elapsed, sent.Sub(start))
		}
	}
}

func TestOnlyASenderThatTakesALimitGoesWithoutTransportCC(t *testing.T) {
	const remb, sendTime = "a=rtcp-fb:96 goog-remb\r\n", "a=extmap:7 " + sendTimeURI + "\r\n"
	id, _ := NewIdentity()
	for _, offered := range []string{"", remb, sendTime, remb + sendTime} {
		o, err := ParseOffer(strings.ReplaceAll(StockFormats.Offer(NewCredentials(), id), "a=sendonly\r\n", "a=sendonly\r\n"+offered), PCMU)
		if err != nil {
			t.Fatal(err)
		}
		uplink, slots, _ := strings.Cut(o.Answer(NewCredentials(), id, netip.AddrPort{}, netip.AddrPort{}), "a=mid:2\r\n")
		limited := offered == remb+sendTime
		if strings.Contains(uplink, remb) != limited || strings.Contains(uplink, sendTime) != limited ||
			strings.Contains(uplink, transportCCURI) == limited {
			t.Errorf("an offer with %q is answered\n%s", offered, uplink)
		}
		if !strings.Contains(slots, transportCCURI) {
			t.Errorf("the slots of an offer with %q lose transport-cc", offered)
		}
	}
}
