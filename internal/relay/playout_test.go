package relay

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

func TestThePlayoutDelayLeavesTimeForARetransmissionOnTheSlowerLossyHop(t *testing.T) {
	const extension = 5
	for name, c := range map[string]struct {
		uplink   wire
		from, to uint16 // the least delay, in units of 10 ms
	}{
		"clean and far":  {wire{delay: 80 * ms}, 13, 14},
		"lossy and near": {wire{delay: 15 * ms, loss: 0.05}, 15, 16},
		"lossy and far":  {wire{delay: 80 * ms, loss: 0.05}, 18, 18},
	} {
		cell := newCell(t)
		formats := rtc.SpeakerFormats
		formats.SlotPlayoutDelay = extension
		cell.offer = func() *rtc.Offer { return &rtc.Offer{Formats: formats, Slots: [rtc.Kinds]int{room.Slots, room.Slots}} }
		listener := cell.join(wire{delay: 5 * ms, loss: 0.05})
		cell.join(c.uplink)
		cell.run(20 * time.Second)

		got := listener.active.got[rtc.Video]
		last := got[len(got)-1]
		var header rtp.Header
		var delay rtp.PlayoutDelayExtension
		if _, err := header.Unmarshal(listener.active.seen[rtc.Header{SSRC: last.SSRC, Seq: last.Seq}]); err != nil {
			t.Fatal(err)
		}
		if err := delay.Unmarshal(header.GetExtension(extension)); err != nil ||
			delay.MinDelay < c.from || delay.MinDelay > c.to || delay.MaxDelay != 18 {
			t.Errorf("an uplink that is %s: got %+v and %v, want a least delay of %d to %d, and at most 18", name, delay, err, c.from, c.to)
		}
	}
}
