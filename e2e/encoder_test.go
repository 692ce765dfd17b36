package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
)

// startEncoder runs testdata/whip.py, with Ann's colour and note, and returns as it posts its offer.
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

//e2e:cores 6
func TestGStreamerIsInTheFeedWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	runs := []struct {
		flags   []string
		room    room.ID
		encoder *exec.Cmd
		offered time.Time
		first   int // the last segment that ends within 3 s of the offer
	}{
		{flags: []string{"--kbps=800", "--careless", "--wait=1"}},
		{flags: []string{"--kbps=4000", "--profile=high", "--passive"}},
	}
	for i := range runs {
		r := &runs[i]
		r.room = c.createRoom(api.NewRoom{Speakers: 1}).ID // a real one, by default
		eventually(t, "a feed", func() bool { n, _ := c.segments(r.room); return n > 0 })
		r.encoder = c.startEncoder(r.room, r.flags...)
		r.offered = time.Now()
		r.first = c.firstSegmentAfter(r.room, r.offered) + 1
	}
	for _, r := range runs {
		last := r.first + 3 // A picture that was only being held would be gone from this one.
		eventually(t, "the feed to go on", func() bool { n, _ := c.segments(r.room); return n > last })
		// An encoder that is held up can miss one segment for each second that it loses, or part of one. The others must be whole.
		const mostMissed = 2 * time.Second
		stolen, missed := stolenBetween(r.offered, r.offered.Add(7*time.Second)), time.Duration(0)
		for n := r.first; n <= last; n++ {
			s, report := c.look(r.room, n), t.Errorf
			if s.seen == ann.name && strings.Contains(s.heard, ann.name) {
				continue
			}
			if nobodyElse := s.seen == "" || s.seen == ann.name; nobodyElse && missed < min(stolen, mostMissed) {
				report, missed = lateByTheHost(t).Errorf, missed+time.Second
			}
			report("with %v, segment %d of %d to %d has %+v, and the host stole %v", r.flags, n, r.first, last, s, stolen)
		}
		check(r.encoder.Process.Signal(os.Interrupt))
		eventually(t, "the seat to be given back", func() bool { return must(c.operator.Room(t.Context(), r.room)).Speakers == 0 })
	}
}
