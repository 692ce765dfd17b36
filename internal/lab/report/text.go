package report

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Failed reports whether the run shows a bug. An invalid one does too, if it broke what no delay excuses.
func (r *Report) Failed() bool {
	for _, p := range r.Promises {
		if slices.ContainsFunc(p.Breaches, func(b *Breach) bool { return b.NeverExcused }) {
			return true
		}
	}
	return len(r.Failures) > 0 || r.Valid && !r.OK
}

// Verdict returns the outcome of the run in a word.
func (r *Report) Verdict() string {
	switch {
	case r.Failed():
		return "FAILED"
	case !r.Valid:
		return "INVALID"
	}
	return "PASSED"
}

// A Figure is a line of the summary.
type Figure struct{ Name, Value string }

// Figures returns what was measured, in words.
func (r *Report) Figures() []Figure {
	load := fmt.Sprintf("%g rooms (%d refused), %g speakers, %g viewers, %.0f forwarded packets/s",
		r.Rooms, r.RoomsRefused, r.Speakers, r.Viewers, r.ForwardedPackets)
	if r.RoomsPerCore != nil {
		load += fmt.Sprintf(", %g rooms per core", *r.RoomsPerCore)
	}
	var cores, memory []string
	for _, role := range Roles {
		cores = append(cores, fmt.Sprintf("%s %.2f", role, r.Cores[role]))
		memory = append(memory, fmt.Sprintf("%s %.0f", role, r.RSSMB[role]))
	}
	return []Figure{
		{"load", load},
		{"rooms kept", fmt.Sprintf("%d of %d, each judged alone", r.RoomsJudged-r.RoomsBroken, r.RoomsJudged)},
		{"rooms moved", r.moves()},
		{"speakers", fmt.Sprintf("audio %v, video %v, longest gap %g ms",
			r.SpeakerDelay.Audio, r.SpeakerDelay.Video, r.SpeakerGapMax)},
		{"viewers",
			fmt.Sprintf("at most %g ms behind, held %g ms (%g stalled), announcements at most %g ms apart, first picture %v",
				r.BehindLiveMax, r.HoldMax, r.PlayerStallMax, r.AnnounceGapMax, r.FirstPicture)},
		{"seats", fmt.Sprintf("an opening %v, a change %v, a join or unmute reaches the others %v", r.Opening, r.SeatChange, r.JoinReach)},
		{"calm",
			fmt.Sprintf("repair overhead %.3f (%.3f up, %.3f down, %.3f on good links), "+
				"at most %d keyframe requests in 3 s and %d signaling requests in 1 s",
				r.RepairOverhead, r.RepairOverheadUp, r.RepairOverheadDown, r.RepairOverheadGood, r.KeyframeRequestsMax, r.SignalingRequestsMax)},
		{"bytes", fmt.Sprintf("a speaker sent %g kbit/s of payload and got %g", r.SpeakerKbpsUp, r.SpeakerKbpsDown)},
		{"cores", strings.Join(cores, ", ")},
		{"memory, MB", strings.Join(memory, ", ")},
		{"the lab", fmt.Sprintf("sent %.3f%% of its frames, and lagged %g ms at p99", 100*r.LabSent, r.LabLag)},
		{"the host", fmt.Sprintf("stole at most %.0f%% of a server's cores in one second", 100*r.StealMax)},
	}
}

// moves sums up RoomsMoved.
func (r *Report) moves() string {
	var roles []string
	for _, role := range slices.Sorted(maps.Keys(r.RoomsMoved)) {
		seconds, total := r.RoomsMoved[role], 0
		for _, moved := range seconds {
			total += moved
		}
		text := fmt.Sprintf("%d to another %s", total, role)
		if total > 0 {
			text += fmt.Sprintf(" (from %d s on)", slices.IndexFunc(seconds, func(moved int) bool { return moved > 0 }))
		}
		roles = append(roles, text)
	}
	return cmp.Or(strings.Join(roles, ", "), "not counted")
}

func (s Spread) String() string { return fmt.Sprintf("p50 %g p99 %g ms", s.P50, s.P99) }

// Through returns the percentage of the frames that got through in time.
func (d Delivery) Through() float64 { return 100 - 100*float64(d.Missed)/float64(max(1, d.Due)) }

func (e Example) String() string {
	text := fmt.Sprintf("at %.2fs", e.At)
	if e.Room != "" {
		text += " in " + e.Room
	}
	if e.Machine != "" {
		text += " on " + e.Machine
	}
	if text += ": " + e.What; e.Fault != "" {
		text += " [" + e.Fault + "]"
	}
	return text
}

// WriteText writes a summary for a terminal. What broke comes last, where it is seen first.
func (r *Report) WriteText(w io.Writer) error {
	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, f := range r.Figures() {
		fmt.Fprintf(table, "%s\t%s\n", f.Name, f.Value)
	}
	fmt.Fprintf(table, "\ngroup\tpath\tkind\tdue\tmissed\tin time\texcused\n")
	for _, g := range r.Groups {
		for _, d := range g.Delivery {
			fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%d\t%.3f%%\t%d\n",
				g.Name, d.Path, d.Kind, d.Due, d.Missed, d.Through(), d.Excused)
		}
	}
	r.writeRegions(table)
	r.writeFaults(table)
	r.writeMachines(table)
	fmt.Fprintf(table, "\npromise\tverdict\tchecked\tbroken\texcused\n")
	for _, key := range r.judged() {
		p, verdict := r.Promises[key], "held"
		if !p.OK {
			verdict = "BROKEN"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d\t%d\n", key, verdict, p.Checked, p.Broken, p.Excused)
	}
	_ = table.Flush() // A buffer takes everything.
	r.writeBreaches(&text)
	fmt.Fprintf(&text, "\n%s, seed %d: %s\n", r.Name, r.Seed, r.Verdict())
	_, err := text.WriteTo(w)
	return err
}

func (r *Report) writeFaults(table io.Writer) {
	if len(r.Faults) > 0 {
		fmt.Fprintf(table, "\nat\tfault\trooms\thold\tstall\tannounce gap\tspeaker gap\tsignaling\taudio / video within 1 s\tin the feed\n")
	}
	for _, f := range r.Faults {
		fmt.Fprintf(table, "%.1fs\t%s\t%d\t%g ms\t%g ms\t%g ms\t%g ms\t%d for %d\t%v\t%v\n",
			f.At, f.What, f.Rooms, f.HoldMax, f.PlayerStallMax, f.AnnounceGapMax, f.SpeakerGapMax, f.Signaling, f.Displaced, f.InTime, f.InFeed)
	}
	for _, o := range r.Outages {
		fmt.Fprintf(table,
			"From %.1fs to %.1fs the cluster was in an outage or recovering from it: viewers and seat times were not judged.\n", o.From, o.To)
	}
}

func (r *Report) writeBreaches(w io.Writer) {
	for _, key := range r.judged() {
		for _, b := range r.Promises[key].Breaches {
			fmt.Fprintf(w, "\n%s, broken %d times: %s\n", key, b.Count, b.Clause)
			for _, e := range b.Examples {
				fmt.Fprintf(w, "  %v\n", e)
			}
		}
	}
	for _, failure := range r.Failures {
		fmt.Fprintf(w, "\nThe run failed: %s.\n", failure)
	}
	for _, reason := range r.Invalid {
		fmt.Fprintf(w, "\nThe run is invalid: %s.\n", reason)
	}
	r.Undisturbed.write(w, "in some second")
	r.Unstarved.write(w, "on average")
}

// write adds nothing if u is nil. when says how a machine's steal was counted.
func (u *Undisturbed) write(w io.Writer, when string) {
	if u != nil {
		fmt.Fprintf(w, "\n%d rooms touched none of the machines that lagged or lost a quarter of their CPU %s, %v.\n", u.Rooms, when, u.Disturbed)
		fmt.Fprintf(w, "Broken in those rooms: %s. Judged alone, %d of them broke a promise. That is no pass.\n",
			listBroken(u.Broken), u.RoomsBroken)
	}
}
