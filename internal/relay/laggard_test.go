package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A laggingMirror is a ledger whose changes reach the relays in order, and late.
type laggingMirror struct {
	cell   *cell
	ledger room.Seats
	due    clock.Time // of the last change
}

func (m *laggingMirror) write(change room.Change, lag time.Duration) {
	c := m.cell
	seats, _, err := m.ledger.Apply(change)
	if err != nil {
		c.Fatal(err)
	}
	seats.Date(&m.ledger, c.now.Add(roomLead))
	m.ledger, m.due, c.unheardVersion = seats, max(m.due.Add(ms), c.now.Add(lag)), seats.Version
	c.after(m.due.Sub(c.now), func() {
		c.seats = seats
		c.announce()
	})
}

// A mixer withholds what was forwarded before the relay heard of a mute. The relay itself must let nothing on air from after that.
func TestARelayWhoseNewsLagsAtRandomLosesNoSpeechAndAirsNoneThatItKnewToBeMuted(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, g := senders[[]string{"a client", "WHIP"}[seed%2]](t)
			random := rand.New(rand.NewPCG(seed, 1))
			upTo := func(d time.Duration) time.Duration { return time.Duration(random.Int64N(int64(d))).Truncate(ms) }
			c.clockError = clockMargin
			mixer, mirror := c.bothSources(), &laggingMirror{cell: c, ledger: c.seats}
			var onAir, knownMuted [][2]clock.Time
			for range 5 {
				since := c.now
				c.run(2*time.Second + upTo(3*time.Second))
				onAir = append(onAir, [2]clock.Time{since, c.now.Add(-1500 * ms)})
				mirror.write(room.Change{Op: room.Mute, Speaker: g.id, By: room.Host}, upTo(2*time.Second))
				heard := mirror.due.Add(2 * ms)
				c.run(upTo(8 * time.Second))
				knownMuted = append(knownMuted, [2]clock.Time{heard, c.now})
				mirror.write(room.Change{Op: room.Unmute, Speaker: g.id, By: room.Host}, upTo(9*time.Second))
			}
			c.run(room.LongestStall + 10*time.Second)
			for i := range onAir {
				if lost := mixer.speechLost(g, onAir[i][0], onAir[i][1]); lost > 0 {
					t.Errorf("%v of speech is lost in interval %d", lost, i)
				}
				if knownMuted[i][0] < knownMuted[i][1] {
					mixer.expectNoneOnAir(g, knownMuted[i][0], knownMuted[i][1])
				}
			}
		})
	}
}

// The relay's seats are never quite current, since the host changes theirs faster than the relay hears of it.
func TestARelayWhoseNewsLagsInABusyRoomQuarantinesNoMutedSpeech(t *testing.T) {
	t.Parallel()
	c, g := senders["a client"](t)
	c.clockError = clockMargin
	mixer := c.bothSources()
	c.change(room.Mute, g.id)
	muted, mirror := c.now, &laggingMirror{cell: c, ledger: c.seats}
	for i := range 100 {
		op := []room.Op{room.VideoOff, room.CameraOn}[i%2]
		mirror.write(room.Change{Op: op, Speaker: room.Host, By: room.Host}, 600*ms)
		c.run(500 * ms)
	}
	wellMuted := func(p receivedPacket) bool { return p.Speaker == g.id && p.Captured.Sub(muted) > time.Second }
	if i := slices.IndexFunc(mixer.quarantined, wellMuted); i >= 0 {
		t.Errorf("the quarantine has %d packets, from %v after the mute on", len(mixer.quarantined), mixer.quarantined[i].Captured.Sub(muted))
	}
}
