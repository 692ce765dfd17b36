package mixer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/tariff"
)

var realTariff = tariff.Of(&room.Placement{Engine: room.Real})

// decode has each room's cameras want so many times their price, of which a rationed room's get one.
// It returns the cores that all the rooms took, and which of them were ever rationed.
func decode(posts []*post, d time.Duration, times func(room, part int) float64) (cores float64, rationed []bool) {
	rationed = make([]bool, len(posts))
	for part := range int(d / partLength) {
		for i, p := range posts {
			n := times(i, part)
			if ration := p.lender(1).ration; ration > 0 {
				n, rationed[i] = min(n, float64(ration.Microseconds())/float64(realTariff.Decode)), true
			}
			took := (float64(realTariff.Encode) + n*float64(p.speakers)*float64(realTariff.Decode)) / 1e6 * float64(partLength)
			p.meter(&receipt{took: time.Duration(took)}, 1)
			cores += took / float64(d)
		}
	}
	return cores, rationed
}

// fullMixer returns 20 real rooms whose prices are so many times what their mixer may book, and its cores.
func fullMixer(speakers int, fill float64) ([]*post, float64) {
	const rooms = 20
	size := float64(rooms*realTariff.Mixer(speakers).CPU) / fill
	return postsOn(tariff.Cost{CPU: int64(size), Bytes: 1e9}, room.Real, rooms, speakers), size / tariff.MixerShare / 1e6
}

// atTheirPrice is a camera with a keyframe in every other part.
func atTheirPrice(_, part int) float64 { return 1.3 - 0.6*float64(part%2) }

func TestAFullMixerBearsRoomsAtJustUnderTwiceTheirPrice(t *testing.T) {
	for _, speakers := range []int{1, 6} {
		for _, dear := range []int{2, 10, 19} {
			t.Run(fmt.Sprintf("%d rooms of %d", dear, speakers), func(t *testing.T) {
				posts, cores := fullMixer(speakers, 1)
				times := func(room, part int) float64 {
					if room < dear {
						return 1.95
					}
					return atTheirPrice(room, part)
				}
				decode(posts, 30*time.Second, atTheirPrice)
				onset, early := decode(posts, 20*time.Second, times)
				took, late := decode(posts, time.Minute, times)
				if t.Logf("%.3f of the cores in the first 20 s, and then %.3f", onset/cores, took/cores); took > cores {
					t.Error("the mixer cannot keep up")
				}
				if slices.Contains(slices.Concat(early[dear:], late[dear:]), true) {
					t.Error("a room that costs its price was rationed")
				}
				decode(posts, 5*time.Second, atTheirPrice)
				if _, rationed := decode(posts, time.Minute, atTheirPrice); slices.Contains(rationed, true) {
					t.Error("the rationing has outlasted its cause")
				}
			})
		}
	}
}

func TestAMixerRationsNoOrdinaryRoom(t *testing.T) {
	for _, fill := range []float64{1, 1.5, 100} {
		for name, times := range map[string]func(room, part int) float64{
			"all at their price": atTheirPrice,
			"dear and cheap":     func(room, _ int) float64 { return []float64{1.9, 0.7, 0.7, 0.7}[room%4] },
		} {
			posts, _ := fullMixer(6, fill)
			decode(posts[:8], 30*time.Second, times)
			_, rationed := decode(posts, time.Minute, func(room, part int) float64 {
				if takenOver := room >= 8 && part == 0; takenOver {
					return 10 // All that a camera can save up.
				}
				return times(room, part)
			})
			if slices.Contains(rationed, true) {
				t.Errorf("%s, after a failover that fills the mixer %v times: rationed %v", name, fill, rationed)
			}
		}
	}
}

func TestACodecCatchesUpOnAMixerThatRationsOthers(t *testing.T) {
	posts, _ := fullMixer(6, 1)
	decode(posts[:18], 30*time.Second, func(int, int) float64 { return 1.95 })
	_, rationed := decode(posts, time.Minute, func(room, part int) float64 {
		switch {
		case room < 18:
			return 1.95
		case part == 0:
			return 6 // Its keyframe is 2.5 s old.
		}
		return atTheirPrice(room, part)
	})
	if !rationed[0] || slices.Contains(rationed[18:], true) {
		t.Errorf("rationed %v", rationed)
	}
}

func TestAMixerHoldsBackTheRoomsThatOverfillItsLink(t *testing.T) {
	bug := knownbug.Expect(t, "Dear rooms can overfill a full mixer's link")
	const rooms, speakers = 20, 6
	price := realTariff.Mixer(speakers).Bytes
	posts := postsOn(tariff.Cost{CPU: 1e9, Bytes: rooms * price}, room.Real, rooms, speakers)
	for range 120 {
		for i, p := range posts {
			p.meter(&receipt{report: align.Report{Bytes: int([]float64{1.95, 1}[i%2] * float64(price) * partLength.Seconds())}}, 1)
		}
	}
	if !posts[0].capped {
		bug.Errorf("the rooms take %.2f of the link, and the relays are told nothing", tariff.LinkShare*(1.95+1)/2)
	}
	if posts[1].capped {
		t.Error("a room that costs its price is held back")
	}
}
