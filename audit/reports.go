package main

import (
	"sync"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
)

// captureReports dates a connection's sender reports by capture. Pion takes its last packet to have been captured as it was sent.
// A speaker who is catching up would so give the relay later capture times than those to which the checks hold it.
type captureReports struct {
	interceptor.NoOp
	rates sync.Map // by SSRC: the ticks in a second
}

func (c *captureReports) NewInterceptor(string) (interceptor.Interceptor, error) { return c, nil }

func (c *captureReports) BindLocalStream(info *interceptor.StreamInfo, next interceptor.RTPWriter) interceptor.RTPWriter {
	c.rates.Store(info.SSRC, info.ClockRate)
	return next
}

func (c *captureReports) BindRTCPWriter(next interceptor.RTCPWriter) interceptor.RTCPWriter {
	return interceptor.RTCPWriterFunc(func(packets []rtcp.Packet, attributes interceptor.Attributes) (int, error) {
		for _, p := range packets {
			if report, ok := p.(*rtcp.SenderReport); ok {
				rate, _ := c.rates.Load(report.SSRC)
				report.RTPTime = uint32(int64(momentOf(report.NTPTime).Seconds() * float64(rate.(uint32))))
			}
		}
		return next.Write(packets, attributes)
	})
}

func momentOf(ntp uint64) moment {
	const secondsBefore1970 = 2208988800
	return time.Unix(int64(ntp>>32)-secondsBefore1970, int64(uint32(ntp))*1e9>>32).Sub(began)
}
