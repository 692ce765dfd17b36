package e2e

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/api"
)

//e2e:cores 1
func TestTheLatestClientOfASpeakerIsFirstAtARelayThatKnowsNeither(t *testing.T) {
	c := startOpenManualCell(t)
	id := c.openRoomOfThree(room.Synthetic).ID
	guest, identity := c.operator.As(must(c.operator.Invite(t.Context(), id)).Token), must(rtc.NewIdentity())
	joined := map[string]time.Time{}
	admits := func(client string) bool {
		sdp := rtc.SpeakerFormats.Offer(rtc.NewCredentials(), identity)
		_, err := guest.SendOffer(t.Context(), id, api.Offer{SDP: sdp, Client: client, AgeMS: time.Since(joined[client]).Milliseconds()})
		return err == nil
	}
	for _, client := range []string{"earlier", "later"} {
		_, err := guest.ChangeSeat(t.Context(), id, api.SeatChange{Op: room.Join, Client: client})
		if err != nil && api.CodeOf(err) != api.Seated {
			t.Fatal(err)
		}
		joined[client] = time.Now()
		eventually(t, "the "+client+" client's offer to be answered", func() bool { return admits(client) })
	}
	relay, killed := c.node("relay-0"), time.Now()
	killNodes(relay)
	relay.start()
	// The later one never connects, so the earlier one must get in at last.
	for _, client := range []string{"later", "earlier"} {
		eventually(t, "the "+client+" client's offer to be answered again", func() bool { return admits(client) })
	}
	if took := time.Since(killed); took < 5*time.Second {
		t.Errorf("the earlier client was admitted %v after the relay's death", took)
	}
}
