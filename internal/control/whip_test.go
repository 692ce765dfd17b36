package control

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

var goodOffer = rtc.SpeakerOffer(rtc.NewCredentials(), must(rtc.NewIdentity()))

// A studio is a room whose only guest has an invitation, and uses it for WHIP.
type studio struct {
	*front
	id    room.ID
	guest string
}

func newStudio(t *testing.T) studio {
	f := newFront(t, Config{})
	id, _ := f.show(0)
	return studio{f, id, must(f.operator.Invite(t.Context(), id)).Token}
}

func (s studio) expect(status int, request, key, body string) (location string) {
	s.Helper()
	res, text := s.raw(request, s.guest, key, body)
	if res.StatusCode != status {
		s.Errorf("%s: got %s %s, want %d", request, res.Status, text, status)
	}
	return res.Header.Get("Location")
}

func (s studio) post(status int, key, offer string) (location string) {
	s.Helper()
	return s.expect(status, "POST /v1/rooms/"+string(s.id)+"/whip", key, offer)
}

func (s studio) expectSeated(want bool) {
	s.Helper()
	if seats := must(s.operator.Room(s.Context(), s.id)).State; seats.Find(2) >= 0 != want {
		s.Errorf("the seats are %+v", seats)
	}
}

func TestAWHIPOfferWithAFurtherSectionThatMaySendTakesNoSeat(t *testing.T) {
	s := newStudio(t)
	s.post(http.StatusBadRequest, "", strings.ReplaceAll(goodOffer, "a=recvonly", "a=sendrecv"))
	s.expectSeated(false)
}

func TestTheEndOfAnOldSessionLeavesTheSeatToTheNewOne(t *testing.T) {
	s := newStudio(t)
	first, second := s.post(http.StatusCreated, "", goodOffer), s.post(http.StatusCreated, "", goodOffer)
	s.post(http.StatusBadRequest, "", "hello") // That replaces nothing.
	s.expect(http.StatusConflict, "DELETE "+first, "", "")
	s.expectSeated(true)
	s.expect(http.StatusOK, "DELETE "+second, "", "")
	s.expectSeated(false)

	third := s.post(http.StatusCreated, "", goodOffer)
	s.expect(http.StatusConflict, "DELETE "+second, "", "")
	s.expect(http.StatusConflict, "POST /v1/rooms/"+string(s.id)+"/changes", "", `{"op":"join"}`) // A browser takes over.
	s.expect(http.StatusConflict, "DELETE "+third, "", "")
	s.expectSeated(true)
}

// A node that forwards a request to another cell gives it a key, and may send it to several nodes there.
func TestACopyOfAWHIPRequestHasTheSameAnswerAndChangesNothing(t *testing.T) {
	s := newStudio(t)
	session := s.post(http.StatusCreated, "post", goodOffer)
	if again := s.post(http.StatusCreated, "post", goodOffer); again != session {
		t.Errorf("one key opened the sessions %s and %s", session, again)
	}
	for range 2 {
		s.expect(http.StatusOK, "DELETE /v1/rooms/"+string(s.id)+"/whip", "delete", "")
	}
	s.catchUp() // A real relay has the seats before a leave is acknowledged, but this one takes any offer.
	s.post(http.StatusConflict, "post", goodOffer)
	s.expectSeated(false)
	s.post(http.StatusCreated, "", goodOffer)
	s.expect(http.StatusOK, "DELETE /v1/rooms/"+string(s.id)+"/whip", "delete", "")
	s.expectSeated(true)
}

func TestAWHIPRequestThatFailsLateLeavesALaterSessionAlone(t *testing.T) {
	for _, failure := range []error{trunk.ErrBadOffer, trunk.ErrNotHere, errors.New("the relay hung")} {
		s := newStudio(t)
		s.holdOffer.Store(new(func() error {
			s.post(http.StatusCreated, "", goodOffer)
			return failure
		}))
		s.post(http.StatusServiceUnavailable, "", goodOffer)
		s.expectSeated(true)
	}
}

func TestARefusedWHIPOfferChangesNothing(t *testing.T) {
	s := newStudio(t)
	before := must(s.operator.Room(t.Context(), s.id)).State.Version
	s.post(http.StatusBadRequest, "", "hello")
	s.post(http.StatusBadRequest, "", strings.NewReplacer("H264", "VP9", "VP8", "VP9").Replace(goodOffer))
	if after := must(s.operator.Room(t.Context(), s.id)).State.Version; after != before {
		t.Errorf("the room went from version %d to %d", before, after)
	}
}

// An encoder that restarts may delete its old session while its new offer is on its way to the relay.
func TestAnOfferThatMeetsTheEndOfTheOldSessionIsTaken(t *testing.T) {
	s := newStudio(t)
	old := s.post(http.StatusCreated, "", goodOffer)
	s.holdOffer.Store(new(func() error {
		s.expect(http.StatusConflict, "DELETE "+old, "", "")
		return nil
	}))
	s.post(http.StatusCreated, "", goodOffer)
	s.expectSeated(true)
}

func TestASessionCanStillLeaveAfterTheRelayHasRefusedLaterOffers(t *testing.T) {
	s := newStudio(t)
	replaced, connected := s.post(http.StatusCreated, "", goodOffer), s.post(http.StatusCreated, "", goodOffer)
	for range 2 {
		s.holdOffer.Store(new(func() error { return trunk.ErrTooManyOffers }))
		s.post(http.StatusServiceUnavailable, "", goodOffer)
	}
	s.expect(http.StatusConflict, "DELETE "+replaced, "", "")
	s.expect(http.StatusOK, "DELETE "+connected, "", "")
	s.expectSeated(false)
}

func TestAClientThatWasReplacedCannotChangeTheSeat(t *testing.T) {
	s := newStudio(t)
	change := func(status int, client string, op room.Op) {
		t.Helper()
		s.expect(status, "POST /v1/rooms/"+string(s.id)+"/changes", "", fmt.Sprintf(`{"op":%q,"client":%q}`, op, client))
	}
	change(http.StatusOK, "laptop", room.Join)
	change(http.StatusOK, "laptop", room.MicOff)
	change(http.StatusConflict, "phone", room.Join)
	change(http.StatusConflict, "laptop", room.VideoOff)
	change(http.StatusConflict, "laptop", room.Leave)
	change(http.StatusOK, "phone", room.ScreenOn)
	session := s.post(http.StatusCreated, "encoder", goodOffer)
	change(http.StatusConflict, "phone", room.VideoOff)
	change(http.StatusConflict, "phone", room.Leave)
	s.connect("encoder", room.Devices{})
	s.expect(http.StatusOK, "DELETE "+session, "", "")
}

// connect has the relay hear the offer with that key, and waits for the guest to have those devices.
func (s studio) connect(key string, want room.Devices) {
	s.Helper()
	s.occupant.Store(new(func() (string, error) { return key, nil }))
	for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		if seat := must(s.operator.Room(s.Context(), s.id)).State.Seat[1]; seat.Speaker == 2 && seat.Devices == want {
			return
		} else if time.Since(began) > 10*time.Second {
			s.Fatalf("the encoder's seat is %+v", seat)
		}
	}
}

func TestAnOfferTurnsDevicesOnOnlyAfterItsHandshake(t *testing.T) {
	s := newStudio(t)
	change := func(ops ...room.Op) {
		for _, op := range ops {
			s.expect(http.StatusOK, "POST /v1/rooms/"+string(s.id)+"/changes", "", fmt.Sprintf(`{"op":%q}`, op))
		}
	}
	offer := func(key string) {
		asked := make(chan struct{}, handshakePolls)
		s.occupant.Store(new(func() (string, error) { asked <- struct{}{}; return "browser", nil }))
		s.post(http.StatusCreated, key, goodOffer)
		for range 4 {
			if seat := must(s.operator.Room(t.Context(), s.id)).State.Seat[1]; !seat.MicOff || seat.Video != room.NoVideo {
				t.Fatalf("before the handshake, the seat is %+v", seat)
			}
			<-asked
		}
	}
	change(room.Join, room.VideoOff, room.MicOff)
	offer("first")
	s.connect("first", room.Devices{})

	change(room.VideoOff, room.MicOff)
	offer("second")
	change(room.CameraOn, room.VideoOff) // What is said after the offer stands.
	s.connect("second", room.Devices{Video: room.NoVideo})
}

// The room's other relay learns of it from the ledger, whatever becomes of the control node that answered.
func TestATakeoverIsInTheLedgerBeforeTheEncoderIsAnswered(t *testing.T) {
	s := newStudio(t)
	expect := func(count uint64) {
		t.Helper()
		r := must(ledger.ReadFiles(t.Context(), s.kv, []room.ID{s.id}))[0]
		if got := r.Seats.Takeovers[1]; got.Count != count || count > 0 && got.Relay != r.Placement.Relay.Node {
			t.Errorf("the seat's takeover is %+v, want number %d", got, count)
		}
	}
	s.post(http.StatusCreated, "", goodOffer)
	s.holdOffer.Store(new(func() error { return trunk.ErrTooManyOffers }))
	s.post(http.StatusServiceUnavailable, "", goodOffer)
	expect(0)
	for range 2 {
		s.post(http.StatusCreated, "copied", goodOffer)
		expect(1)
	}
	// An encoder that is overtaken on its way must not close the connection of the later one.
	s.holdOffer.Store(new(func() error {
		s.post(http.StatusCreated, "", goodOffer)
		return nil
	}))
	s.post(http.StatusCreated, "", goodOffer)
	expect(2)
}

func TestAWHIPDeleteThatReusesAKeyForAnotherSessionIsRefused(t *testing.T) {
	s := newStudio(t)
	s.expect(http.StatusOK, "DELETE "+s.post(http.StatusCreated, "", goodOffer), "delete", "")
	s.expect(http.StatusUnprocessableEntity, "DELETE "+s.post(http.StatusCreated, "", goodOffer), "delete", "")
	s.expectSeated(true)
}

func TestTheEndOfASessionThatNeverConnectedLeavesTheSeatToTheClientOnAir(t *testing.T) {
	s := newStudio(t)
	hears := func(key string, err error) { s.occupant.Store(new(func() (string, error) { return key, err })) }
	first, second := s.post(http.StatusCreated, "first", goodOffer), s.post(http.StatusCreated, "second", goodOffer)
	hears("", trunk.ErrBusy)
	s.expect(http.StatusServiceUnavailable, "DELETE "+second, "end", "")
	hears("first", nil)
	s.expect(http.StatusConflict, "DELETE "+second, "end", "")
	hears("", nil)
	s.expect(http.StatusConflict, "DELETE "+second, "end", "")
	s.expectSeated(true)
	s.expect(http.StatusOK, "DELETE "+first, "", "")

	s.post(http.StatusCreated, "third", goodOffer)
	hears("fourth", nil)
	s.expect(http.StatusOK, "DELETE "+s.post(http.StatusCreated, "fourth", goodOffer), "", "")
	s.expectSeated(false)
}

func TestTheEndsOfTwoSessionsThatNeverConnectedFreeNoSeat(t *testing.T) {
	s := newStudio(t)
	s.post(http.StatusCreated, "on air", goodOffer)
	s.occupant.Store(new(func() (string, error) { return "on air", nil }))
	first, second := s.post(http.StatusCreated, "", goodOffer), s.post(http.StatusCreated, "", goodOffer)
	s.expect(http.StatusConflict, "DELETE "+second, "", "")
	s.expect(http.StatusConflict, "DELETE "+first, "", "")
	s.expectSeated(true)
}

func TestASessionsLocationTakesCandidatesAndChecks(t *testing.T) {
	t.Parallel()
	s := newStudio(t)
	session := s.post(http.StatusCreated, "key", goodOffer)
	s.expect(http.StatusNoContent, "PATCH "+session, "", "a=end-of-candidates\r\n")
	s.expect(http.StatusNoContent, "GET "+session, "", "")
}
