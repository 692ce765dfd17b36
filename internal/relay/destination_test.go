package relay

import (
	"net/netip"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

var victim = netip.MustParseAddrPort("192.0.2.1:53")

// watchVictim returns how many bytes of SRTP and SRTCP a relay has sent to the victim so far.
func (r *testRelay) watchVictim() *int {
	bytes, write := new(int), r.core.outbox.Write
	r.core.outbox.Write = func(datagrams []rtc.Datagram) {
		for _, d := range datagrams {
			if d.Addr == victim && rtc.Classify(d.Data) != rtc.STUN {
				*bytes += len(d.Data)
			}
		}
		write(datagrams)
	}
	return bytes
}

func TestAGuestCannotAimTheirDownlinkAtAnotherAddress(t *testing.T) {
	c, guests := start(t, clean, clean)
	e, r := guests[1].active, c.relays[primary]
	sent, conn := r.watchVictim(), r.core.byAddr[e.addr]
	// The guest has seen the challenge for their own address, and answers with that.
	ownChallenge, _ := rtc.ParseBinding(conn.checker.Append(nil, conn.challengeFor(e.addr)))
	answer, _ := ownChallenge.Answer(testOffer.Credentials, victim)
	e.addr = victim
	for range 20 {
		e.send(e.check())
		e.send(answer)
		c.run(100 * ms)
	}
	if *sent > 0 || conn.addr != victim {
		t.Errorf("the guest sends from %v, and the victim has been sent %d bytes", conn.addr, *sent)
	}
}

type idleHandshake struct{}

func (idleHandshake) Feed([]byte) bool { return true }
func (idleHandshake) Close()           {}

func TestAHandshakeThatHasChangedItsAddressVerifiesNone(t *testing.T) {
	for _, honest := range []bool{false, true} {
		c, guests := start(t, clean, clean)
		g, r := guests[1], c.relays[primary]
		r.beforeSecure = func(e *end, conn *conn) {
			conn.handshake = idleHandshake{}
			if e.rebind(); !honest {
				e.addr = victim
			}
			r.core.receive(c.now, rtc.Datagram{Addr: e.addr, Data: e.check()})
		}
		g.port += 10
		g.connect(primary)
		g.move(primary)
		since := c.now.Add(time.Second)
		c.run(3 * time.Second)
		if honest {
			c.expectAll(since, 700*ms, guests...)
		} else if conn := r.core.byAddr[victim]; conn.listening {
			t.Error("the victim is sent media")
		}
	}
}

func TestAGuestCannotTakeAnotherSpeakersAddress(t *testing.T) {
	c, guests := start(t, clean, clean, clean)
	target, forger, since := guests[0].active, guests[2].active, c.now
	conn := c.relays[primary].core.byAddr[forger.addr]
	conn.theirs = rtc.NewCredentials() // All other test speakers share theirs.
	conn.checker = rtc.NewChecker(conn.credentials, conn.theirs)
	for range 300 {
		c.relays[primary].core.receive(c.now, rtc.Datagram{Addr: target.addr, Data: forger.check()})
		c.run(10 * ms)
	}
	c.expectAll(since, 200*ms, guests...)
}

func TestAPortThatHasPassedToAnotherSpeakerIsTheirsAtOnce(t *testing.T) {
	c, guests := start(t, clean, clean, clean)
	gone, heir, r := guests[2].active, guests[1].active, c.relays[primary]
	guests[2].up.loss = 1
	c.run(100 * ms)
	heir.addr, r.ends[gone.addr] = gone.addr, heir
	heir.send(heir.check())
	c.run(4*clean.delay + 2*longTick)
	if conn := r.core.byAddr[heir.addr]; conn.credentials != heir.credentials || conn.sendsTo() != heir.addr {
		t.Errorf("speaker %d has the address, and is sent to at %v", conn.speaker(), conn.sendsTo())
	}
}

// The speaker's first check from the new network is also the one that nominates it, which is the slowest case.
func TestAChangeOfNetworkCostsOneRoundTrip(t *testing.T) {
	c, guests := start(t, clean, clean)
	e, conn := guests[1].active, c.relays[primary].core.byAddr[guests[1].active.addr]
	e.rebind()
	e.send(e.check())
	var heard clock.Time
	for began := c.now; conn.sendsTo() != e.addr && c.now.Sub(began) < time.Second; c.run(ms) {
		if heard == 0 && conn.addr == e.addr {
			heard = c.now
		}
	}
	if took := c.now.Sub(heard); took < 2*clean.delay || took > 2*(clean.delay+clean.jitter)+2*stepEvery {
		t.Errorf("the downlink has moved after %v, on a link with a delay of %v", took, clean.delay)
	}
}
