package relay

import (
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/knownbug"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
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
		if core.byUfrag[later.Ufrag] == nil || core.byUfrag[first.Ufrag] != nil {
			t.Error("the copy has replaced the later offer")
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
	bug := knownbug.Expect(t, "An offer that a paused control node has held can replace a later one")
	c, guests := start(t, clean)
	later := offerUnder(t, c, guests[0], "later")
	c.run(100 * time.Millisecond)
	if offerUnder(t, c, guests[0], "held"); c.relays[primary].core.byUfrag[later.Ufrag] == nil {
		bug.Errorf("the later offer cannot connect")
	}
}
