package rtc

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type testArchive map[Seq][]byte

func (a testArchive) StoredPayload(seq Seq) []byte { return a[seq] }

// An archive may lack a packet, hold it in another form, or forget it. Only the last may cost a recovery, and none gives a wrong packet.
func TestFECReadsFromAnArchiveOnlyWhatThatHasUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, archive := NewReceiver(Video, SpeakerFormats), testArchive{}
		r.UseArchive(archive)
		r.Receive(epoch, clearPacket(Header{SSRC: 1}, nil), func(Packet) {})
		r.Receive(epoch, clearPacket(Header{Type: SpeakerFormats.FEC}, nil), func(Packet) {})

		var fec FEC
		var wire []Packet
		payloads := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 40), 2, MaxFECGroup).Draw(t, "payloads")
		for i, payload := range payloads {
			h := Header{Seq: Seq(i + 1), SSRC: 1, Type: 96}
			fec.Add(h, payload, 0)
			wire = append(wire, clearPacket(h, payload))
		}
		wire = append(wire, clearPacket(Header{Type: SpeakerFormats.FEC, SSRC: 2, CSRC: 1}, fec.Take()))

		got, forgot, unchanged := 0, false, true
		for _, p := range rapid.Permutation(wire).Draw(t, "order")[1:] {
			if len(archive) > 0 && rapid.IntRange(0, 30).Draw(t, "forget") == 30 {
				clear(archive)
				forgot = true
			}
			r.Receive(epoch, p, func(p Packet) {
				if got++; !bytes.Equal(p.Payload, payloads[p.Seq-1]) {
					t.Fatalf("packet %d came up as %x", p.Seq, p.Payload)
				}
				archive[p.Seq] = slices.Clone(p.Payload)
				switch rapid.SampledFrom([]string{"kept", "kept", "kept", "changed", "left out"}).Draw(t, "fate") {
				case "changed":
					archive[p.Seq][0], unchanged = ^p.Payload[0], false
				case "left out":
					delete(archive, p.Seq)
					unchanged = false
				}
			})
		}
		if got != len(payloads) && !forgot {
			t.Fatalf("%d of %d packets came up", got, len(payloads))
		}
		if unchanged && r.recovery.copied != 0 {
			t.Fatalf("the receiver has copied the packets %016b, which the archive has", r.recovery.copied)
		}
	})
}
