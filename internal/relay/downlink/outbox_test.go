package downlink

import (
	"net/netip"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kiteline.dev/kiteline/internal/rtc"
)

// sendQueued sends video packets of the given sizes, a list for each SSRC, and checks
// that each SSRC's arrive whole and in order. It returns the number of GSO batches.
func sendQueued(t rapid.TB, sizes [][]int) (gsoBatches int) {
	client, server := rtc.NewCiphers(rtc.Secret{})
	got := make([][]int, len(sizes))
	out := Outbox{Write: func(datagrams []rtc.Datagram) {
		for _, d := range datagrams {
			gsoBatches++
			for data := range slices.Chunk(d.Data, d.Segment) {
				p, ok := client.OpenRTP(data)
				if !ok || int(p.Seq) != len(got[p.SSRC]) || len(d.Data) > min(rtc.MaxGSOBytes, rtc.MaxSegments*d.Segment) {
					t.Fatalf("packet %d of SSRC %d is broken, out of order or in too long a GSO batch", p.Seq, p.SSRC)
				}
				got[p.SSRC] = append(got[p.SSRC], len(p.Payload))
			}
		}
	}}
	for ssrc, list := range sizes {
		for seq, size := range list {
			next := out.add(make([]byte, size))
			next.header, next.paddable = rtc.Header{SSRC: uint32(ssrc), Seq: rtc.Seq(seq)}, true
		}
	}
	link := New(&out, nil, &rtc.SpeakerFormats)
	link.Send(0, netip.AddrPort{}, server, false)
	if out.Flush(); !slices.EqualFunc(got, sizes, slices.Equal) {
		t.Fatalf("sent %v, got %v", sizes, got)
	}
	return gsoBatches
}

func TestGSOBatchesKeepEachStreamInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sendQueued(t, rapid.SliceOfN(rapid.SliceOfN(rapid.IntRange(0, rtc.MaxPayload), 0, 25), 0, 8).Draw(t, "sizes"))
	})
}

func TestATickNeedsFewGSOBatches(t *testing.T) {
	for _, test := range []struct {
		sizes      [][]int
		gsoBatches int
	}{
		{[][]int{{950, 951}, {1100, 1100}, {870}}, 1},
		{[][]int{{950, 951}, {1100, 1100}, {160}}, 1},
		{[][]int{{950, 951}, {1100, 1100}, {160, 160}, {160}}, 2},
		{[][]int{{30, 1100, 1100, 1101}, {950, 950}}, 2},
	} {
		if got := sendQueued(t, test.sizes); got != test.gsoBatches {
			t.Errorf("%v left in %d GSO batches, want %d", test.sizes, got, test.gsoBatches)
		}
	}
}

func TestAudioIsPaddedByAThirdAtMost(t *testing.T) {
	p := (&outgoing{payload: make([]byte, 120-rtc.Overhead), paddable: true, audio: true}).shape(0)
	if !p.fits(160) || p.fits(161) {
		t.Errorf("120 bytes fit 160: %v, and 161: %v", p.fits(160), p.fits(161))
	}
}
