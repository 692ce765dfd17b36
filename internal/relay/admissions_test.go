package relay

import (
	"testing"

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
