package align

import (
	"encoding/binary"
	"errors"
	"image"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/capture"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

const cameraInterval = second / 30

// A layered is a picture of a simulcast camera: which layer it is from, and which of the camera's frames it is.
type layered struct{ height, frame int }

// layeredCodec reads frames of one VP8 packet each.
type layeredCodec struct {
	codec
	count uint32
}

func (*layeredCodec) NewVideoDecoder() media.VideoDecoder { return new(layeredCodec) }

func (c *layeredCodec) Decode(_ media.Codec, payloads [][]byte) (media.Picture, error) {
	b := payloads[0]
	count := binary.LittleEndian.Uint32(b[15:])
	if b[1] != 0 && count != c.count+1 {
		return nil, errors.New("a delta frame without the one before")
	}
	c.count = count
	return layered{int(binary.LittleEndian.Uint16(b[9:])), int(binary.LittleEndian.Uint32(b[11:]))}, nil
}

func (*layeredCodec) Canvas() image.Point { return image.Pt(1200, 600) }

// A simulcastRig plays two layers of one camera to an aligner. The relay's estimates for the large layer are 55 ms late,
// so that one frame of the camera can fall into two frames of the feed.
type simulcastRig struct {
	*rig
	// encodes and delivers say whether the sender makes a frame in the large layer, and whether the relay passes it on.
	encodes, delivers func(at time.Duration) bool
	unreported        bool // the sender's clock is unknown
	frame             int
	counts            [trunk.Layers]uint32
	shown             []layered // one for each frame of the feed
}

func newSimulcastRig(t *testing.T) *simulcastRig {
	always := func(time.Duration) bool { return true }
	r := &simulcastRig{rig: newRig(t, feed.Standard, new(guest)), encodes: always, delivers: always}
	r.aligner.engine = new(layeredCodec)
	return r
}

func (r *simulcastRig) send(layer trunk.Layer, height int, late time.Duration, deliver bool) {
	at, key := time.Duration(r.frame)*cameraInterval, r.frame%60 == 0
	r.counts[layer]++
	b := []byte{0x10, 1, 0, 0, 0, 0, 0}
	if key {
		b[1] = 0
	}
	b = binary.LittleEndian.AppendUint32(b, uint32(2*height|height<<16))
	b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, uint32(r.frame)), r.counts[layer])
	s := sending{who: room.Host, stream: trunk.NewStream(r.seats.Seat[0].Since, 1), Packet: trunk.Packet{
		Video: true, VP8: true, Key: key, Marker: true, Layer: layer, Payload: b,
		Seq: int64(height)*100 + int64(r.counts[layer]), Time: int64(height)*1000 + int64(r.frame)*3000,
		Bounds: capture.Bounds{Capture: origin.Add(at + late), Error: 40 * ms, Sender: capture.SenderTime((at + time.Hour).Milliseconds())},
	}}
	if r.unreported {
		s.Sender = 0
	}
	if deliver {
		r.deliver(s)
		r.history = append(r.history, s)
	}
}

// runTo composes parts up to a time, and fails the test if a frame of the camera repeats or runs backward.
func (r *simulcastRig) runTo(end time.Duration) {
	r.t.Helper()
	for ; r.profile.Start(r.next+1) <= end; r.next++ {
		r.now = r.profile.Start(r.next+1) + deadline
		for ; time.Duration(r.frame)*cameraInterval < r.now-100*ms; r.frame++ {
			if at := time.Duration(r.frame) * cameraInterval; r.encodes(at) {
				r.send(1, 720, 55*ms, r.delivers(at))
			}
			if r.frame%2 == 0 {
				r.send(2, 180, 0, true)
			}
		}
		for _, tiles := range r.aligner.Compose(origin.Add(r.now), r.next, origin.Add(r.profile.Start(r.next))).Frames {
			if len(tiles) == 0 {
				r.t.Fatalf("part %d has no tile", r.next)
			}
			p := tiles[0].Picture.(layered)
			if n := len(r.shown); n > 0 && !tiles[0].Held && p.frame <= r.shown[n-1].frame {
				r.t.Fatalf("part %d shows %+v after %+v", r.next, p, r.shown[n-1])
			}
			r.shown = append(r.shown, p)
		}
		r.keyframes += len(r.aligner.Report().Stuck)
	}
}

// expect fails unless the feed has shown these heights in turn, and has held no more than so many frames.
func (r *simulcastRig) expect(held int, heights ...int) {
	r.t.Helper()
	var got []int
	for _, p := range r.shown[2:] { // The large layer may seem to start late.
		got = append(got, p.height)
	}
	repeats := len(r.shown) - len(slices.Compact(slices.Clone(r.shown)))
	if got = slices.Compact(got); !slices.Equal(got, heights) || repeats > held || r.keyframes > 0 {
		r.t.Errorf("the feed showed the layers %v, held %d frames and asked for %d keyframes; want %v and at most %d held",
			got, repeats, r.keyframes, heights, held)
	}
}

func TestTheFeedFallsBackWithNoGapWhenALayerStopsAndReturnsWithIt(t *testing.T) {
	for stop := 3 * second; stop < 3500*ms; stop += cameraInterval {
		for unreported, held := range map[bool]int{false: 1, true: 4} {
			r := newSimulcastRig(t)
			r.unreported, r.encodes = unreported, func(at time.Duration) bool { return at < stop || at > 5990*ms }
			r.runTo(8 * second)
			r.expect(held, 720, 180, 720)
		}
	}
}

func TestALayerThatSkipsAFewFramesIsWaitedFor(t *testing.T) {
	for skip := 3 * second; skip < 3500*ms; skip += cameraInterval {
		r := newSimulcastRig(t)
		r.encodes = func(at time.Duration) bool { return at < skip || at > skip+170*ms }
		r.runTo(5 * second)
		r.expect(3, 720)
	}
}

func TestALayerThatTheRelayHasDroppedIsNotAskedForAKeyframe(t *testing.T) {
	r := newSimulcastRig(t)
	r.delivers = func(at time.Duration) bool { return at < 3*second || at > 7990*ms }
	r.runTo(10 * second)
	r.expect(1, 720, 180, 720)
}

func TestASuccessorGoesOnInTheSameLayer(t *testing.T) {
	for _, large := range []bool{true, false} {
		r := newSimulcastRig(t)
		r.runTo(3 * second)
		if !large { // It has only the lowest layer, whose numbers mean nothing beside the cursor's.
			r.history, r.delivers = slices.DeleteFunc(r.history, func(s sending) bool { return s.Layer == 1 }),
				func(time.Duration) bool { return false }
		}
		last := r.aligner.cursors[0].video.place
		if r.takeOver(); !r.aligner.cursors[0].video.is(last) {
			t.Errorf("the successor would not find the frame to hold, which is %+v", last)
		}
		r.aligner.engine = new(layeredCodec)
		if r.runTo(5 * second); large {
			r.expect(0, 720)
		} else {
			r.expect(1, 720, 180)
		}
	}
}

func TestWantsFollowTheLayout(t *testing.T) {
	r := newRig(t, feed.Standard, new(guest), new(guest), &guest{stalls: func(time.Duration) bool { return true }})
	r.runTo(2 * second)
	if got := r.aligner.Wants(); got != (trunk.Wants{}) {
		t.Errorf("an engine without a layout wants %v", got)
	}
	r.aligner.engine = new(layeredCodec)
	// The third has no video, and a tile all the same.
	if got, cell := r.aligner.Wants(), (trunk.Want{Width: 592, Height: 292}); got != (trunk.Wants{cell, cell, cell}) {
		t.Errorf("in a grid, the aligner wants %v", got)
	}
	r.change(room.Spotlight, 1)
	r.change(room.Mute, 2)
	if got, want := r.aligner.Wants(), (trunk.Wants{{Width: 232, Height: 112}, {Width: 1192, Height: 472}}); got != want {
		t.Errorf("with a spotlight, the aligner wants %v", got)
	}
	r.aligner.layout = room.Layout{Kind: room.Custom, Tiles: []room.CustomTile{{Rect: room.Rect{Width: .25, Height: 1}, Fit: room.FitFill}}}
	if got, want := r.aligner.Wants(), (trunk.Wants{1: {Width: 600, Height: 600}}); got != want {
		t.Errorf("with one tall tile that is filled, the aligner wants %v", got)
	}
}
