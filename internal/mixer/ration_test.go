package mixer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/mixer/align"
	"kiteline.dev/kiteline/internal/node/tariff"
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
)

var realTariff = tariff.Of(&room.Placement{Engine: room.Real})

// decode has each room's cameras want so many times their price, of which a rationed room's get one.
// It returns the cores that all the rooms took, and which of them were ever rationed.
func decode(assignments []*assignment, d time.Duration, times func(room, part int) float64) (cores float64, rationed []bool) {
	rationed = make([]bool, len(assignments))
	for part := range int(d / feed.PartLength) {
		for i, p := range assignments {
			n := times(i, part)
			if ration := p.lender(1).ration; ration > 0 {
				n, rationed[i] = min(n, float64(ration.Microseconds())/float64(realTariff.Decode)), true
			}
			took := (float64(realTariff.Encode) + n*float64(p.speakers)*float64(realTariff.Decode)) / 1e6 * float64(feed.PartLength)
			p.meter(&receipt{took: time.Duration(took)}, 1)
			cores += took / float64(d)
		}
	}
	return cores, rationed
}

// fullMixer returns 20 real rooms whose prices are so many times what their mixer may book, and its cores.
func fullMixer(speakers int, fill float64) ([]*assignment, float64) {
	const rooms = 20
	size := float64(rooms*realTariff.Mixer(speakers).CPU) / fill
	return assignmentsOn(tariff.Cost{CPU: int64(size), Bytes: 1e9}, room.Real, rooms, speakers), size / tariff.MixerShare / 1e6
}

// atTheirPrice is a camera with a keyframe in every other part.
func atTheirPrice(_, part int) float64 { return 1.3 - 0.6*float64(part%2) }

func TestAFullMixerBearsRoomsAtJustUnderTwiceTheirPrice(t *testing.T) {
	for _, speakers := range []int{1, 6} {
		for _, costly := range []int{2, 10, 19} {
			t.Run(fmt.Sprintf("%d rooms of %d", costly, speakers), func(t *testing.T) {
				assignments, cores := fullMixer(speakers, 1)
				times := func(room, part int) float64 {
					if room < costly {
						return 1.95
					}
					return atTheirPrice(room, part)
				}
				decode(assignments, 30*time.Second, atTheirPrice)
				onset, early := decode(assignments, 20*time.Second, times)
				took, late := decode(assignments, time.Minute, times)
				if t.Logf("%.3f of the cores in the first 20 s, and then %.3f", onset/cores, took/cores); took > cores {
					t.Error("the mixer cannot keep up")
				}
				if slices.Contains(slices.Concat(early[costly:], late[costly:]), true) {
					t.Error("a room that costs its price was rationed")
				}
				decode(assignments, 5*time.Second, atTheirPrice)
				if _, rationed := decode(assignments, time.Minute, atTheirPrice); slices.Contains(rationed, true) {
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
			"costly and cheap":   func(room, _ int) float64 { return []float64{1.9, 0.7, 0.7, 0.7}[room%4] },
		} {
			assignments, _ := fullMixer(6, fill)
			decode(assignments[:8], 30*time.Second, times)
			_, rationed := decode(assignments, time.Minute, func(room, part int) float64 {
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
	assignments, _ := fullMixer(6, 1)
	decode(assignments[:18], 30*time.Second, func(int, int) float64 { return 1.95 })
	_, rationed := decode(assignments, time.Minute, func(room, part int) float64 {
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

// onFullLink returns 20 real rooms of six that book all of their mixer's link that they may, and a part's price in bytes.
func onFullLink() ([]*assignment, float64) {
	price := realTariff.Mixer(6).Bytes
	assignments := assignmentsOn(tariff.Cost{}, room.Real, 20, 6)
	resize(assignments[0].usage.Pools, tariff.Cost{CPU: 1e9, Bytes: 20 * price}, 20*price)
	return assignments, float64(price) * feed.PartLength.Seconds()
}

// relayed plays some time, in which the relays drop most of a room's media while it is rationed. It hears of that a part late.
// It returns the rooms' mean cost in prices, and which of them were ever rationed.
func relayed(
	assignments []*assignment, d time.Duration, times func(room int) float64, part func(times float64) receipt,
) (mean float64, ever []bool) {
	ever, told := make([]bool, len(assignments)), make([]bool, len(assignments))
	for range d / feed.PartLength {
		for i, p := range assignments {
			n := times(i)
			if told[i] {
				n = 0.5
			}
			told[i], ever[i] = p.rationed, ever[i] || p.rationed
			p.meter(new(part(n)), 1)
			mean += n / float64(len(assignments)) / float64(d/feed.PartLength)
		}
	}
	return mean, ever
}

// costlyFirst has the first so many rooms cost just under their guarantee, and the rest their price.
func costlyFirst(costly int) func(int) float64 {
	return func(room int) float64 {
		if room < costly {
			return 1.95
		}
		return 1
	}
}

func TestAMixerHoldsBackTheRoomsThatOverfillItsLink(t *testing.T) {
	for name, part := range map[string]func(bytes int) receipt{
		"packets":              func(bytes int) receipt { return receipt{report: align.Report{Bytes: bytes}} },
		"packets that it lags": func(bytes int) receipt { return receipt{lag: time.Second, report: align.Report{Bytes: bytes}} },
		"saved tracks":         func(bytes int) receipt { return receipt{saved: bytes / tariff.Copies} },
	} {
		for _, costly := range []int{3, 10, 19} {
			assignments, price := onFullLink()
			costing := func(times float64) receipt { return part(int(times * price)) }
			_, early := relayed(assignments, 20*time.Second, costlyFirst(costly), costing)
			mean, late := relayed(assignments, time.Minute, costlyFirst(costly), costing)
			if t.Logf("%s, %d costly: %.3f of the link", name, costly, tariff.LinkShare*mean); tariff.LinkShare*mean > 1 {
				t.Error("the link is overfilled")
			}
			if slices.Contains(slices.Concat(early[costly:], late[costly:]), true) {
				t.Errorf("%s: a room that costs its price is held back", name)
			}
			if slices.ContainsFunc(assignments[costly:], func(p *assignment) bool { return p.capped }) {
				t.Errorf("%s: a room that costs its price is capped", name)
			}
		}
	}
}

func TestABacklogIsNotTakenForACostlyRoom(t *testing.T) {
	assignments, price := onFullLink()
	for part := range 120 {
		for _, p := range assignments {
			r := receipt{report: align.Report{Bytes: int(price)}}
			if p.since = 100; part < 60 {
				p.noteDelivery(50)
				r.report.Bytes *= 4
			}
			if p.noteDelivery(200); part < 66 {
				r.saved = int(3 * price)
			}
			if p.meter(&r, 1); p.capped || p.rationed {
				t.Fatalf("a room is held back in part %d", part)
			}
		}
	}
}

func TestSyntheticRoomsAreRationedOnlyOnAMixerThatIsLate(t *testing.T) {
	const rooms = 20
	standard := tariff.Of(&room.Placement{})
	price := standard.Mixer(6).CPU
	costing := func(times float64) receipt {
		frames := max(0, times*float64(price)-float64(standard.Encode)) / float64(frameTime.Microseconds())
		return receipt{report: align.Report{Decoded: int(frames * feed.PartLength.Seconds())}}
	}
	for _, late := range []bool{false, true} {
		assignments := assignmentsOn(tariff.Cost{CPU: rooms * price, Bytes: 1e9}, room.Synthetic, rooms, 6)
		for _, p := range assignments {
			p.usage.Saturated = late
		}
		if _, ever := relayed(assignments, time.Minute, func(int) float64 { return 1.2 }, costing); slices.Contains(ever, true) {
			t.Error("rooms in which everybody talks are rationed")
		}
		relayed(assignments, 20*time.Second, costlyFirst(3), costing)
		mean, ever := relayed(assignments, time.Minute, costlyFirst(3), costing)
		if fits := tariff.MixerShare*mean <= 1; fits != late || ever[0] != late || slices.Contains(ever[3:], true) {
			t.Errorf("late is %v: the rooms take %.3f of the cores, and rationed are %v", late, tariff.MixerShare*mean, ever)
		}
	}
}
