package synthetic

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

// ReadSavedShot is ReadShot for a frame as a file holds it: NAL units that each follow four bytes of their length.
func ReadSavedShot(frame []byte) (Shot, bool) {
	var units h264.AVCC
	if units.Unmarshal(frame) != nil {
		return Shot{}, false
	}
	const opening = 3 // units: a keyframe's two parameter sets, and the frame tag
	payload := []byte{nalSTAP}
	for _, unit := range units[:min(len(units), opening)] {
		payload = appendUnit(payload, unit)
	}
	return ReadShot(payload)
}

// IntactSavedShot reports whether such a frame has every byte that its camera made.
// The checksum is of the RTP payloads, so it makes those again.
func IntactSavedShot(frame []byte) bool {
	var units h264.AVCC
	if units.Unmarshal(frame) != nil || len(units) < 2 {
		return false
	}
	c, payload := Camera{slice: units[len(units)-1]}, []byte{nalReference | nalSTAP}
	for _, unit := range units[:len(units)-1] {
		if payload = appendUnit(payload, unit); h264.NALUType(unit[0]&nalTypeMask) == h264.NALUTypeSEI {
			c.payloads, payload = append(c.payloads, payload), []byte{nalReference | nalSTAP}
		}
	}
	last := len(c.payloads) - 1
	switch {
	case last < 0 || len(payload) > 1:
		return false
	case c.fragments() == 0:
		c.payloads[last] = appendUnit(c.payloads[last], c.slice)
	default:
		c.fragment(c.fragments())
	}
	var checksum Checksum
	for seq, payload := range c.payloads {
		_, sum := ReadPayload(payload)
		checksum.Add(int64(seq), sum)
	}
	return checksum.Intact(0)
}
