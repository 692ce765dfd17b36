package leftover

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/recording/track"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// Package mixer tests a keeper together with the mix. These are the cases that it does not reach.

const (
	opening      = clock.Time(1_800_000_000e9)
	small, large = trunk.Layer(1), trunk.Layer(2)
)

var stream = trunk.NewStream(1, 1)

type rig struct {
	Keeper
	t     *testing.T
	next  feed.Part
	last  Result
	far   bool          // the packets are from a far relay's replay
	later time.Duration // how far the clock has gone on
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	r.Seat(opening, &room.Seats{Version: 1, Seat: [room.MaxSeats]room.Seat{{Speaker: room.Host, Since: 1}}})
	return r
}

func frameTime(n int64) clock.Time { return opening.Add(time.Duration(n) * 100 * time.Millisecond) }

// film delivers VP8 frames of one packet each, ten to a second and to a keyframe.
func (r *rig) film(layer trunk.Layer, size int, frames ...int64) {
	for _, n := range frames {
		p := trunk.Packet{Video: true, VP8: true, Layer: layer, Key: n%10 == 0, Marker: true, Seq: n, Time: 9000 * n, Payload: make([]byte, size)}
		p.Capture = frameTime(n)
		copy(p.Payload, []byte{0x10, 0, 0, 0, 0x9d, 0x01, 0x2a, 0, byte(layer), 0, byte(layer)})
		r.Watermark(1, p.Capture)
		r.Receive(trunk.Run{Speaker: room.Host, Stream: stream, Source: 1, Far: r.far, Replay: r.far, Records: p.Append(nil)})
		r.Watermark(1, p.Capture+1)
	}
}

func shown(layer trunk.Layer, frames ...int64) (receipts []Receipt) {
	for _, n := range frames {
		receipts = append(receipts, Receipt{Flow{stream, layer, true}, n})
	}
	return receipts
}

// cut commits a part that all frames are too late for, and returns the layer and the number of each that it saves.
// Those in the quarantine come last, with a q for their layer.
func (r *rig) cut(c Cut) string {
	c.Part, c.Now, c.Passed = r.next, opening.Add(30*time.Second+r.later), opening.Add(30*time.Second)
	r.last, r.next = r.Cut(c), r.next+1
	r.Commit(r.next)
	var saved, quarantined []string
	for _, chunk := range r.last.Chunks {
		packets, err := track.Decode(chunk.Data)
		if err != nil {
			r.t.Fatal(err)
		}
		for _, p := range packets {
			if chunk.Quarantined {
				quarantined = append(quarantined, fmt.Sprint("q", p.Seq))
			} else {
				saved = append(saved, fmt.Sprintf("%c%d", "-sL"[p.Layer], p.Seq))
			}
		}
	}
	return strings.Join(append(saved, quarantined...), " ")
}

func (r *rig) want(c Cut, want string) {
	r.t.Helper()
	if got := r.cut(c); got != want {
		r.t.Errorf("part %d saves %q, want %q", r.next-1, got, want)
	}
}

func TestOfSimulcastTheLargestLayerThatDecodesIsSaved(t *testing.T) {
	for name, c := range map[string]struct {
		whole bool
		large []int64
		mixed []Receipt
		want  string
	}{
		"the large one is mixed":    {false, []int64{0, 1, 2}, shown(large, 0, 1, 2), ""},
		"the small one stands in":   {false, []int64{0, 1, 2}, append(shown(large, 0), shown(small, 1, 2)...), ""},
		"both are late":             {false, []int64{0, 1, 2}, shown(large, 0), "L0 L1 L2"},
		"the large one has stopped": {false, []int64{0}, shown(large, 0), "s0 s1 s2"},
		"the large one has a hole":  {false, []int64{0, 2}, nil, "s0 s1 s2 L0 L2"},
		"whole tracks":              {true, []int64{0, 1, 2}, shown(small, 0, 1, 2), "L0 L1 L2"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.Whole = c.whole
			r.film(small, 20, 0, 1, 2)
			r.film(large, 20, c.large...)
			r.want(Cut{Mixed: c.mixed}, c.want)
		})
	}
}

func TestVideoThatTheEncoderCouldNotShowIsSavedWithTheNextPart(t *testing.T) {
	r := newRig(t)
	r.film(0, 20, 0, 1)
	r.want(Cut{Mixed: shown(0, 0, 1)}, "")
	r.film(0, 20, 10)
	r.want(Cut{Mixed: shown(0, 10), Unshown: []room.Speaker{room.Host}}, "-0 -1")
}

func TestAPacketThatComesAgainAfterItWasForgottenIsNotSaved(t *testing.T) {
	r := newRig(t)
	r.film(0, 20, 0, 1, 10)
	r.want(Cut{Mixed: shown(0, 0, 1, 10)}, "")
	r.later = maxRepair + time.Second
	r.film(0, 20, 11)
	r.want(Cut{Mixed: shown(0, 11)}, "")
	r.film(0, 20, 0, 1, 2, 10)
	r.want(Cut{}, "-2")
}

// The relay withholds a muted camera's packets, which leaves a gap in their numbers.
func TestVideoThatResumesAfterALongPauseKeepsItsNewKeyframe(t *testing.T) {
	r := newRig(t)
	r.film(0, 20, 0, 1)
	r.want(Cut{Mixed: shown(0, 0, 1)}, "")
	r.later = maxContext - 2*time.Second
	r.film(0, 20, 10, 11)
	r.want(Cut{Mixed: shown(0, 10, 11)}, "")
	r.later = maxContext + time.Second
	r.film(0, 20, 12)
	r.want(Cut{Mixed: shown(0, 12)}, "")
	r.film(0, 20, 13)
	r.want(Cut{}, "-10 -11 -12 -13")
}

func TestAFarBacklogThatLiveVideoHasOvertakenIsSavedWithItsContext(t *testing.T) {
	r := newRig(t)
	r.film(0, 20, 0, 1, 10)
	r.want(Cut{Mixed: shown(0, 0, 1, 10)}, "")
	r.later = maxRepair + time.Second
	r.film(0, 20, 11)
	r.want(Cut{Mixed: shown(0, 11)}, "")
	r.far = true
	r.film(0, 20, 0, 1)
	r.want(Cut{}, "")
	r.film(0, 20, 2)
	r.want(Cut{}, "-0 -1 -2")
}

func TestAFrameThatIsRepairedAfterTheNextKeyframeIsSavedWithItsContext(t *testing.T) {
	r := newRig(t)
	r.film(0, 20, 0, 1, 10)
	r.want(Cut{Mixed: shown(0, 0, 1, 10)}, "")
	r.want(Cut{}, "")
	r.film(0, 20, 2)
	r.want(Cut{}, "-0 -1 -2")
}

func TestAStreamThatTheSeatsDoNotExplainYetHoldsTheOffsetAndIsSavedOnceTheyDo(t *testing.T) {
	r := &rig{t: t}
	r.film(0, 20, 0, 1)
	if r.want(Cut{}, ""); r.last.Offsets.Of(1) != opening {
		t.Errorf("the offsets are %v", r.last.Offsets)
	}
	r.air = newRig(t).air
	r.want(Cut{}, "-0 -1")
}

func TestWhatAPartHasNoRoomForHoldsTheOffsetAndGoesInTheNext(t *testing.T) {
	const size, fits = 60_000, MaxPartBytes / 60_000
	r := newRig(t)
	for n := range int64(fits + 2) {
		r.film(0, size, n)
	}
	if r.cut(Cut{}); len(r.last.Chunks[0].Data) > MaxPartBytes || r.last.Offsets.Of(1) != frameTime(fits) {
		t.Errorf("the part has %d bytes, and its offset is at %v", len(r.last.Chunks[0].Data), r.last.Offsets.Of(1).Sub(opening))
	}
	r.want(Cut{}, fmt.Sprintf("-%d -%d", fits, fits+1))
}

func TestAKeeperThatOverflowsMovesNoOffsetUntilItsPacketsComeAgain(t *testing.T) {
	r := newRig(t)
	r.film(0, 20, 0)
	r.cut(Cut{})
	r.film(0, 20, 1)
	r.blocks.bytes += maxHeld
	r.film(0, 20, 2, 3)
	if r.want(Cut{}, ""); r.last.Offsets.Of(1) != opening+1 || !r.Overflowed() {
		t.Errorf("the offsets are %v", r.last.Offsets)
	}
	r.film(0, 20, 1, 2, 3)
	r.want(Cut{}, "-1 -2 -3")
}

// After a restart of both relays, each replays its own log and the other's.
func TestCopiesOfAReplayDoNotOverflowAKeeper(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.blocks.bytes += maxHeld - 6*runSize(trunk.MaxRun*2/3)
	for range 4 {
		r.film(0, trunk.MaxRun*2/3, 0, 1, 2, 3)
	}
	if r.want(Cut{}, "-0 -1 -2 -3"); r.Overflowed() {
		t.Error("it has dropped its packets")
	}
}

func TestAKeeperHoldsLittleHoweverLongTheShow(t *testing.T) {
	r := newRig(t)
	for n := range int64(280) {
		r.film(0, 10_000, n)
		if r.want(Cut{Mixed: shown(0, n)}, ""); r.blocks.bytes > 3*trunk.MaxRun {
			t.Fatalf("after %d frames it holds %d bytes", n, r.blocks.bytes)
		}
	}
	if r.Cut(Cut{Part: r.next, Now: opening.Add(2 * memory)}); len(r.flows) > 0 || r.blocks.bytes > blockSize {
		t.Errorf("long after its last packet it holds %d flows and %d bytes", len(r.flows), r.blocks.bytes)
	}
}

func TestAudioThatWasPostponedPastARevocationIsSaved(t *testing.T) {
	r := newRig(t)
	r.Policy.NoQuarantine = true
	seats := room.Seats{Version: 2}
	seats.Revocations.Latest = []room.Revocation{{Version: 2, Speaker: room.Host, Since: 1}}
	seats.Revocations.Latest[0].Relayed = frameTime(50)
	r.Seat(frameTime(50), &seats)
	for _, n := range []int64{45, 51} {
		p := trunk.Packet{Seq: n, Postponed: trunk.PostponedBy(2 * time.Second), Payload: []byte{1}}
		p.Time, p.Capture = 800*n, frameTime(n).Add(2*time.Second)
		r.Receive(trunk.Run{Speaker: room.Host, Stream: stream, Source: 1, Records: p.Append(nil)})
	}
	r.want(Cut{}, "-45")
}

func TestTheLastAudioThatWasMixedBeforeARevocationIsSavedToo(t *testing.T) {
	r := newRig(t)
	for n := range int64(3) {
		p := trunk.Packet{Seq: n, Time: 800 * n, Payload: []byte{1}}
		p.Capture = frameTime(n)
		r.Receive(trunk.Run{Speaker: room.Host, Stream: stream, Source: 1, Records: p.Append(nil)})
	}
	audio := Flow{Stream: stream}
	r.want(Cut{Mixed: []Receipt{{audio, 0}, {audio, 1}}, Unfinished: []Receipt{{audio, 2}}}, "")
	seats := room.Seats{Version: 2}
	seats.Revocations.Latest = []room.Revocation{{Version: 2, Speaker: room.Host, Since: 1, Position: room.Position{Relayed: frameTime(10)}}}
	r.Seat(frameTime(10), &seats)
	r.want(Cut{}, "-2")
	r.want(Cut{}, "")
}

func TestAudioAcrossEitherEndOfAPartThatCouldNotBeEncodedIsSaved(t *testing.T) {
	r, audio := newRig(t), Flow{Stream: stream}
	for n := range int64(3) {
		p := trunk.Packet{Seq: n, Time: 800 * n, Payload: []byte{1}}
		p.Capture = frameTime(n)
		r.Receive(trunk.Run{Speaker: room.Host, Stream: stream, Source: 1, Records: p.Append(nil)})
		r.want(Cut{Mixed: []Receipt{{audio, n - 1}}, Unfinished: []Receipt{{audio, n}}, Unheard: n == 2}, []string{"", "", "-0 -1"}[n])
	}
}
