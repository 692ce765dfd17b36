package rtc

import (
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"kiteline.dev/kiteline/internal/sys/clock"
)

var epoch = clock.At(time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC))

func TestRTCPMatchesPion(t *testing.T) {
	reading := Reading{NTP: NTPAt(epoch), Time: 4, Packets: 5, Bytes: 6}
	reception := Reception{SSRC: 2, FractionLost: 12, Lost: 345, Newest: 70000, Jitter: 8, LastReport: 9, SinceReport: 10}
	ours := AppendSenderReport(nil, 1, reading)
	ours = AppendReceiverReport(ours, 1, reception)
	ours = AppendNack(ours, 1, 2, []Seq{65530, 65531, 65546, 65547})
	ours = AppendFIR(AppendPLI(ours, 1, 2), 1, 3, 7)

	theirs, err := rtcp.Marshal([]rtcp.Packet{
		&rtcp.SenderReport{SSRC: 1, NTPTime: uint64(reading.NTP), RTPTime: 4, PacketCount: 5, OctetCount: 6},
		&rtcp.ReceiverReport{SSRC: 1, Reports: []rtcp.ReceptionReport{{
			SSRC: 2, FractionLost: 12, TotalLost: 345, LastSequenceNumber: 70000, Jitter: 8, LastSenderReport: 9, Delay: 10,
		}}},
		&rtcp.TransportLayerNack{SenderSSRC: 1, MediaSSRC: 2, Nacks: rtcp.NackPairsFromSequenceNumbers([]uint16{65530, 65531, 10, 11})},
		&rtcp.PictureLossIndication{SenderSSRC: 1, MediaSSRC: 2},
		&rtcp.FullIntraRequest{SenderSSRC: 1, FIR: []rtcp.FIREntry{{SSRC: 3, SequenceNumber: 7}}},
	})
	if diff := cmp.Diff(theirs, ours); err != nil || diff != "" {
		t.Fatalf("our bytes differ from pion's (%v):\n%s", err, diff)
	}

	more, _ := rtcp.Marshal([]rtcp.Packet{
		rtcp.NewCNAMESourceDescription(1, "ignored"),
	})
	want := []Message{
		{Type: SenderReport, SSRC: 1, Reading: reading},
		{Type: ReceiverReport, SSRC: 2, Reception: reception},
		{Type: Nack, SSRC: 2, Seq: 65530}, {Type: Nack, SSRC: 2, Seq: 65531}, {Type: Nack, SSRC: 2, Seq: 10}, {Type: Nack, SSRC: 2, Seq: 11},
		{Type: KeyframeRequest, SSRC: 2}, {Type: KeyframeRequest, FIR: true, Sender: 1, Seq: 7, SSRC: 3},
	}
	if diff := cmp.Diff(want, slices.Collect(Messages(append(theirs, more...)))); diff != "" {
		t.Error(diff)
	}
}

func TestAReportShowsTheRoundTrip(t *testing.T) {
	r := NewReceiver(Audio, SpeakerFormats)
	theirClock := epoch.Add(-90 * time.Second)
	r.NoteReport(theirClock, Message{SSRC: 1, Reading: Reading{NTP: NTPAt(epoch)}})
	report := r.Report(theirClock.Add(700 * time.Millisecond))
	if trip, ok := report.RTT(epoch.Add(790 * time.Millisecond)); !ok || trip.Round(time.Millisecond) != 90*time.Millisecond {
		t.Errorf("round trip = %v, %v; want 90ms", trip, ok)
	}
	if at := epoch.Add(123456789); NTPAt(at).Time().Sub(at).Abs() > 1 {
		t.Errorf("%v came back as %v", at.UTC(), NTPAt(at).Time().UTC())
	}
}

func TestPionReadsOurTransportFeedback(t *testing.T) {
	const extension = 5
	var arrivals Arrivals
	want := map[uint16]time.Duration{}
	for _, a := range []struct {
		seq uint16
		ms  time.Duration
	}{{65533, 0}, {65535, 9}, {65534, 12}, {2, 30}, {9, 131}} {
		header := rtp.Header{Version: 2}
		_ = header.SetExtension(1, []byte{1, 2, 3})
		_ = header.SetExtension(extension, be.AppendUint16(nil, a.seq))
		raw, _ := header.Marshal()
		p, _ := parse(raw, 0)
		arrivals.Record(epoch.Add(a.ms*time.Millisecond), p, extension)
		want[a.seq] = a.ms * time.Millisecond
	}

	var feedback rtcp.TransportLayerCC
	if err := feedback.Unmarshal(arrivals.AppendFeedback(nil, 1, 2)); err != nil {
		t.Fatal(err)
	}
	got, seq, deltas := map[uint16]time.Duration{}, feedback.BaseSequenceNumber, feedback.RecvDeltas
	at := -time.Duration(deltas[0].Delta) * time.Microsecond
	for _, chunk := range feedback.PacketChunks {
		for _, symbol := range chunk.(*rtcp.StatusVectorChunk).SymbolList {
			if symbol != rtcp.TypeTCCPacketNotReceived {
				at, deltas = at+time.Duration(deltas[0].Delta)*time.Microsecond, deltas[1:]
				got[seq] = at
			}
			seq++
		}
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
	if again := arrivals.AppendFeedback(nil, 1, 2); len(again) > 0 {
		t.Error("the same packets were reported twice")
	}
}
