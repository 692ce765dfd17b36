package relay

import (
	"encoding/binary"
	"image"
	"slices"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// This file gives a test guest a camera like a browser's or an encoder's: VP8 at 30 frames/s, in one or more layers, through a pacer.

const (
	ridExtension    = 10
	firstCameraSSRC = 1000
	cameraInterval  = 33 * ms
	// longestRepair is the age at which the uplink's second round of repair may still be under way.
	longestRepair = 450 * ms
)

// An encoding is one layer of a camera.
type encoding struct {
	rid         string // empty without simulcast
	size        image.Point
	kbps, every int // it has every so many of the camera's frames
	keyBytes    int
}

var (
	low    = encoding{"l", image.Pt(320, 180), 110, 2, 4_000}
	middle = encoding{"m", image.Pt(640, 360), 350, 1, 15_000}
	high   = encoding{"h", image.Pt(1280, 720), 1100, 1, 60_000}
)

type camera struct {
	guest    *guest
	layers   []*cameraLayer
	frame    int
	keyEvery int  // frames; 0 for only on request
	perLayer bool // a request brings a keyframe only in the layer that it names
	kbps     int  // of the pacer
	credit   int  // bytes
	turn     int
	keys     map[*end]*srtp.Context
	sendsTo  *end
}

type cameraLayer struct {
	encoding
	ssrc       uint32
	seq        uint16
	frames     uint32
	stopped    bool
	key        bool // the next frame is one
	queue      [][]byte
	sent       map[uint16][]byte
	timeOffset uint32
}

// A mark follows the VP8 headers in every payload of a camera.
type mark struct {
	Height      uint16
	Key         bool
	Part, Parts uint16
	Frame       uint32 // counted in its layer
	Captured    clock.Time
}

const vp8Headers = 11 // the descriptor, the frame tag, the start code and the size

func readMark(payload []byte) (m mark) {
	_, _ = binary.Decode(payload[vp8Headers:], binary.BigEndian, &m)
	return m
}

// newRealCell returns a cell whose room is real, and whose guests can receive VP8.
func newRealCell(c *cell) *cell {
	offer := *testOffer
	offer.Formats.Camera, offer.Formats.SlotVideo = both, both
	c.real, c.offer = true, func() *rtc.Offer { return &offer }
	return c
}

// joinWithCamera seats a guest whose video has these layers, in the order of their offer.
func (c *cell) joinWithCamera(link wire, encodings ...encoding) *camera {
	cam := &camera{keyEvery: 60, kbps: 4000, keys: map[*end]*srtp.Context{}}
	var rids []string
	for i, e := range encodings {
		cam.layers = append(cam.layers, &cameraLayer{
			encoding: e, ssrc: firstCameraSSRC + uint32(i), seq: 65000, timeOffset: c.random.Uint32(), sent: map[uint16][]byte{},
		})
		rids = append(rids, e.rid)
	}
	plain := c.offer
	c.offer = func() *rtc.Offer {
		offer := *plain()
		if rids[0] != "" {
			offer.Simulcast = rtc.NewSimulcast(ridExtension, 0, rids...)
		}
		return &offer
	}
	cam.guest, c.offer = c.join(link), plain
	cam.guest.camera = cam
	for relay, e := range cam.guest.ends {
		secret := rtc.Secret{byte(cam.guest.id), byte(relay)}
		cam.keys[e], _ = srtp.CreateContext(secret[:16], secret[32:44], srtp.ProtectionProfileAeadAes128Gcm)
	}
	return cam
}

func (cam *camera) layer(e encoding) *cameraLayer {
	return cam.layers[slices.IndexFunc(cam.layers, func(l *cameraLayer) bool { return l.encoding == e })]
}

func (cam *camera) step(age time.Duration) {
	e, now := cam.guest.active, cam.guest.cell.now
	moved := e != cam.sendsTo
	for _, l := range cam.layers {
		if moved {
			l.key, l.queue, cam.sendsTo = true, nil, e
		}
		if age%time.Second == 0 && !l.stopped {
			e.sendRTCP(rtc.AppendSenderReport(nil, l.ssrc, rtc.Reading{NTP: rtc.NTPAt(now), Time: uint32(rtc.VP8.Ticks(now)) + l.timeOffset}))
		}
		if age%cameraInterval == 0 {
			cam.encode(l, now)
		}
	}
	if age%cameraInterval == 0 {
		cam.frame++
	}
	cam.credit = min(cam.credit, 0) + cam.kbps/8
	for idle := 0; cam.credit > 0 && idle < len(cam.layers); idle++ {
		cam.turn++
		if l := cam.layers[cam.turn%len(cam.layers)]; len(l.queue) > 0 {
			e.send(l.queue[0])
			cam.credit, l.queue, idle = cam.credit-len(l.queue[0]), l.queue[1:], -1
		}
	}
}

func (cam *camera) encode(l *cameraLayer, now clock.Time) {
	l.key = l.key || l.stopped || cam.keyEvery > 0 && cam.frame%cam.keyEvery == 0
	if l.stopped || !l.key && cam.frame%l.every != 0 {
		return
	}
	size := l.kbps * l.every * int(cameraInterval/ms) / 8
	if cam.keyEvery > 0 {
		size -= l.keyBytes * l.every / cam.keyEvery
	}
	if l.key {
		size = l.keyBytes
	}
	m := mark{Height: uint16(l.size.Y), Key: l.key, Parts: uint16(1 + size/rtc.MaxPayload), Frame: l.frames, Captured: now}
	for l.key, l.frames = false, l.frames+1; m.Part < m.Parts; m.Part++ {
		p := rtp.Packet{Payload: make([]byte, size/int(m.Parts)), Header: rtp.Header{
			Version: 2, PayloadType: vp8Type, SSRC: l.ssrc, SequenceNumber: l.seq,
			Timestamp: uint32(rtc.VP8.Ticks(now)) + l.timeOffset, Marker: m.Part == m.Parts-1,
		}}
		if m.Part == 0 {
			p.Payload[0] = 0x10
			binary.LittleEndian.PutUint32(p.Payload[7:], uint32(l.size.X|l.size.Y<<16))
		}
		if !m.Key {
			p.Payload[1] = 1
		}
		if m.Key && l.rid != "" { // Other packets are known by their SSRC.
			_ = p.SetExtension(ridExtension, []byte(l.rid))
		}
		_, _ = binary.Encode(p.Payload[vp8Headers:], binary.BigEndian, m)
		plain, _ := p.Marshal()
		sealed, err := cam.keys[cam.sendsTo].EncryptRTP(nil, plain, nil)
		if err != nil {
			cam.guest.cell.Fatal(err)
		}
		l.sent[l.seq], l.queue, l.seq = sealed, append(l.queue, sealed), l.seq+1
	}
}

func (cam *camera) receiveNACK(e *end, m rtc.Message) {
	l := cam.layers[m.SSRC-firstCameraSSRC]
	if queued := int(l.seq-m.Seq) <= len(l.queue); e == cam.sendsTo && !queued && l.sent[m.Seq] != nil {
		e.send(l.sent[m.Seq])
	}
}

func (cam *camera) receiveKeyframeRequest(ssrc uint32) {
	for _, l := range cam.layers {
		l.key = l.key || !cam.perLayer || l.ssrc == ssrc
	}
}

// shown returns the frames of the first seat that a listener has got on their present connection. It fails the test unless
// they have no gap in their numbers, all decode, and run forward. Those that may still be on their way are left out.
// A mute leaves the holes of that moment unfilled, so the frames from the first of them up to the mute are left out too.
func (g *guest) shown() (frames []mark) {
	c := g.cell
	c.Helper()
	packets := slices.SortedFunc(slices.Values(g.active.got[rtc.Video]), func(a, b rtc.Packet) int { return int(a.Seq - b.Seq) })
	var cutShort clock.Time // by a mute
	for i, p := range packets {
		m := readMark(p.Payload)
		if i == 0 {
			frames = append(frames, m)
			continue
		}
		last := readMark(packets[i-1].Payload)
		if p.Seq != packets[i-1].Seq+1 && g.down != clean && c.now.Sub(last.Captured) < rtc.Patience {
			break
		}
		j, _ := slices.BinarySearch(c.mutes, m.Captured)
		if p.Seq != packets[i-1].Seq+1 && j < len(c.mutes) && c.mutes[j].Sub(last.Captured) < longestRepair {
			cutShort = c.mutes[j]
		}
		if m.Captured <= cutShort {
			continue
		}
		continues := m.Height == last.Height && m.Frame == last.Frame && m.Part == last.Part+1
		// A slot that is muted or suspended stops at once, even within a frame.
		ended := last.Part == last.Parts-1 || m.Captured.Sub(last.Captured) > videoPause
		follows := last.Captured > cutShort && m.Height == last.Height && m.Frame == last.Frame+1
		opens := m.Part == 0 && ended && (m.Key || follows)
		forward := m.Captured >= last.Captured && int32(p.Time-packets[i-1].Time) > 0
		if p.Seq != packets[i-1].Seq+1 || !continues && (!opens || !forward) {
			c.Fatalf("packet %d is %+v, after packet %d, which is %+v", p.Seq, m, packets[i-1].Seq, last)
		}
		if opens {
			frames = append(frames, m)
		}
	}
	return frames
}

// longestFreeze returns the longest step between frames that were captured since a time, and from the last to now.
func (c *cell) longestFreeze(frames []mark, since clock.Time) (longest time.Duration) {
	for _, f := range append(frames, mark{Captured: c.now.Add(-2 * lossy.delay)}) {
		longest, since = max(longest, f.Captured.Sub(since)), max(since, f.Captured)
	}
	return longest
}

// aim sets the target of a listener's first slot.
func (g *guest) aim(target int) {
	g.active.relay.core.byAddr[g.active.addr].listener.videos[0].target = target
}

// expectHeight fails unless the last frame that a listener has got of the first seat is recent, and of some layer.
func (g *guest) expectHeight(e encoding) {
	g.cell.Helper()
	frames := g.shown()
	if last := frames[len(frames)-1]; int(last.Height) != e.size.Y || g.cell.now.Sub(last.Captured) > 700*ms {
		g.cell.Fatalf("the listener's last frame has %d lines and is %v old, want %d", last.Height, g.cell.now.Sub(last.Captured), e.size.Y)
	}
}

// A tile is a mixer's subscription, which keeps the video of the first seat.
type tile struct {
	*testSubscriber
	packets []mark
}

func (r *testRelay) tile(scope trunk.Scope, since clock.Time, e encoding) *tile {
	t := &tile{testSubscriber: &testSubscriber{relay: r}}
	t.subscriber = newSubscriber(t.testSubscriber)
	t.deliver = func(run trunk.Run) {
		for p := range run.Packets() {
			if run.Speaker == room.Host && p.Video {
				t.packets = append(t.packets, readMark(p.Payload))
			}
		}
	}
	r.core.attach(t.subscriber)
	t.ask(trunk.Request{Verb: trunk.Subscribe, Room: testRoom, Scope: scope, Since: since.Add(r.core.lead), Wants: tileFor(e)})
	return t
}

func tileFor(e encoding) trunk.Wants {
	return trunk.Wants{{Width: uint16(e.size.X - 8), Height: uint16(e.size.Y - 8)}}
}

// decodable returns the frames of a layer that the mixer can decode. It needs a link that keeps packets in order.
func (t *tile) decodable(e encoding) (frames []mark) {
	var last mark
	for _, m := range t.packets {
		if int(m.Height) != e.size.Y {
			continue
		}
		continues := last.Height != 0 && m.Frame == last.Frame && m.Part == last.Part+1
		follows := last.Height != 0 && m.Frame == last.Frame+1 && last.Part == last.Parts-1
		if continues || m.Part == 0 && (m.Key || follows) {
			if last = m; m.Part == m.Parts-1 {
				frames = append(frames, m)
			}
		}
	}
	return frames
}
