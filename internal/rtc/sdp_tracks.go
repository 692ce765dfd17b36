package rtc

import (
	"fmt"
	"slices"
	"strings"
)

// checkTracks refuses an offer that plainly sends a second track of a kind, since a seat carries only one.
//
// A further sendrecv section may be meant as a slot: that is the default direction of a transceiver, and browsers and
// pion give it an msid though it has nothing to send. So it counts as a track only if it shares its stream with another section.
func (o *Offer) checkTracks() error {
	return o.refuseSecondTrack(func(s section) bool {
		stream := s.stream()
		shares := func(other section) bool {
			return other.MediaDescription != s.MediaDescription && other.stream() == stream
		}
		return s.has("sendonly", "") || stream != "" && slices.ContainsFunc(o.sections, shares)
	})
}

// CheckIngest refuses an offer with any further section that may send. Over WHIP, sendrecv means a track (RFC 9725, section 4.2).
func (o *Offer) CheckIngest() error { return o.refuseSecondTrack(func(section) bool { return true }) }

func (o *Offer) refuseSecondTrack(isTrack func(section) bool) error {
	for _, s := range o.sections {
		maySend := s.MediaName.Media == s.kind.String() && inUse(s.MediaDescription) && !s.has("inactive", "") && !s.has("recvonly", "")
		if maySend && s.role != uplink && isTrack(s) {
			return fmt.Errorf("the offer sends more than one %v track, and a seat carries one: "+
				"mix them before you send them, or make the section with a=mid:%.40s recvonly", s.kind, s.mid())
		}
	}
	return nil
}

// stream returns the id of the MediaStream that the section's track is in, or "".
func (s section) stream() string {
	for _, a := range s.Attributes {
		msid, found := a.Value, a.Key == "msid"
		if a.Key == "ssrc" {
			_, msid, found = strings.Cut(a.Value, " msid:")
		}
		if id, _, _ := strings.Cut(msid, " "); found && id != "-" {
			return id
		}
	}
	return ""
}
