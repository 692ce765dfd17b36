package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/synthetic"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/wire/api"
)

// An encoderShow is a room of two ordinary speakers and a WHIP encoder.
type encoderShow struct {
	id             room.ID
	encoder        *bareClient
	whip, ordinary room.Speaker
	token          string // the encoder's
	listener       *ear
}

func (c *cell) openEncoderShow() *encoderShow {
	s := &encoderShow{id: c.openRoomOfThree(room.Synthetic).ID}
	s.listener = c.talkAs(s.id, c.seatNewGuest(s.id))
	ordinary, guest := c.seatNewGuest(s.id), must(c.operator.Invite(c.t.Context(), s.id))
	c.talkAs(s.id, ordinary)
	s.whip, s.ordinary, s.encoder = guest.Speaker, ordinary.Speaker, c.connectBare(s.id, guest.Token, true)
	s.token = guest.Token
	go s.encoder.talk(c.t.Context(), s.id, s.whip)
	eventually(c.t, "the encoder to be heard", func() bool { return s.listener.audioIn(s.whip, 500*time.Millisecond) > 20 })
	return s
}

// expectEncoder fails unless the encoder is still heard.
func (s *encoderShow) expectEncoder(c *cell) {
	whip, ordinary := s.listener.audioIn(s.whip, time.Second), s.listener.audioIn(s.ordinary, time.Second)
	r := must(c.operator.Room(c.t.Context(), s.id))
	c.t.Logf("room at %s and %s: of 50 packets, %d of the encoder's and %d of an ordinary speaker's were heard; disconnected: %v",
		r.Relay, r.Standby, whip, ordinary, r.Disconnected)
	if whip < 25 {
		c.t.Error("no node has failed, and the encoder is off the air")
	}
}

// Two relays are added to a cell of two, and nothing fails.
//
//e2e:cores 3
func TestAnEncoderOutlivesRebalancing(t *testing.T) {
	c := planOpenCell(t)
	c.add(ledger.Relay)
	for _, n := range c.ofRole(ledger.Relay) {
		n.flags = []string{"--zone", n.name, "--loops", "1", "--rooms-per-core", "100"}
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	var shows []*encoderShow
	for range 10 {
		shows = append(shows, c.openEncoderShow())
	}
	for range 2 {
		n := c.add(ledger.Relay)
		n.flags = []string{"--zone", n.name, "--loops", "1", "--rooms-per-core", "100"}
		n.start()
	}
	time.Sleep(35 * time.Second)
	for _, s := range shows {
		s.expectEncoder(c.cell)
	}
}

// The room's relay is drained, as for an upgrade. The drain ends when the encoder has posted again.
//
//e2e:quick
//e2e:shared 2
func TestAnEncoderOutlivesADrain(t *testing.T) {
	c := planOpenCell(t)
	c.add(ledger.Relay)
	c.add(ledger.Relay)
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	s := c.openEncoderShow()
	s.expectEncoder(c.cell)
	drained := c.node(must(c.operator.Room(t.Context(), s.id)).Relay)
	must(c.operator.Drain(t.Context(), drained.name))
	time.Sleep(12 * time.Second)
	s.expectEncoder(c.cell)
	drained.awaitLog("the drain waits for encoders")

	s.encoder.conn.Close()
	go c.connectBare(s.id, s.token, true).talk(t.Context(), s.id, s.whip)
	eventually(t, "the drained relay to exit", func() bool { return !drained.running() })
	s.expectEncoder(c.cell)
}

// The relay is paused for so long that the room leaves it.
//
//e2e:shared 2
func TestAnEncoderOutlivesAPauseOfItsRelay(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay, ledger.Relay)
	s := c.openEncoderShow()
	show := func() api.RoomDetail { return must(c.operator.Room(t.Context(), s.id)) }
	eventually(t, "the room to have a standby", func() bool { return show().Standby != "" })
	paused := c.node(show().Relay)
	check(paused.cmd.Process.Signal(syscall.SIGSTOP))
	eventually(t, "the room to leave the relay", func() bool { return show().Relay != paused.name })
	check(paused.cmd.Process.Signal(syscall.SIGCONT))
	time.Sleep(2 * room.MoveTime)
	if !within(15*time.Second, func() bool { return s.listener.audioIn(s.whip, time.Second) >= 25 }) {
		t.Error("its relay is well again, and the encoder is off the air")
	}
}

// The relay is away for so long that the ledger no longer tells it of the room. Then the encoder's token is used
// by one that never connects, and by one that does.
//
//e2e:shared 2
func TestAnEncoderOutlivesALongPauseOfItsRelayUntilAnotherConnects(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay, ledger.Relay)
	s := c.openEncoderShow()
	paused := c.node(must(c.operator.Room(t.Context(), s.id)).Relay)
	check(paused.cmd.Process.Signal(syscall.SIGSTOP))
	time.Sleep(7 * time.Second)
	other := c.openRoomOfThree(room.Synthetic).ID // A share changes only with the ledger.
	must(c.operator.Invite(t.Context(), other))
	check(paused.cmd.Process.Signal(syscall.SIGCONT))
	expectOnAir := func(want bool, after string) {
		t.Helper()
		time.Sleep(2 * room.MoveTime)
		if !within(15*time.Second, func() bool { return s.listener.audioIn(s.whip, time.Second) >= 25 == want }) {
			t.Fatalf("after %s, the encoder is on air: %v", after, !want)
		}
	}
	expectOnAir(true, "the pause")

	_, offer := newStockEncoder(t)
	post := must(http.NewRequest(http.MethodPost, fmt.Sprintf("%s/v1/rooms/%s/whip", c.API[0], s.id), strings.NewReader(offer)))
	post.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Content-Type": {"application/sdp"}}
	check(must(http.DefaultClient.Do(post)).Body.Close())
	expectOnAir(true, "another's offer")

	talking, stop := context.WithTimeout(t.Context(), 5*time.Second)
	defer stop()
	c.connectBare(s.id, s.token, true).talk(talking, s.id, s.whip)
	expectOnAir(false, "another has come and gone")
}

//e2e:shared 2
func TestAnEncoderIsRecordedThroughAShortPauseOfItsRelay(t *testing.T) {
	c, s := pauseAnEncodersRelay(t, 2*time.Second)
	var reader synthetic.Reader
	var last clock.Time
	for _, data := range synthetic.Split(slices.Concat(c.announced(s.id)...)) {
		for _, span := range must(reader.Read(data)).Spans {
			if span.Source != speaker.Source(s.id, s.whip) {
				continue
			}
			if gap := span.At.Sub(last); last != 0 && gap > 500*time.Millisecond {
				t.Errorf("the feed lacks the encoder for %v", gap)
			}
			last = span.At
		}
	}
	if last == 0 {
		t.Error("the feed never has the encoder")
	}
}

// The feed waits a little less than this, so what it lacks depends on where in a part the pause begins.
//
//e2e:shared 2
func TestAnEncoderIsRecordedThroughAPauseOfItsRelay(t *testing.T) {
	pauseAnEncodersRelay(t, 3*time.Second)
}

//e2e:shared 2
func TestAnEncoderIsRecordedThroughALongPauseOfItsRelay(t *testing.T) {
	pauseAnEncodersRelay(t, 5*time.Second)
}

// pauseAnEncodersRelay reports each gap that a pause leaves in the encoder's recording.
func pauseAnEncodersRelay(t *testing.T, pause time.Duration) (*manualCell, *encoderShow) {
	c := startOpenManualCell(t, ledger.Relay)
	s := c.openEncoderShow()
	c.letRun(s.id, 3)
	r := must(c.operator.Room(t.Context(), s.id))
	suspendFor(pause, c.node(r.Relay))
	time.Sleep(2 * room.MoveTime)
	eventually(t, "the encoder to be back", func() bool { return s.listener.audioIn(s.whip, time.Second) >= 25 })
	c.letRun(s.id, 3)
	c.end(s.id)
	c.expectKept(s.id, media.Audio, s.whip)
	return c, s
}

// Of two relays, one can be drained only by doing without standbys. The operator must see when they are back.
//
//e2e:shared 2
func TestTheListOfNodesShowsRoomsWithoutAStandby(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay)
	c.openShow(2)
	exposed := func() (rooms int) {
		for _, n := range must(c.operator.Nodes(t.Context())) {
			rooms += n.Exposed
		}
		return rooms
	}
	drained := c.node("relay-1")
	must(c.operator.Drain(t.Context(), drained.name))
	eventually(t, "the drained relay to exit", func() bool { return !drained.running() })
	if rooms := exposed(); rooms != 1 {
		t.Errorf("with one relay, %d rooms are listed as exposed", rooms)
	}
	drained.start()
	eventually(t, "the room to have a standby", func() bool { return exposed() == 0 })
}

// Muted speakers go on sending reports to the relay that they have left.
//
//e2e:shared 3
func TestADrainEndsBesideMutedSpeakers(t *testing.T) {
	c := startOpenManualCell(t, ledger.Relay, ledger.Relay)
	id := c.openRoomOfThree(room.Synthetic).ID
	other, guest := c.seatNewGuest(id), c.seatNewGuest(id)
	c.talkAs(id, other)
	c.joinWith(c.openChromiumOr(false), guest.Token).until("speaker.relay")
	time.Sleep(4 * time.Second)
	must(c.operator.Change(t.Context(), id, room.Mute, guest.Speaker))
	must(c.operator.Change(t.Context(), id, room.Mute, other.Speaker))
	for range 2 {
		drained, began := c.node(must(c.operator.Room(t.Context(), id)).Relay), time.Now()
		must(c.operator.Drain(t.Context(), drained.name))
		eventually(t, "the drained relay to exit", func() bool { return !drained.running() })
		if took := time.Since(began); took > 35*time.Second {
			t.Errorf("the drain of %s took %v", drained.name, took)
		}
	}
}
