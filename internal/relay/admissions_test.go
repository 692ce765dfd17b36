package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

func TestACopyOfAReplacedOfferGetsItsAnswerAndChangesNothing(t *testing.T) {
	for _, client := range []string{"", "a page"} {
		c, guests := start(t, clean)
		core := c.relays[primary].core
		offer := func(key string) rtc.Credentials {
			o := trunk.Offer{Room: testRoom, Speaker: guests[0].id, Client: client, Key: key, SDP: key}
			credentials, err := core.admit(c.now, o, &rtc.Offer{}, rtc.NewCredentials())
			if err != nil {
				t.Fatal(err)
			}
			return credentials
		}
		first, later := offer("first"), offer("later")
		if offer("first") != first || offer("later") != later {
			t.Error("a copy gets another answer")
		}
		if core.byUfrag[later.Ufrag] == nil {
			t.Fatal("the copy has replaced the later offer")
		}
		finishHandshake(c, later)
		if offer("first") != first || core.byUfrag[later.Ufrag] == nil || core.byUfrag[first.Ufrag] != nil {
			t.Error("the copy can still connect after the later offer has")
		}
	}
}

func TestARoomRemembersFewOffersAndNoSpeakerPushesOutAnothers(t *testing.T) {
	var list admissions
	first := admission{speaker: room.Host, credentials: rtc.NewCredentials()}
	list.add(first)
	list.add(admission{speaker: room.Host, key: 1})
	for key := range uint64(2 * maxAdmissions) {
		list.add(admission{speaker: room.Host + 1, key: key})
	}
	if got, _ := list.replaced(first); got != first.credentials {
		t.Error("the host's offer is forgotten")
	}
	for guest := range room.Speaker(2 * maxAdmissions) {
		list.add(admission{speaker: guest})
	}
	if len(list) != maxAdmissions {
		t.Errorf("%d offers are remembered", len(list))
	}
}

// offerUnder returns the primary's answer to an offer of a guest's client.
func offerUnder(t *testing.T, c *cell, g *guest, key string) rtc.Credentials {
	t.Helper()
	o := trunk.Offer{Room: testRoom, Speaker: g.id, Client: "a page", Key: key, SDP: key}
	credentials, err := c.relays[primary].core.admit(c.now, o, &rtc.Offer{}, rtc.NewCredentials())
	if err != nil {
		t.Fatal(err)
	}
	return credentials
}

func TestACopyOfAnOfferThatTimedOutGetsItsAnswerAndAConnection(t *testing.T) {
	c, guests := start(t, clean)
	core := c.relays[primary].core
	first := offerUnder(t, c, guests[0], "first")
	if c.run(time.Minute); core.byUfrag[first.Ufrag] != nil {
		t.Fatal("the connection has not timed out")
	}
	if offerUnder(t, c, guests[0], "first") != first {
		t.Error("the copy gets another answer")
	}
	if core.byUfrag[first.Ufrag] == nil {
		t.Error("the answer leads to no connection")
	}
}

// The time that a request spends in the socket of a paused node is not in its age.
func TestAnOfferWhoseOnlyTryWasHeldLeavesALaterOneAlone(t *testing.T) {
	c, guests := start(t, clean)
	later := offerUnder(t, c, guests[0], "later")
	c.run(100 * time.Millisecond)
	if offerUnder(t, c, guests[0], "held"); c.relays[primary].core.byUfrag[later.Ufrag] == nil {
		t.Error("the later offer cannot connect")
	}
}

func finishHandshake(c *cell, ours rtc.Credentials) {
	core := c.relays[primary].core
	_, server := rtc.NewCiphers(rtc.Secret{})
	core.secure(c.now, core.byUfrag[ours.Ufrag], server)
}

func TestAnOfferTakesTheSeatOnlyByFinishingItsHandshake(t *testing.T) {
	c, guests := start(t, clean)
	core := c.relays[primary].core
	later, held := offerUnder(t, c, guests[0], "later"), offerUnder(t, c, guests[0], "held")
	finishHandshake(c, later)
	c.run(deliveryLife + time.Second)
	if conn := core.rooms[0].seats[0].conn; conn == nil || conn.credentials != later || core.byUfrag[held.Ufrag] != nil || core.pending != 0 {
		t.Errorf("the seat has another connection, or %d are still pending", core.pending)
	}
}

func TestASeatKeepsOnlyItsLatestOffersPending(t *testing.T) {
	c, guests := start(t, clean)
	var last rtc.Credentials
	for i := range 3 * maxOwnAdmissions {
		last = offerUnder(t, c, guests[0], fmt.Sprint(i))
	}
	if core := c.relays[primary].core; core.pending != maxOwnAdmissions || core.byUfrag[last.Ufrag] == nil {
		t.Errorf("%d are pending, or the last is not", core.pending)
	}
}
