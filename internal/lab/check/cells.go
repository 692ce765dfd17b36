package check

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"kiteline.dev/kiteline/internal/lab/report"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// Tallies holds a tally for each cell of a run.
type Tallies []*Tally

// NewTallies returns empty ones.
func NewTallies(s *scenario.Scenario, cells int) (tallies Tallies) {
	for range cells {
		tallies = append(tallies, NewTally(s))
	}
	return tallies
}

// Save writes them all.
func (ts Tallies) Save(w io.Writer) error {
	saved := make([][]byte, len(ts))
	for i, t := range ts {
		var one bytes.Buffer
		if err := t.Save(&one); err != nil {
			return err
		}
		saved[i] = one.Bytes()
	}
	return gob.NewEncoder(w).Encode(saved)
}

// Merge takes in what another process saved of the same cells.
func (ts Tallies) Merge(r io.Reader) error {
	var saved [][]byte
	err := gob.NewDecoder(r).Decode(&saved)
	if err == nil && len(saved) != len(ts) {
		return fmt.Errorf("it is of %d cells, and the others of %d", len(saved), len(ts))
	}
	for i, one := range saved {
		err = errors.Join(err, ts[i].Merge(bytes.NewReader(one)))
	}
	return err
}

// Together makes one report of those of a run's cells, and consumes them. Each cell is judged
// alone, since a fault in one excuses nothing in another. Counts are added up, and every other figure is the worst cell's.
func Together(cells []*report.Report) *report.Report {
	all := cells[0]
	if len(cells) == 1 {
		return all
	}
	for i, r := range cells {
		label(r, fmt.Sprint("cell ", i, ": "))
	}
	all.Cells = len(cells)
	for _, r := range cells[1:] {
		all.Valid, all.OK = all.Valid && r.Valid, all.OK && r.OK
		verdicts(all.Promises).merge(r.Promises)
		all.Invalid, all.Failures = append(all.Invalid, r.Invalid...), append(all.Failures, r.Failures...)
		all.Faults, all.Outages = append(all.Faults, r.Faults...), append(all.Outages, r.Outages...)
		p := &all.Plots
		p.Delay, p.Behind, p.Gaps = append(p.Delay, r.Plots.Delay...), append(p.Behind, r.Plots.Behind...), append(p.Gaps, r.Plots.Gaps...)
		addCounts(all, r)
		keepWorst(all, r)
	}
	verdicts(all.Promises).merge(serviceSignaling(cells))
	for _, p := range all.Promises {
		p.OK = p.Broken == 0
		all.OK = all.OK && p.OK
	}
	return all
}

func label(r *report.Report, cell string) {
	for i := range r.Invalid {
		r.Invalid[i] = cell + r.Invalid[i]
	}
	for i := range r.Faults {
		r.Faults[i].What = cell + r.Faults[i].What
	}
	for _, plot := range [][]report.Series{r.Plots.Delay, r.Plots.Behind, r.Plots.Gaps} {
		for i := range plot {
			plot[i].Name = cell + plot[i].Name
		}
	}
}

func addCounts(all, r *report.Report) {
	all.RoomsRefused, all.RoomsPeak = all.RoomsRefused+r.RoomsRefused, all.RoomsPeak+r.RoomsPeak
	all.Rooms, all.Speakers, all.Viewers = rounded(all.Rooms+r.Rooms, 1),
		rounded(all.Speakers+r.Speakers, 1), rounded(all.Viewers+r.Viewers, 1)
	addRoomsKept(all, r.RoomsJudged, r.RoomsBroken)
	addRegions(all.Regions, r.Regions)
	all.ForwardedPackets += r.ForwardedPackets
	for i, g := range r.Groups {
		sums := &all.Groups[i].Delivery
		for _, d := range g.Delivery {
			k := slices.IndexFunc(*sums, func(sum report.Delivery) bool { return sum.Path == d.Path && sum.Kind == d.Kind })
			if k < 0 {
				*sums = append(*sums, d)
				continue
			}
			sum := &(*sums)[k]
			sum.Due, sum.Missed, sum.Excused = sum.Due+d.Due, sum.Missed+d.Missed, sum.Excused+d.Excused
		}
	}
}

func keepWorst(all, r *report.Report) {
	worst := figuresOf(all)
	for i, figure := range figuresOf(r) {
		*worst[i] = max(*worst[i], *figure)
	}
	byOp := map[string]report.Spread{}
	maps.Copy(byOp, all.ChangeByOp)
	for op, s := range r.ChangeByOp {
		byOp[op] = report.Spread{P50: max(byOp[op].P50, s.P50), P99: max(byOp[op].P99, s.P99)}
	}
	all.ChangeByOp = byOp
	all.KeyframeRequestsMax = max(all.KeyframeRequestsMax, r.KeyframeRequestsMax)
	all.SignalingRequestsMax = max(all.SignalingRequestsMax, r.SignalingRequestsMax)
	all.LabSent = min(all.LabSent, r.LabSent)
}

// figuresOf lists the figures of which more is worse.
func figuresOf(r *report.Report) []*float64 {
	figures := []*float64{
		&r.SpeakerGapMax, &r.BehindLiveMax, &r.AnnounceGapMax, &r.HoldMax, &r.PlayerStallMax, &r.FeedDateSkewMax,
		&r.RepairOverhead, &r.RepairOverheadGood, &r.RepairOverheadUp, &r.RepairOverheadDown, &r.LabLag,
		&r.SpeakerKbpsUp, &r.SpeakerKbpsDown,
	}
	spreads := []*report.Spread{&r.SpeakerDelay.Audio, &r.SpeakerDelay.Video, &r.FirstPicture, &r.Opening, &r.SeatChange, &r.JoinReach}
	for i := range r.Groups {
		spreads = append(spreads, &r.Groups[i].SpeakerDelay.Audio, &r.Groups[i].SpeakerDelay.Video)
	}
	for i := range r.Regions {
		spreads = append(spreads, &r.Regions[i].SpeakerDelay.Audio, &r.Regions[i].SpeakerDelay.Video)
	}
	for _, s := range spreads {
		figures = append(figures, &s.P50, &s.P99)
	}
	return figures
}
