package rtc

import (
	"math/bits"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	formatApplication = 15
	// abs-send-time has 24 bits, of which 18 are the fraction of a second. REMB's bitrate has a mantissa of 18 too.
	sendTimePeriod, sendTimeFraction, mantissaBits = 64 * time.Second, 18, 18
)

// AppendREMB appends a limit, in bit/s, on all the video of the peer that sends the stream ssrc (draft-alvestrand-rmcat-remb).
func AppendREMB(dst []byte, from, ssrc uint32, bitrate uint64) []byte {
	exponent := max(0, bits.Len64(bitrate)-mantissaBits)
	b := append(be.AppendUint32(beginMessage(dst, typePayloadFeedback, formatApplication, from), 0), "REMB"...)
	b = be.AppendUint32(b, 1<<24|uint32(exponent)<<mantissaBits|uint32(bitrate>>exponent))
	return finishMessage(be.AppendUint32(b, ssrc), len(dst))
}

// A SendClock reads the header extension abs-send-time of one sender. The zero value is ready.
type SendClock struct {
	offset clock.Time // from the sender's time to ours, as of the first packet
}

// Read returns when a packet with that extension left, on a clock by which the first packet took no time to arrive.
func (c *SendClock) Read(now clock.Time, extension []byte) (sent clock.Time, ok bool) {
	if len(extension) != 3 {
		return 0, false
	}
	timestamp := (time.Duration(extension[0])<<16 | time.Duration(be.Uint16(extension[1:]))) * time.Second >> sendTimeFraction
	if c.offset == 0 {
		c.offset = now.Add(-timestamp)
	}
	delay := (now.Sub(c.offset) - timestamp + sendTimePeriod*3/2) % sendTimePeriod
	return now.Add(sendTimePeriod/2 - delay), true
}
