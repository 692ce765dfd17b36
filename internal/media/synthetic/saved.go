package synthetic

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

// ReadSavedShot is ReadShot for a frame as a file holds it: NAL units that each follow four bytes of their length.
func ReadSavedShot(frame []byte) (Shot, bool) {
	var units h264.AVCC
	if units.Unmarshal(frame) != nil {
		return Shot{}, false
	}
	const opening = 3 // units: a keyframe's two parameter sets, and the stamp
	payload := []byte{nalSTAP}
	for _, unit := range units[:min(len(units), opening)] {
		payload = appendUnit(payload, unit)
	}
	return ReadShot(payload)
}
