package avc_test

import (
	"bytes"
	"slices"
	"testing"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/media/avc/avctest"
)

const source = "testsrc2=320x180:r=30"

// listen returns the payloads that a listener gets who starts at the first keyframe from some frame on.
func listen(s avctest.Stream, from int) (payloads [][]byte) {
	var in avc.Ingress
	in.UseSets(s.Offered)
	for n, packets := range s.Frames {
		for _, p := range packets {
			if key := in.Take(&p); payloads == nil && (!key || n < from) {
				continue
			}
			for part := avc.FirstPart(p.Payload, payloads == nil); part >= 0; part-- {
				payload, _ := avc.Part(p.Payload, p.Marker, part)
				payloads = append(payloads, bytes.Clone(payload))
			}
		}
	}
	return payloads
}

func TestAListenerWhoStartsLateEndsWithTheSamePictures(t *testing.T) {
	for name, style := range avctest.Styles {
		s := style.Encode(t, source, 130)
		all, late := avctest.Decode(t, listen(s, 0)), avctest.Decode(t, listen(s, 45))
		if len(all) != 130 || len(late) < 40 || !slices.EqualFunc(all[len(all)-30:], late[len(late)-30:], bytes.Equal) {
			t.Errorf("%s: one listener decodes %d frames and the other %d, or their last second differs", name, len(all), len(late))
		}
	}
}

func TestABrowsersPacketsAreNotChangedWhateverIsLostOrLate(t *testing.T) {
	packets := slices.Concat(avctest.Style{}.Encode(t, source, 65).Frames...)
	for lost := range packets[:len(packets)-5] {
		var in avc.Ingress
		arrivals := slices.Insert(slices.Delete(slices.Clone(packets), lost, lost+1), lost+5, packets[lost])
		for _, sent := range arrivals {
			p := sent
			key := in.Take(&p)
			if key != (avc.FindSPS(sent.Payload) != nil) || !bytes.Equal(p.Payload, sent.Payload) || p.Time != sent.Time {
				t.Fatalf("with packet %d late, packet %d is changed, or is wrongly a key (%v)", lost, p.Seq, key)
			}
		}
	}
}

func TestBFramesGetTheTimesOfThePicturesThatADecoderYields(t *testing.T) {
	const start = 1<<32 - 10*avctest.FrameTicks // The timestamps wrap.
	p, b := []byte{0x41, 0b1_00110_00}, []byte{0x01, 0b1_00111_00}
	var in avc.Ingress
	take := func(seq, frame int) int {
		packet := avc.Packet{Seq: int64(seq), Time: uint32(start + frame*avctest.FrameTicks), Marker: true, Payload: b}
		if frame%4 == 0 {
			packet.Payload = p
		}
		in.Take(&packet)
		return int(int32(packet.Time - start))
	}
	var times []int
	for seq, frame := range []int{0, 4, 2, 1, 3, 8, 6, 5, 7, 12, 10, 9, 11, 16, -1, 13, 15} {
		if frame >= 0 {
			times = append(times, take(seq, frame))
		}
		if seq > 6 && seq < 14 && times[seq] != (seq-2)*avctest.FrameTicks {
			t.Errorf("frame %d is decoded at %d", frame, times[seq])
		}
	}
	if times = slices.Insert(times, 14, take(14, 14)); !slices.IsSorted(times) {
		t.Errorf("with a retransmission, the times are %v", times)
	}
	if got := take(17, -4000); got != -4000*avctest.FrameTicks {
		t.Errorf("a jump of the sender's clock is hidden: %d", got)
	}
}

func FuzzIngress(f *testing.F) {
	f.Add([]byte{0x67, 0x42, 0xC0, 0x1F, 0xDA, 0x02, 0x80, 0xF6, 0x80},
		[]byte{0x68, 0xce}, []byte{0x78, 0, 5, 6, 6, 1, 0x84, 0x80, 0, 2, 0x41, 0x9a})
	f.Add([]byte{30, 0, 1, 0x67, 1}, []byte{0x7c}, []byte{0x78, 0, 0, 1})
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		var in avc.Ingress
		for seq, payload := range [][]byte{a, b, c, a, c} {
			p := avc.Packet{Seq: int64(seq), Time: uint32(seq / 2), Marker: seq%2 == 1, Payload: payload}
			in.Take(&p)
			_, _ = avc.Join([][]byte{p.Payload, payload})
			for part := avc.FirstPart(p.Payload, true); part >= 0; part-- {
				if sent, _ := avc.Part(p.Payload, p.Marker, part); len(sent) > max(len(payload), 1200) {
					t.Errorf("a payload of %d bytes became one of %d", len(payload), len(sent))
				}
			}
		}
	})
}
