package relay

import (
	"errors"
	"fmt"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/trunk"
)

var errResumed = errors.New("a session can be resumed once at a relay; make an offer with no ticket")

// resume is admit for a speaker who brings the keys of an earlier session. The generation of the SSRCs is
// the epoch of our post, which no other relay has had, and a seat may use it once. So no nonce repeats.
func (c *core) resume(now clock.Time, o trunk.Offer, offer *rtc.Offer, fresh rtc.Credentials, keys *rtc.Cipher) (rtc.Credentials, error) {
	s := c.stagesByRoom[o.Room]
	if s == nil {
		return fresh, trunk.ErrNotHere
	}
	offer.Generation = rtc.Generation(s.charge.epoch)
	ours, err := c.admit(now, o, offer, fresh)
	if err != nil || ours != fresh {
		return ours, err
	}
	conn := c.byUfrag[ours.Ufrag]
	if s.resumed[conn.seat] == s.charge.epoch || s.charge.epoch > 255 {
		c.close(conn)
		return ours, fmt.Errorf("%w: %w", trunk.ErrBadOffer, errResumed)
	}
	s.resumed[conn.seat], conn.greeted = s.charge.epoch, now
	c.secure(now, conn, keys)
	return ours, nil
}
