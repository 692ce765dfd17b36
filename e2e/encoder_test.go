package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/api"
	"kiteline.dev/kiteline/internal/room"
)

// startEncoder runs testdata/whip.py, and returns as it posts its offer.
func (c *cell) startEncoder(id room.ID, flags ...string) *exec.Cmd {
	endpoint, token := fmt.Sprintf("%s/v1/rooms/%s/whip", c.API[0], id), must(c.operator.Invite(c.t.Context(), id)).Token
	cmd := exec.CommandContext(c.t.Context(), "testdata/whip.py", append(flags, endpoint, token)...)
	cmd.Stderr = c.t.Output()
	out := bufio.NewReader(must(cmd.StdoutPipe()))
	check(cmd.Start())
	c.t.Cleanup(func() { _ = cmd.Wait() })
	if _, err := out.ReadString('\n'); err != nil {
		c.t.Fatalf("the encoder made no offer: %v", err)
	}
	return cmd
}

func TestGStreamerIsInTheFeedWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	id := must(c.operator.CreateRoom(t.Context(), api.NewRoom{Speakers: 2})).ID // a real one, by default
	c.letRun(id, 1)

	for _, e := range []struct {
		person
		flags []string
	}{
		{ann, []string{"--kbps=800", "--colour=ff0000"}},
		{bob, []string{"--kbps=4000", "--colour=00ff00", "--profile=high", "--passive"}},
	} {
		encoder := c.startEncoder(id, append(e.flags, fmt.Sprint("--hertz=", e.hertz))...)
		// This segment ends within 3 s of the offer. A picture that was only being held would be gone from the last.
		first := c.firstSegmentAfter(id, time.Now()) + 1
		last := first + 3
		eventually(t, "the feed to go on", func() bool { n, _ := c.segments(id); return n > last })
		for n := first; n <= last; n++ {
			if s := c.look(id, n); s.seen != e.name || s.heard != e.name {
				t.Errorf("with %v, segment %d of %d to %d has %+v", e.flags, n, first, last, s)
			}
		}
		check(encoder.Process.Signal(os.Interrupt))
		eventually(t, "the seat to be given back", func() bool { return must(c.operator.Room(t.Context(), id)).Speakers == 0 })
	}
}
