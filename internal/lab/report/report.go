// Package report holds the verdict on a run and its figures, and writes them for scripts, terminals and browsers.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"
)

// Promises lists the keys of the promises, in the order of docs/reference/scenarios.md.
var Promises = []string{
	"saved", "numbers", "content", "seat_order", "absent", "speaker_delay", "mix_complete", "kept", "live", "hold",
	"calm", "capacity",
}

// judged returns the keys of the promises that the report has, which in a backbone run are not all.
func (r *Report) judged() []string {
	return slices.DeleteFunc(slices.Clone(Promises), func(key string) bool { return r.Promises[key] == nil })
}

// Roles lists whose costs are reported.
var Roles = []string{"control", "relay", "mixer", "store", "edge", "lab"}

// A Report is the verdict on a run. docs/reference/scenarios.md defines each figure. Times are in milliseconds.
type Report struct {
	Name  string `json:"name"`
	Seed  uint64 `json:"seed"`
	Cells int    `json:"cells,omitempty"` // if there were several

	Valid    bool                `json:"valid"`
	Invalid  []string            `json:"invalid,omitempty"`  // why not
	OK       bool                `json:"ok"`                 // the run is valid, every promise held, and nothing else failed
	Failures []string            `json:"failures,omitempty"` // that are no promise's: a node crashed, or what it holds grew
	Promises map[string]*Promise `json:"promises"`

	Rooms        float64 `json:"rooms"`
	RoomsRefused int     `json:"rooms_refused"`
	RoomsPeak    int     `json:"rooms_peak"`
	RoomsJudged  int     `json:"rooms_judged"` // all that were admitted, or that were refused wrongly
	RoomsBroken  int     `json:"rooms_broken"` // those of them in which some promise broke
	RoomsKept    float64 `json:"rooms_kept"`   // the share of the others; it measures progress, and is never a pass
	Speakers     float64 `json:"speakers"`
	Viewers      float64 `json:"viewers"`

	// RoomsMoved has, for "relay", "standby" and "mixer", how many rooms got another such node in each second of the duration.
	RoomsMoved map[string][]int `json:"rooms_moved,omitempty"`

	SpeakerDelay    Delays            `json:"speaker_delay_ms"`
	SpeakerGapMax   float64           `json:"speaker_gap_ms_max"`
	BehindLiveMax   float64           `json:"behind_live_ms_max"`
	AnnounceGapMax  float64           `json:"announce_gap_ms_max"`
	HoldMax         float64           `json:"hold_ms_max"`
	PlayerStallMax  float64           `json:"player_stall_ms_max"`
	FirstPicture    Spread            `json:"first_picture_ms"`
	Opening         Spread            `json:"opening_ms"`
	SeatChange      Spread            `json:"seat_change_ms"`
	ChangeByOp      map[string]Spread `json:"change_by_op_ms,omitempty"`
	JoinReach       Spread            `json:"join_reach_ms"`
	FeedDateSkewMax float64           `json:"feed_date_skew_ms_max"`

	RepairOverhead     float64 `json:"repair_overhead"`
	RepairOverheadGood float64 `json:"repair_overhead_good_links"`
	RepairOverheadUp   float64 `json:"repair_overhead_uplinks"`
	RepairOverheadDown float64 `json:"repair_overhead_downlinks"`
	// SpeakerKbpsUp and SpeakerKbpsDown are the mean speaker's payloads, with repair and padding and without headers.
	SpeakerKbpsUp        float64 `json:"speaker_kbps_up"`
	SpeakerKbpsDown      float64 `json:"speaker_kbps_down"`
	KeyframeRequestsMax  int     `json:"keyframe_requests_per_speaker_max"`
	SignalingRequestsMax int     `json:"signaling_requests_per_s_max"`
	ForwardedPackets     float64 `json:"forwarded_packets_per_s"`

	Cores        map[string]float64 `json:"cores"`
	RSSMB        map[string]float64 `json:"rss_mb"`
	RoomsPerCore *float64           `json:"rooms_per_core"`

	LabSent    float64 `json:"lab_frames_sent"` // the share of those that the profile calls for
	LabLag     float64 `json:"lab_lag_ms_p99"`
	ClockError float64 `json:"clock_error_ms"`
	StealMax   float64 `json:"steal_max"` // the largest share of a server's cores that the host took in one second
	Steal      []Steal `json:"steal,omitempty"`

	// These are set in a run across machines.
	ByCell      []Cell             `json:"by_cell,omitempty"`
	Machines    []Machine          `json:"machines,omitempty"`
	Millicores  map[string]float64 `json:"millicores_per_room,omitempty"`
	Crossing    []string           `json:"crossed_the_network,omitempty"`
	Undisturbed *Undisturbed       `json:"undisturbed,omitempty"` // if it is invalid: less the machines that lost a quarter in any second
	Unstarved   *Undisturbed       `json:"unstarved,omitempty"`   // if it did not pass: less those that lost a quarter on average

	Groups  []Group              `json:"groups"`
	Regions []Route              `json:"regions,omitempty"`
	Faults  []Fault              `json:"faults"`
	Outages []Outage             `json:"outages"`
	Gauges  map[string][]float64 `json:"gauges,omitempty"`
	Plots   Plots                `json:"-"`

	Failovers []Failover `json:"-"`
}

// A Failover is one cell's part in the signaling that followed a fault in any cell.
type Failover struct {
	At        time.Duration
	Displaced int
	Requests  int // of all the cell's speakers, displaced or not, while the failover lasted
}

// A Promise is the verdict on one promise. It counts judgments, such as one for each part or each speaker's floor.
type Promise struct {
	OK      bool `json:"ok"`
	Checked int  `json:"checked"`
	Broken  int  `json:"broken"`
	// Excused counts what would have counted against the promise but for a fault: frames, holds or requests.
	Excused  int       `json:"excused"`
	Breaches []*Breach `json:"breaches,omitempty"`
}

// A Breach is the ways in which one clause of a promise was broken.
type Breach struct {
	Clause       string          `json:"clause"`
	NeverExcused bool            `json:"never_excused,omitempty"` // by any fault, or any lack of CPU
	Count        int             `json:"count"`
	Examples     []Example       `json:"examples"` // a few, from different rooms
	All          []Example       `json:"-"`        // for WriteBreaches
	Rooms        map[string]bool `json:"-"`        // every one that had a breach, even if All is cut short
}

// An Example is one case of a breach.
type Example struct {
	Room    string  `json:"room,omitempty"`
	Machine string  `json:"machine,omitempty"` // that drove the room, in a run across machines
	At      float64 `json:"at_s"`              // from the end of the ramp
	What    string  `json:"what"`
	Fault   string  `json:"nearest_fault,omitempty"`
}

// Delays holds the delay between speakers on good links. A frame that never came counts as 10 s late.
type Delays struct {
	Audio Spread `json:"audio"`
	Video Spread `json:"video"`
}

// A Spread sums up a distribution.
type Spread struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

// A Group holds the figures of one group of rooms.
type Group struct {
	Name         string `json:"name"`
	SpeakerDelay Delays `json:"speaker_delay_ms"`
	// Delivery holds, for each path such as "good to poor" or "good to feed", how much got through in time.
	Delivery []Delivery `json:"delivery"`
}

// A Delivery counts the frames of one kind on one path.
type Delivery struct {
	Path    string `json:"path"`
	Kind    string `json:"kind"`
	Due     int    `json:"due"`
	Missed  int    `json:"missed"`
	Excused int    `json:"excused"` // missed as well, and counted in neither of the above
}

// A Fault is one that was applied, with what it cost.
type Fault struct {
	What           string   `json:"what"`
	At             float64  `json:"at_s"`
	ExcusedFrom    float64  `json:"excused_from_s"` // At, unless the excuse counts from when a cap filled
	Undone         *float64 `json:"undone_s"`
	Rooms          int      `json:"rooms_excused"`
	HoldMax        float64  `json:"hold_ms_max"`
	PlayerStallMax float64  `json:"player_stall_ms_max"`
	AnnounceGapMax float64  `json:"announce_gap_ms_max"`
	SpeakerGapMax  float64  `json:"speaker_gap_ms_max"`
	Displaced      int      `json:"speakers_displaced"`
	Signaling      int      `json:"signaling_requests"`
	// Of the frames that were captured on good links while the fault lasted, excused or not: those that reached other
	// speakers on good links within 1 s, and those that are in the feed.
	InTime Percent `json:"within_1s_percent"`
	InFeed Percent `json:"in_feed_percent"`
}

// Percent is a percentage of audio frames and one of video frames. It is 100 where none were due.
type Percent struct {
	Audio float64 `json:"audio"`
	Video float64 `json:"video"`
}

func (p Percent) String() string { return fmt.Sprintf("%.1f / %.1f%%", p.Audio, p.Video) }

// Steal is the share of some servers' cores that the machine's host took in each second.
type Steal struct {
	Machine   string    `json:"machine,omitempty"`
	Nodes     []string  `json:"nodes"`
	Cores     []int     `json:"cores,omitempty"`
	From      float64   `json:"from_s"`
	PerSecond []float64 `json:"per_second"`
}

// An Outage is a time in which only the never-excused, speaker_delay and the recording were judged.
type Outage struct {
	From float64 `json:"from_s"`
	To   float64 `json:"to_s"`
}

// Plots holds the series that only the page shows.
type Plots struct {
	Duration float64  // of the judged time, in seconds
	Delay    []Series // the share of frames that took longer than so many milliseconds
	Behind   []Series // seconds behind capture, against seconds into the run
	Gaps     []Series // seconds, against seconds into the run
	Arrivals []Series // percent of frames that reached other speakers within 1 s, against the second of their capture
	Cores    []Series // cores, against seconds into the run
}

// A Series is one line of a plot.
type Series struct {
	Name string
	X, Y []float64
}

// WriteJSON writes the report for scripts.
func (r *Report) WriteJSON(w io.Writer) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(r)
}
