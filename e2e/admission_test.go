package e2e

import (
	"path/filepath"
	"testing"

	"kiteline.dev/kiteline/internal/lab/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

//e2e:shared 8
func TestNodesOnOneMachineFillItsLinkTogether(t *testing.T) {
	t.Parallel()
	c := startManualCell(t, "--link-mbps=100")
	for _, n := range must(c.operator.Nodes(t.Context())) {
		if measures := n.Role == "relay" || n.Role == "mixer"; measures != (n.RoomsPerCore > 0) || n.Machine == "" {
			t.Errorf("%s has registered %+v", n.Name, n)
		}
	}
	// 80% of the link is 10 MB/s, and a room of four takes 1.6 MB/s: 0.86 at the relay, and 0.7 at the other roles.
	for range 6 {
		eventually(t, "a room to be admitted", func() bool {
			_, err := c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Speakers: 4})
			return succeeded(err)
		})
	}
	c.awaitRefusal(`the link of relay-0 and 5 more on its machine is booked up \(100 Mbit/s\)`)
	c.awaitOutput("capacity", `network 9\d%`)
}

// The relays are twice as slow as their benchmark says, and the cell is filled by that. Then one of the two dies.
//
//e2e:cores 4
func TestAFullCellOnASlowHostKeepsItsVideoAfterARelaysDeath(t *testing.T) {
	bug := knownbug.ExpectByChance(t, "A full cell on a slow host sheds video after a relay's death")
	path := filepath.Join(t.TempDir(), "report.json")
	_, output := runLab(t, "run", writeScenario(t, `
ramp: 4s
duration: 22s
cluster: {control: 1, relay: 2, mixer: 1, store: 3, edge: 1}
cpus: {relay: 1}
flags: {relay: [--rooms-per-core=40], mixer: [--rooms-per-core=1000]}
rooms: [{count: 30, may_be_refused: true, client: stock, speakers: {6: 1}, link: {loss: 0.05, delay: 40ms, jitter: 20ms}}]
faults: [{at: 1s, do: kill, node: "relay:0"}, {at: 6s, do: starve, node: "relay:1", share: 0.9, for: 14s}]
`), "--dir", t.TempDir(), "--report", path)
	for _, d := range demandNoWrongAnswer(t, path, output).Groups[0].Delivery {
		switch late := float64(d.Missed+d.Excused) / float64(d.Due+d.Excused); {
		case d.Kind == "audio" && late > 0.5: // The death and the starving take up to a third.
			t.Errorf("%.0f%% of the audio from %s was late or missing", 100*late, d.Path)
		case d.Path == "good to good" && d.Kind == "video":
			bug.Measure("the percentage of video that was late or missing", 100*late, 20, 92)
		}
	}
	t.Log(output)
}
