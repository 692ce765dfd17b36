package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
)

func TestNACKsFetchNothingOfASpeakerSoonAfterTheirRevocation(t *testing.T) {
	formats := rtc.StockFormats
	formats.SlotTransportCC = [rtc.Kinds]uint8{} // or its feedback would show that the video has arrived
	both := []rtc.Kind{rtc.Audio, rtc.Video}
	for op, kinds := range map[room.Op][]rtc.Kind{room.Mute: both, room.Leave: both, room.Backstage: both, room.MuteVideo: {rtc.Video}} {
		for _, kind := range kinds {
			c, guests := startStock(t, formats, clean, clean)
			if op == room.Backstage { // The host would go on hearing a guest there.
				guests[0], guests[1] = guests[1], guests[0]
			}
			c.run(time.Second)
			e, ssrc, counts := guests[0].active, rtc.SlotSSRC(0, kind), &c.relays[primary].core.counts
			answersNACK := func() bool {
				before := counts[countRetransmitted]
				e.sendRTCP(rtc.AppendNack(nil, rtc.VideoSSRC, ssrc, []rtc.Seq{e.stock.newest[ssrc]}))
				c.run(200 * ms)
				return counts[countRetransmitted] > before
			}
			if c.change(op, guests[1].id); !answersNACK() {
				t.Errorf("the last %v packet before a %v is not repaired", kind, op)
			}
			if c.run(500 * ms); answersNACK() {
				t.Errorf("%v is retransmitted 700 ms after a %v", kind, op)
			}
		}
	}
}
