package e2e

import (
	"testing"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/room"
)

func TestNodesOnOneMachineFillItsLinkTogether(t *testing.T) {
	t.Parallel()
	c := startManualCell(t, "--link-mbps=100")
	for _, n := range must(c.operator.Nodes(t.Context())) {
		if measures := n.Role == "relay" || n.Role == "mixer"; measures != (n.RoomsPerCore > 0) || n.Machine == "" {
			t.Errorf("%s has registered %+v", n.Name, n)
		}
	}
	// 80% of the link is 10 MB/s, and a room of four takes 1.4 MB/s: half at the relay, and half at the other roles.
	for range 7 {
		eventually(t, "a room to be admitted", func() bool {
			_, err := c.operator.CreateRoom(t.Context(), api.NewRoom{Engine: room.Synthetic, Speakers: 4})
			return err == nil
		})
	}
	c.awaitRefusal(`the link of relay-0 and 5 more on its machine is booked up \(100 Mbit/s\)`)
	c.awaitOutput("capacity", `network 9\d%`)
}
