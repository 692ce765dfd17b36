package speaker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// slotPackets returns two packets for each letter: K is a keyframe and d a delta frame of speaker 1, and N and e those of speaker 2.
func slotPackets(frames string) (packets []rtc.Packet) {
	for i, letter := range frames {
		types, who := [2]byte{1, 1}, uint32(1)
		if letter == 'K' || letter == 'N' {
			types = [2]byte{7, 5}
		}
		if letter == 'N' || letter == 'e' {
			who = 2
		}
		for j, unit := range types {
			h := rtc.Header{Seq: rtc.Seq(len(packets)), Time: uint32(i-2) * 3600, CSRC: who, Marker: j == 1}
			packets = append(packets, rtc.Packet{Header: h, Payload: []byte{unit, byte('0' + i)}})
		}
	}
	return packets
}

func TestAListenerGetsOnlyVideoThatDecodes(t *testing.T) {
	for name, c := range map[string]struct {
		frames  string
		order   []int
		refused byte
		want    string
		asks    bool
	}{
		"in order":           {"Kdd", []int{0, 1, 2, 3, 4, 5}, 0, "0@0s 1@40ms 2@80ms", false},
		"repaired":           {"Kdd", []int{0, 2, 3, 5, 4, 1}, 0, "0@0s 1@40ms 2@80ms", false},
		"lost":               {"KddK", []int{0, 1, 3, 4, 5, 6, 7}, 0, "0@0s 3@120ms", false},
		"lost for good":      {"Kdd", []int{0, 1, 4, 5}, 0, "0@0s", true},
		"half a keyframe":    {"Kd", []int{1, 2, 3}, 0, "", true},
		"not taken":          {"Kdd", []int{0, 1, 2, 3, 4, 5}, '1', "0@0s", true},
		"another's delta":    {"Ke", []int{0, 1, 2, 3}, 0, "0@0s", true},
		"another, mid-frame": {"KdNe", []int{0, 1, 2, 4, 5, 6, 7}, 0, "0@0s 2@0s 3@40ms", false},
	} {
		now, packets := clock.Time(time.Hour), slotPackets(c.frames)
		var got []string
		take := func(h Heard) bool {
			number := h.Data[len(h.Data)-1]
			if number != c.refused {
				got = append(got, fmt.Sprintf("%c@%v", number, h.Time.Sub(now.UTC())))
			}
			return number != c.refused
		}
		a := newAssembler(now, rtc.Video, packets[c.order[0]].Seq, new(playhead))
		for _, i := range c.order {
			a.add(now, packets[i])
			a.release(now, take)
		}
		later := now.Add(rtc.Patience)
		if a.release(later, take); strings.Join(got, " ") != c.want || a.wantsKeyframe(later) != c.asks || a.wantsKeyframe(later) {
			t.Errorf("%s: got %q; want %q, and a request for a keyframe: %v", name, got, c.want, c.asks)
		}
	}
}

func TestAListenerGetsNothingTwiceAcrossAMove(t *testing.T) {
	video := slotPackets("KddKdddK")
	audio := func(sounds string, from uint32) (packets []rtc.Packet) {
		for i := range sounds {
			h := rtc.Header{Seq: rtc.Seq(i), Time: from + uint32(i)*160, CSRC: 1}
			packets = append(packets, rtc.Packet{Header: h, Payload: []byte{sounds[i]}})
		}
		return packets
	}
	for name, c := range map[string]struct {
		kind   rtc.Kind
		relays [][]rtc.Packet
		want   string
	}{
		"the same keyframe":     {rtc.Video, [][]rtc.Packet{video[:10], video[6:]}, "01234567"},
		"an older keyframe":     {rtc.Video, [][]rtc.Packet{video[:10], video}, "01234567"},
		"a newer keyframe":      {rtc.Video, [][]rtc.Packet{video[:4], video[6:]}, "0134567"},
		"two moves":             {rtc.Video, [][]rtc.Packet{video[:12], video[6:8], video[6:]}, "01234567"},
		"later timestamps":      {rtc.Audio, [][]rtc.Packet{audio("abcd", 0), audio("bcdef", 500)}, "abcdef"},
		"earlier timestamps":    {rtc.Audio, [][]rtc.Packet{audio("abcd", 900), audio("bcdef", 160)}, "abcdef"},
		"a packet that we lost": {rtc.Audio, [][]rtc.Packet{audio("acd", 160), audio("abcde", 0)}, "acde"},
		"silence":               {rtc.Audio, [][]rtc.Packet{audio("....", 0), audio("....", 320)}, "......"},
	} {
		var head playhead
		var got []byte
		var last time.Time
		for _, packets := range c.relays {
			now := clock.Time(time.Hour)
			a := newAssembler(now, c.kind, packets[0].Seq, &head)
			for _, p := range packets {
				a.add(now, p)
			}
			a.release(now, func(h Heard) bool {
				if !h.Time.After(last) {
					t.Errorf("%s: the time goes back after %s", name, got)
				}
				got, last = append(got, h.Data[len(h.Data)-1]), h.Time
				return true
			})
		}
		if string(got) != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAListenerThatWritesNothingSendsBeacons(t *testing.T) {
	for writes, want := range map[bool]rtc.Seq{false: 10, true: 0} {
		samples, l := make(chan Sample, 1), &loop{wakes: []clock.Time{never}, now: epoch, wall: epoch.UTC()}
		s := newSpeaker(t.Context(), nil, l, Config{
			Control: []string{"unused"}, Link: perfect{}, Observer: Unobserved{},
			Encoder: &Encoder{Samples: samples}, Listener: func(Heard) bool { return true },
		})
		s.active = newConnection(s, room.Assignment{}, never)
		s.active.cipher, _ = rtc.NewCiphers(rtc.Secret{})
		for age := time.Duration(0); age < time.Second; age += splice {
			if writes {
				samples <- Sample{DTS: age, PTS: age, Payloads: [][]byte{{1}}}
			}
			s.forward(epoch.Add(age))
		}
		if got := s.active.uplink.fecSeq; got != want {
			t.Errorf("writing %v, it sends %d beacons in a second", writes, got)
		}
	}
}
