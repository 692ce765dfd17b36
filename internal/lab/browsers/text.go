package browsers

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
)

// WriteJSON writes the whole report.
func (r *Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}

// WriteText writes the report for a person. With stages, it adds each stream's account from getStats.
func (r *Report) WriteText(out io.Writer, stages bool) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	m := r.Machine
	fmt.Fprintf(w, "%s, seed %d, cameras of %s. Times are in ms, and pairs are p50/p99.\n\n", r.Case, r.Seed, r.Camera)
	row(w, "phase", "listener", "mouth to ear", "unheard %", "concealed %", "glass to glass", "voice ahead",
		"frozen s/min", "least fps", "kbit/s down", "up")
	for _, p := range r.Phases {
		for _, l := range p.Listeners {
			row(w, p.Name, l.Speaker, l.MouthToEar, l.MouthToEar.NeverPercent.text(2), l.ConcealedPercent.text(2),
				l.GlassToGlass, l.VoiceAheadMs, l.FrozenPerMinute.text(1), l.FPS.text(1), l.Kbps, p.Senders[l.Speaker].Kbps)
		}
	}
	fmt.Fprintln(w)
	if stages {
		r.writeStages(w)
	}
	if !math.IsNaN(float64(r.RecoverySeconds)) {
		fmt.Fprintf(w, "Seconds from the cap's end to full quality: %s\n", r.RecoverySeconds.text(0))
	}
	fmt.Fprintf(w, "%d cores, %.0f%% busy, %.1f%% steal (%.0f%% in the worst second), %.2f%% of datagrams late; %d moves between relays\n",
		m.Cores, m.BusyPercent, m.StealPercent, m.WorstStealPercent, m.LatePercent, r.Moves)
	for _, reason := range r.Invalid {
		fmt.Fprintf(w, "INVALID, as the machine was too slow: %s\n", reason)
	}
	fmt.Fprintln(w)
	return w.Flush()
}

func (r *Report) writeStages(w io.Writer) {
	const buffer = "buffer held/target/needed"
	row(w, "sender", "", "kbit/s", "video", "target", "encode", "pacer", "RTT", "keyframes")
	for _, p := range r.Phases {
		for _, s := range p.Senders {
			row(w, p.Name, s.Speaker, s.Kbps, s.VideoKbps, s.TargetKbps, s.EncodeMs, s.PacerMs, s.RTTMs, s.Keyframes)
		}
	}
	fmt.Fprintln(w)
	row(w, "audio", "", "delay", buffer, "concealed %", "stretched %", "kbit/s", "lost", "NACKs")
	for _, p := range r.Phases {
		for _, l := range p.Listeners {
			for _, a := range l.Audio {
				row(w, p.Name, fmt.Sprint(a.From, ">", l.Speaker), a.MouthToEar, a.Buffer,
					a.ConcealedPercent.text(2), a.StretchedPercent.text(1), a.Kbps, a.Lost, a.NACKs)
			}
		}
	}
	fmt.Fprintln(w)
	row(w, "video", "", "delay", buffer, "assembly", "decode", "frozen", "fps", "height", "kbit/s", "FEC", "NACKs", "PLIs")
	for _, p := range r.Phases {
		for _, l := range p.Listeners {
			for _, v := range l.Video {
				row(w, p.Name, fmt.Sprint(v.From, ">", l.Speaker), v.GlassToGlass, v.Buffer, v.AssemblyMs, v.DecodeMs,
					v.FrozenPerMinute.text(1), v.FPS.text(1), v.Height, v.Kbps, v.FECPackets, v.NACKs, v.PLIs)
			}
		}
	}
	fmt.Fprintln(w)
}

func row(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		switch c := cell.(type) {
		case Figure:
			texts[i] = c.text(0)
		case Delays:
			texts[i] = c.P50.text(0) + "/" + c.P99.text(0)
		case JitterBuffer:
			texts[i] = c.Held.text(0) + "/" + c.Target.text(0) + "/" + c.Needed.text(0)
		default:
			texts[i] = fmt.Sprint(c)
		}
	}
	fmt.Fprintln(w, strings.Join(texts, "\t"))
}
