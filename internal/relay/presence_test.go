package relay

import (
	"fmt"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// expectPresence checks the reports of both relays.
func (c *cell) expectPresence(want string) {
	c.Helper()
	for i, r := range c.relays {
		p := r.core.reportPresence()
		if got := fmt.Sprintf("%v receiving=%v expecting=%v", p.Silent, p.Receiving, p.Expecting); got != want {
			c.Fatalf("the %s reports %q, want %q", relayNames[i], got, want)
		}
	}
}

func TestARelayReportsWhomItDoesNotHear(t *testing.T) {
	c := newCell(t)
	c.announce()
	c.expectPresence("map[room:[]] receiving=false expecting=false")

	host, guest := c.join(wire{}), c.join(wire{})
	c.change(room.Mute, host.id)
	c.run(10 * time.Second)
	guest.active = nil // Only STUN checks come from here on.
	c.run(10 * time.Second)
	c.expectPresence("map[] receiving=true expecting=true")

	guest.up.loss = 1
	c.run(3500 * ms)
	c.expectPresence("map[room:[2]] receiving=true expecting=true")

	host.up.loss = 1
	c.run(3500 * ms)
	c.expectPresence("map[room:[1 2]] receiving=false expecting=true")
	c.run(consentLife)
	c.expectPresence("map[room:[1 2]] receiving=false expecting=false")

	// An offer shows that somebody is trying, but not that they can reach us.
	for _, r := range c.relays {
		if _, err := r.core.admit(c.now, trunk.Offer{Room: testRoom, Speaker: host.id}, testOffer, rtc.NewCredentials()); err != nil {
			t.Fatal(err)
		}
	}
	for _, d := range []time.Duration{time.Second, 25 * time.Second} {
		c.run(d)
		c.expectPresence("map[room:[1 2]] receiving=false expecting=true")
	}

	host.up.loss = 0
	host.connect(primary)
	host.connect(standby)
	c.run(time.Second)
	c.expectPresence("map[room:[2]] receiving=true expecting=true")
}

func TestANewSpeakerHasTimeToConnectBeforeBeingReported(t *testing.T) {
	c := newCell(t)
	c.change(room.Join, room.Host)
	c.run(2 * time.Second)
	c.expectPresence("map[] receiving=false expecting=false")
	c.run(1500 * ms)
	c.expectPresence("map[room:[1]] receiving=false expecting=false")
}

func TestARelayThatTakesARoomOverExpectsItsSpeakers(t *testing.T) {
	c := newCell(t)
	for _, r := range c.relays {
		r.epoch++
	}
	c.change(room.Join, room.Host)
	c.expectPresence("map[room:[1]] receiving=false expecting=true")
}

func TestATakeoverKeepsOnlyOlderClientsFromTheStandby(t *testing.T) {
	c, guests := start(t, clean, clean)
	core := c.relays[standby].core
	seats, ch := &core.rooms[0].seats, core.rooms[0].spec
	admits := func(after, age time.Duration) bool {
		_, err := core.admit(c.now.Add(after),
			trunk.Offer{Room: testRoom, Speaker: guests[1].id, Client: "browser", Age: age}, &rtc.Offer{}, rtc.NewCredentials())
		return err == nil
	}
	ch.takeovers[1] = 1
	if core.carry(c.now, ch); seats[0].conn == nil || seats[1].conn != nil {
		t.Errorf("the connections are %p and %p", seats[0].conn, seats[1].conn)
	}
	if admits(time.Second, time.Minute) {
		t.Error("the client that was replaced is admitted")
	}
	if !admits(2*time.Second, time.Second) {
		t.Error("a later client is refused")
	}
	if core.carry(c.now, ch); seats[1].pending == nil {
		t.Error("the takeover has closed the connection of a later client")
	}
	if !admits(deliveryLife, time.Minute) {
		t.Error("an encoder that has never connected keeps the earlier client from the standby")
	}
}

func TestAnOfferThatWasOvertakenLeavesTheLaterOneAlone(t *testing.T) {
	c, guests := start(t, clean)
	for _, age := range []time.Duration{0, time.Second} {
		_, err := c.relays[primary].core.admit(c.now,
			trunk.Offer{Room: testRoom, Speaker: guests[0].id, Age: age}, &rtc.Offer{}, rtc.NewCredentials())
		if (err == nil) != (age == 0) {
			t.Errorf("an offer that has waited for %v gets %v", age, err)
		}
	}
}
