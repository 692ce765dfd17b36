package rtc

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

const ms = time.Millisecond

func clearPacket(h Header, payload []byte) Packet {
	p, _ := parse(append(h.append(nil, false), payload...), h.Seq)
	return p
}

// An arrival is a video packet of the frame captured at 100 ms times frame.
type arrival struct {
	at    time.Duration
	seq   Seq
	frame uint32
	last  bool
}

// requests plays arrivals to a Receiver with a round trip of 100 ms, and returns
// what it asks for until the end, as "ms:[seqs]".
func requests(end time.Duration, arrivals ...arrival) string {
	return requestsOver(100*ms, end, arrivals...)
}

func requestsOver(rtt, end time.Duration, arrivals ...arrival) string {
	var asked []string
	r := NewReceiver(Video, SpeakerFormats)
	for t := time.Duration(0); t < end; t += ms {
		for ; len(arrivals) > 0 && arrivals[0].at == t; arrivals = arrivals[1:] {
			a := arrivals[0]
			r.Receive(epoch.Add(t), clearPacket(Header{Seq: a.seq, Time: 9000 * a.frame, Marker: a.last, SSRC: 1}, nil), func(Packet) {})
		}
		if missing := r.Missing(epoch.Add(t), rtt, nil); len(missing) > 0 {
			asked = append(asked, fmt.Sprintf("%d:%v", t/ms, missing))
		}
	}
	return strings.Join(asked, " ")
}

func TestWhatIsAskedForAndWhen(t *testing.T) {
	for _, c := range []struct {
		name, got, want string
	}{
		{"reordering is waited for",
			requests(100*ms, arrival{0, 0, 0, false}, arrival{1 * ms, 2, 0, true}, arrival{15 * ms, 1, 0, false}), ""},
		{"a gap is asked for in pairs, until it is filled",
			requests(500*ms, arrival{0, 0, 0, false}, arrival{0, 2, 0, true}, arrival{200 * ms, 1, 0, false}),
			"18:[1] 22:[1] 136:[1] 140:[1] 235:[3] 239:[3]"},
		{"on a long path, a pair is spread over the round trip",
			requestsOver(240*ms, 450*ms, arrival{0, 0, 0, false}, arrival{0, 2, 0, true}),
			"18:[1] 138:[1] 235:[3] 276:[1] 355:[3] 396:[1]"},
		{"a frame with no end shows its lost tail",
			requests(100*ms, arrival{0, 0, 0, false}), "18:[1] 22:[1]"},
		{"an overdue frame gets one pair of requests",
			requests(900*ms, arrival{0, 0, 0, true}, arrival{100 * ms, 1, 1, true}, arrival{200 * ms, 2, 2, true}),
			"332:[3] 336:[3]"},
		{"so does what may have come before the first packet",
			requests(500*ms, arrival{0, 2, 0, true}), "18:[0 1] 22:[0 1] 235:[3] 239:[3]"},
		{"and a second frame, which is overdue by the slowest rate",
			requests(900*ms, arrival{0, 0, 0, true}), "235:[1] 239:[1]"},
		{"and before any that an opening burst brings out of order",
			requests(20*ms, arrival{0, 21, 0, true}, arrival{0, 12, 0, false}), "18:[5 6 7 8 9 10 11 13 14 15 16 17 18 19 20]"},
		{"an outage is not asked for, but for the frame that was overdue",
			requests(2500*ms, arrival{0, 0, 0, true}, arrival{2000 * ms, 60, 30, true}), "235:[1] 239:[1] 2235:[61] 2239:[61]"},
		{"an opening burst may come in any order",
			requests(30*ms, arrival{0, 11, 0, true}, arrival{ms, 2, 0, false}, arrival{ms, 9, 0, false}, arrival{2 * ms, 0, 0, false}),
			"18:[4 5 6 7 8 10] 19:[1 3] 22:[4 5 6 7 8 10] 23:[1 3]"},
	} {
		if c.got != c.want {
			t.Errorf("%s: asked %q, want %q", c.name, c.got, c.want)
		}
	}
}

func TestAHoleIsGivenUp(t *testing.T) {
	arrivals := []arrival{{0, 0, 0, false}, {0, 2, 0, true}}
	if soon, ever := requests(Patience+ms, arrivals...), requests(5*Patience, arrivals...); soon != ever {
		t.Errorf("asked %q within Patience, but %q in all", soon, ever)
	}
}

// Whatever is lost, repeated or reordered, each packet that arrives, or is the
// only one missing under a parity that arrives, comes up once and intact.
func TestParityRebuildsASingleLoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := NewReceiver(Video, SpeakerFormats)
		seq := Seq(rapid.IntRange(65500, 65540).Draw(t, "first"))
		r.Receive(epoch, clearPacket(Header{Seq: seq, SSRC: 1}, nil), func(Packet) {})
		r.Receive(epoch, clearPacket(Header{Type: SpeakerFormats.FEC}, nil), func(Packet) {})

		var parity FEC
		for frame := range uint32(4) {
			var wire []Packet
			want, got := map[Header]string{}, map[Header]string{}
			payloads := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 40), 1, 5).Draw(t, "payloads")
			for i, payload := range payloads {
				seq++
				h := Header{Seq: seq, Time: frame, SSRC: 1, Type: 96, Marker: i == len(payloads)-1}
				parity.Add(h, payload, 0)
				wire, want[h] = append(wire, clearPacket(h, payload)), string(payload)
			}
			wire = append(wire, clearPacket(Header{Type: SpeakerFormats.FEC, SSRC: 2, CSRC: 1}, parity.Take()))
			wire = rapid.Permutation(wire).Draw(t, "order")[1:]
			for _, p := range append(wire, wire[0]) {
				r.Receive(epoch, p, func(p Packet) {
					if _, twice := got[p.Header]; twice {
						t.Fatalf("packet %d came up twice", p.Seq)
					}
					got[p.Header] = string(p.Payload)
				})
			}
			if diff := cmp.Diff(want, got); diff != "" {
				t.Fatal(diff)
			}
		}
	})
}

func TestNoPacketOfAShuffledOpeningIsDropped(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		burst := make([]Seq, 60)
		for i := range burst {
			burst[i] = 1000 + Seq(i)
		}
		r, got := NewReceiver(Video, SpeakerFormats), 0
		for _, seq := range rapid.Permutation(burst).Draw(t, "order") {
			r.Receive(epoch, clearPacket(Header{Seq: seq, SSRC: 1}, nil), func(Packet) { got++ })
		}
		if lost := r.Report(epoch).Lost; got != len(burst) || lost != 0 {
			t.Fatalf("%d of %d came up, and %d are reported lost", got, len(burst), lost)
		}
	})
}

func TestALostOpeningIsAskedForUntilItComes(t *testing.T) {
	for _, certain := range []bool{false, true} {
		r, asks := NewReceiver(Video, SpeakerFormats), 0
		r.Receive(epoch, clearPacket(Header{Seq: 1000, SSRC: 1, Marker: true}, nil), func(Packet) {})
		if certain {
			r.NoOpening(epoch, 1000)
		}
		for now := epoch; now < epoch.Add(Patience/2); now = now.Add(time.Millisecond) {
			if slices.Contains(r.Missing(now, 100*time.Millisecond, nil), 999) {
				asks++
			}
		}
		if again := asks > 2; again != certain {
			t.Errorf("it was asked for %d times; certain is %v", asks, certain)
		}
	}
}

func TestRTXFillsAHoleAndItsPaddingIsIgnored(t *testing.T) {
	r := NewReceiver(Video, Formats{Media: [Kinds]uint8{Video: 96}, Camera: VideoFormats{H264: {96, 99}}})
	var got []string
	for _, p := range []Packet{
		clearPacket(Header{Seq: 700, SSRC: 2, Type: 99}, nil),
		clearPacket(Header{Seq: 65535, SSRC: 1, Type: 96}, []byte("a")),
		clearPacket(Header{Seq: 65537, SSRC: 1, Type: 96}, []byte("c")),
		clearPacket(Header{Seq: 701, SSRC: 2, Type: 99}, []byte("\x00\x00b")),
		clearPacket(Header{Seq: 702, SSRC: 2, Type: 99}, []byte("\xff\xffa")),
	} {
		r.Receive(epoch, p, func(p Packet) { got = append(got, fmt.Sprint(p.SSRC, p.Type, p.Seq, " ", string(p.Payload))) })
	}
	if diff := cmp.Diff([]string{"1 96 65535 a", "1 96 65537 c", "1 96 65536 b"}, got); diff != "" {
		t.Error(diff)
	}
}

func TestRedundancyFillsAHoleAndStillCountsAsLoss(t *testing.T) {
	r := NewReceiver(Audio, SpeakerFormats)
	sound := func(seq Seq) []byte { return bytes.Repeat([]byte{byte(seq)}, 160) }
	var got []Seq
	for _, seq := range []Seq{1, 2, 4, 6, 5} {
		payload := AppendRED(nil, 0, sound(seq), REDBlock{sound(seq - 1), 160})
		h := Header{Seq: seq, Time: 160 * uint32(seq), SSRC: 1, Type: SpeakerFormats.RED}
		r.Receive(epoch, clearPacket(h, payload), func(p Packet) {
			if p.Type != 0 || p.Time != 160*uint32(p.Seq) || !bytes.Equal(p.Payload, sound(p.Seq)) {
				t.Errorf("packet %d came up as %+v", p.Seq, p)
			}
			got = append(got, p.Seq)
		})
	}
	if diff := cmp.Diff([]Seq{0, 1, 2, 3, 4, 5, 6}, got); diff != "" {
		t.Error(diff)
	}
	if lost := r.Report(epoch).Lost; lost != 2 {
		t.Errorf("%d reported lost, want 2: packets 0 and 3, but not 5, which was only late", lost)
	}
}
