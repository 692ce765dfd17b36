package relay

import (
	"log/slog"
	"slices"

	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/wire/trunk"
)

// A codecSet has one bit for each codec.
type codecSet uint8

func (s codecSet) has(c rtc.Codec) bool { return s&(1<<c) != 0 }

func setOf(formats *rtc.VideoFormats) (s codecSet) {
	for _, c := range rtc.VideoCodecs {
		if formats.Has(c) {
			s |= 1 << c
		}
	}
	return s
}

// videoCodecs is what a seat's speaker said of video codecs in their latest offer, and which one they use.
// Each speaker makes the same offer to both of a room's relays, so the two come to the same choices.
type videoCodecs struct {
	sends, receives codecSet  // empty for a speaker without a camera, or without video slots
	preferred       rtc.Codec // the room's, which settles a tie
	sending         codecSet  // that of their latest keyframe; empty before the first
	// logged has, by seat, the speaker for whom we have already logged that they cannot decode this one.
	logged [room.MaxSeats]room.Speaker
}

// noteOffer records the video codecs of a seat's offer.
func (s *roomState) noteOffer(seat int, offer *rtc.Offer) {
	v := &s.seats[seat].codecs
	v.sends, v.receives, v.preferred = setOf(&offer.Formats.Camera), setOf(&offer.Formats.SlotVideo), offer.PreferredVideo
}

// codecFor returns the video codec that an admitted speaker should start with.
func (c *core) codecFor(o trunk.Offer) rtc.Codec {
	s := c.roomsByID[o.Room]
	seat, _ := s.seatOf(o.Speaker)
	return s.bestCodec(seat)
}

// lacking returns the other seats whose speakers take video, but not in every one of some codecs.
func (s *roomState) lacking(sender int, codecs codecSet) (seats []int) {
	for i := range s.seats {
		if receives := s.receives(i); i != sender && receives != 0 && codecs&^receives != 0 {
			seats = append(seats, i)
		}
	}
	return seats
}

// receives returns the codecs that a seat's speaker can decode. For a speaker in another region, only the room's placement says so.
func (s *roomState) receives(seat int) codecSet {
	if sole := s.spec.soleCodecs[s.seats[seat].Speaker]; sole != "" {
		for _, c := range rtc.VideoCodecs {
			if c.String() == sole {
				return 1 << c
			}
		}
	}
	return s.seats[seat].codecs.receives
}

// bestCodec returns the one of a seat's codecs that most of the others can decode.
func (s *roomState) bestCodec(seat int) rtc.Codec {
	v := &s.seats[seat].codecs
	best := v.preferred
	for _, c := range rtc.VideoCodecs {
		if v.sends.has(c) && (!v.sends.has(best) || len(s.lacking(seat, 1<<c)) < len(s.lacking(seat, 1<<best))) {
			best = c
		}
	}
	return best
}

// chooseCodecs returns a codec for each speaker for whom the choice matters. In a room whose clients are all alike there is no such
// speaker, and it allocates nothing.
func (s *roomState) chooseCodecs() (choices []room.CodecChoice) {
	for i := range s.seats {
		seat := &s.seats[i]
		if len(s.lacking(i, seat.codecs.sends)) == 0 {
			continue
		}
		best := s.bestCodec(i)
		choice, inUse := room.CodecChoice{Speaker: seat.Speaker, Codec: best.String()}, seat.codecs.sending&seat.codecs.sends
		if inUse == 0 {
			inUse = 1 << best
		}
		for _, listener := range s.lacking(i, inUse) {
			choice.UnseenBy = append(choice.UnseenBy, s.seats[listener].Speaker)
			s.logUnseen(i, listener, best)
		}
		choices = append(choices, choice)
	}
	return choices
}

// logUnseen says, once for each pair of speakers, why a listener gets no video of a speaker.
func (s *roomState) logUnseen(sender, listener int, best rtc.Codec) {
	from, to := &s.seats[sender], s.seats[listener].Speaker
	if from.codecs.logged[listener] == to || !s.spec.primary {
		return
	}
	from.codecs.logged[listener] = to
	log := slog.With("room", s.spec.room, "speaker", from.Speaker, "listener", to, "codec", best.String())
	if slices.Contains(s.lacking(sender, 1<<best), listener) {
		log.Warn("the room's clients have no video codec in common: a listener cannot decode a speaker's, and gets only their audio")
	} else {
		log.Info("a listener gets no video of a speaker until the speaker changes to the codec that signaling names")
	}
}
