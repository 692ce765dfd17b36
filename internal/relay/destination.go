package relay

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

// A speaker has their connection's keys, so they can send authentic datagrams under any source address. They must not thereby
// aim their downlink at a victim, or take another speaker's address. So an address must first show that the speaker receives there:
// by being the only one that our side of the DTLS handshake went to, or by answering a challenge. That is an ICE check whose
// transaction id cannot be guessed. See journal/bugs/a-guest-could-aim-their-downlink-at-a-victim.md.

// challengeMark begins a challenge's transaction id. That of any other check begins with a time, which is never negative.
const challengeMark = 0xff

var challengeKey = rand.Text()

// A destination is where a connection's media goes.
type destination struct {
	addr         netip.AddrPort   // the last verified address that the speaker has used, if any
	verified     []netip.AddrPort // some of conn.checked
	challengedAt clock.Time
	wandered     bool  // our side of the handshake has gone to several addresses
	rival        *conn // another seat's connection, which has been challenged for one of the verified addresses
}

// sendsTo returns the address for SRTP and SRTCP. A connection that has no destination yet gets no media.
func (c *conn) sendsTo() netip.AddrPort { return cmp.Or(c.destination.addr, c.addr) }

// follow notes the address that the speaker now uses. Media goes on to the earlier one until that is verified.
func (c *conn) follow(now clock.Time, addr netip.AddrPort) {
	switch d := &c.destination; {
	case c.cipher == nil:
		d.wandered = d.wandered || c.handshake != nil && addr != c.addr
	case addr == d.addr:
	case c.sendOnly() || slices.Contains(d.verified, addr): // An encoder gets only feedback, and FFmpeg answers no checks.
		d.addr = addr
	default:
		c.challenge(now, addr)
	}
	c.addr = addr
}

// verifyByHandshake gives a connection whose handshake has just finished its first destination, or asks for one.
func (c *conn) verifyByHandshake(now clock.Time) {
	if d := &c.destination; !d.wandered {
		d.verified = append(d.verified, c.addr)
	}
	c.follow(now, c.addr)
}

func (c *conn) challengeFor(addr netip.AddrPort) rtc.Transaction {
	sum := sha256.Sum256(fmt.Append(nil, challengeKey, c.credentials.Ufrag, addr))
	sum[0] = challengeMark
	return rtc.Transaction(sum[:])
}

// challenge is called only for a datagram from addr, so a forger gets no more datagrams out of it than they put in.
func (c *conn) challenge(now clock.Time, addr netip.AddrPort) {
	if d := &c.destination; now.Sub(d.challengedAt) >= firstRTTEvery {
		d.challengedAt = now
		c.core().outbox.SendCheck(addr, &c.checker, c.challengeFor(addr))
	}
}

// challengeAhead verifies the address of an ICE check. The answer then comes with the speaker's first media from there.
func (c *conn) challengeAhead(now clock.Time, addr netip.AddrPort) {
	if c.cipher != nil && !c.sendOnly() && !slices.Contains(c.destination.verified, addr) {
		c.challenge(now, addr)
	}
}

// contests reports whether an address belongs to another seat's live connection, and then challenges c for it. A port may
// have been given to another speaker before we have noticed that the first has gone.
func (c *conn) contests(now clock.Time, addr netip.AddrPort) bool {
	holder := c.core().byAddr[addr]
	if !holder.alive(now) || holder.closed || holder.room == c.room && holder.seat == c.seat || !holder.receivesAt(addr) {
		return false
	}
	holder.destination.rival = c
	c.challenge(now, addr)
	return true
}

func (c *conn) receivesAt(addr netip.AddrPort) bool {
	return addr == c.destination.addr || slices.Contains(c.destination.verified, addr)
}

// receiveProof takes the answer to a challenge of c or of its rival. It is no evidence for the on-air gate, since
// the speaker's media may still be waiting on another path.
func (c *conn) receiveProof(now clock.Time, d rtc.Datagram) bool {
	if id, ok := rtc.TransactionOf(d.Data); !ok || id[0] != challengeMark || !c.admitSetup(now, len(d.Data)) {
		return false
	}
	for _, claimant := range [...]*conn{c, c.destination.rival} {
		if claimant == nil || claimant.closed {
			continue
		}
		if id, ok := rtc.Checked(d.Data, claimant.theirs); !ok || id != claimant.challengeFor(d.Addr) {
			continue
		}
		if claimant != c {
			c.destination.rival = nil
			c.destination.forget(d.Addr)
			claimant.admitAddress(d.Addr)
		}
		if to := &claimant.destination; !slices.Contains(to.verified, d.Addr) {
			to.verified = append(to.verified, d.Addr)
		}
		claimant.follow(now, claimant.addr)
		return true
	}
	return false
}

func (d *destination) forget(addr netip.AddrPort) {
	if d.verified = slices.DeleteFunc(d.verified, func(a netip.AddrPort) bool { return a == addr }); d.addr == addr {
		d.addr = netip.AddrPort{}
	}
}

// admitAddress lets the connection send from an address.
func (c *conn) admitAddress(addr netip.AddrPort) {
	c.checked = append(slices.DeleteFunc(c.checked, func(a netip.AddrPort) bool { return a == addr }), addr)
	if len(c.checked) > maxAddresses {
		i := slices.IndexFunc(c.checked, func(a netip.AddrPort) bool { return a != c.addr && a != c.source && a != c.destination.addr })
		c.core().release(c.checked[i], c)
		c.destination.forget(c.checked[i])
		c.checked = slices.Delete(c.checked, i, i+1)
	}
	c.core().assign(addr, c)
}
