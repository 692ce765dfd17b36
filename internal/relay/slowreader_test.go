package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/rtc"
)

// FFmpeg reads one datagram for each packet that it writes, which with small pictures and no sound is 30 a second.
// If it is sent more, its socket stays full, and NACKs reach it too late.
func TestAnEncoderIsSentNoMoreDatagramsThanFFmpegReads(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "FFmpeg over WHIP freezes on a lossy link if it sends few packets")
	c := newCell(t)
	formats := c.offer().Formats
	c.offer = func() *rtc.Offer { return &rtc.Offer{Formats: formats} }
	c.join(wire{delay: 20 * ms, loss: 0.05}).noRTCP = true
	c.run(2 * time.Second)
	const seconds = 10
	before := c.relays[primary].trips
	c.run(seconds * time.Second)
	bug.Measure("datagrams a second", float64(c.relays[primary].trips-before)/seconds, 30, 70)
}
