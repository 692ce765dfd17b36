package relay

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/relay/downlink"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const vp8Type = 120

var (
	onlyH264 = rtc.SpeakerFormats.Camera
	onlyVP8  = rtc.VideoFormats{rtc.VP8: {Type: vp8Type}}
	both     = rtc.VideoFormats{rtc.H264: onlyH264[rtc.H264], rtc.VP8: onlyVP8[rtc.VP8]}
)

func TestARoomsClientsMeetOnACodecWhoeverJoinedFirst(t *testing.T) {
	type client struct{ sends, receives rtc.VideoFormats }
	chromium, firefox, app, encoder := client{both, both}, client{onlyVP8, onlyVP8}, client{onlyH264, onlyH264}, client{sends: onlyH264}
	for want, clients := range map[string][]client{
		"[]":                                     {chromium, chromium, encoder},
		"[{1 VP8 []}]":                           {chromium, firefox},
		"[{2 VP8 []}]":                           {firefox, chromium},
		"[{1 H264 []}]":                          {chromium, app},
		"[{1 H264 [2]} {3 VP8 []}]":              {encoder, firefox, chromium},
		"[{1 VP8 [3]} {2 VP8 [3]} {3 H264 [2]}]": {chromium, firefox, app},
	} {
		c := newCell(t)
		for i, client := range clients {
			o := trunk.Offer{Room: testRoom, Speaker: room.Host}
			if i > 0 {
				o.Speaker = c.change(room.Invite, 0).Speaker
			}
			c.change(room.Join, o.Speaker)
			for _, r := range c.relays {
				offer := &rtc.Offer{Formats: rtc.Formats{Camera: client.sends, SlotVideo: client.receives}, PreferredVideo: rtc.VP8}
				if _, err := r.core.admit(c.now, o, offer, rtc.NewCredentials()); err != nil {
					t.Fatal(err)
				}
			}
		}
		for c.lead = range c.relays {
			c.announce()
			if got := fmt.Sprint(c.relays[c.lead].core.reportPresence().Codecs[testRoom]); got != want {
				t.Errorf("the %s chooses %s, want %s", relayNames[c.lead], got, want)
			}
		}
	}
}

func TestASlotStaysDecodableWhenItsSourceChangesCodec(t *testing.T) {
	c := newCell(t)
	sender, able, unable := c.join(clean), c.join(clean), c.join(clean)
	s := c.relays[primary].core.roomsByID[testRoom]
	for seat := range 2 {
		conn := s.seats[seat].conn
		conn.formats.Camera, conn.formats.SlotVideo = both, both
		conn.listener.link = downlink.New(&s.core.outbox, conn.listener, &conn.formats)
		s.noteOffer(seat, &rtc.Offer{Formats: s.seats[seat].conn.formats, PreferredVideo: rtc.VP8})
	}
	c.run(time.Second)

	// The sender pauses its H.264 for a second of VP8, with a picture id, a TL0PICIDX and a TID in each descriptor.
	e, vp8Frames := sender.active, 15
	sender.active = nil
	for n := range vp8Frames {
		h := rtc.Header{SSRC: rtc.VideoSSRC, Type: vp8Type, Seq: e.seq[rtc.Video], Time: uint32(rtc.VP8.Ticks(c.now)), Marker: true}
		e.send(e.cipher.SealRTP(nil, h, []byte{0x90, 0xe0, 0x80, byte(n), byte(n), 0x20, byte(min(n, 1)), 'v'}, 0))
		e.seq[rtc.Video]++
		c.run(66 * ms)
	}
	if got := fmt.Sprint(s.chooseCodecs()[0]); got != "{1 H264 [3]}" {
		t.Errorf("while the sender sends VP8, its choice is %s", got)
	}
	sender.move(primary)
	c.run(time.Second)

	for listener, want := range map[*guest][]uint8{able: {96, vp8Type, 96}, unable: {96}} {
		var types []uint8
		got := listener.ends[primary].got[rtc.Video]
		for i, p := range got {
			changed := i == 0 || p.Type != got[i-1].Type
			codec, _ := both.Find(p.Type)
			if i > 0 && p.Seq != got[i-1].Seq+1 || changed && !rtc.StartsKeyframe(codec, p.Payload) {
				t.Fatalf("speaker %d: packet %d follows a gap, or changes codec without a keyframe", listener.id, p.Seq)
			}
			if codec == rtc.VP8 && (p.Payload[0] != 0x10 || !bytes.Equal(p.Payload[2:], []byte("v"))) {
				t.Fatalf("a VP8 payload arrived as %x", p.Payload)
			}
			types = append(types, p.Type)
		}
		if types = slices.Compact(types); !slices.Equal(types, want) {
			t.Errorf("speaker %d got payload types %v, want %v", listener.id, types, want)
		}
	}
}
