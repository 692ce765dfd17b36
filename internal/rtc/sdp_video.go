package rtc

import (
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// h264Profiles are the starts of the profile-level-ids that we accept, the most widely decodable first:
// Constrained Baseline, Baseline, Main and High.
var h264Profiles = [...]string{"42e0", "42", "4d", "64"}

var errNoVideoCodec = errors.New("no video codec in common: the offer's video sections must list VP8, " +
	"or H.264 with packetization-mode=1 in the Baseline, Main or High profile")

// videoParameters holds the a=fmtp of each video codec, which an answer repeats.
type videoParameters [Codecs]string

// chooseVideo agrees on every video codec that a section lists. The slots get those that they all list, under one number.
func (o *Offer) chooseVideo(s section) error {
	f := &o.Formats
	agreed := &f.Camera
	if s.role == downlink {
		agreed = &f.SlotVideo
	}
	for _, codec := range VideoCodecs {
		payloadType, parameters := s.findVideo(codec)
		parameters, sets := cutParameterSets(parameters)
		if s.role == uplink && codec == H264 {
			o.ParameterSets = sets
		}
		rtx, _ := s.findFormat("rtx/90000", fmt.Sprintf("apt=%d;", payloadType))
		if payloadType = s.agree(agreed[codec].Type, payloadType); payloadType == 0 {
			agreed[codec] = VideoFormat{}
		} else {
			agreed[codec], o.parameters[s.role][codec] = VideoFormat{payloadType, s.agree(agreed[codec].RTX, rtx)}, parameters
		}
	}
	first := slices.IndexFunc(VideoCodecs[:], agreed.Has)
	if first < 0 {
		return errNoVideoCodec
	}
	if s.role == uplink {
		f.Media[Video] = agreed[VideoCodecs[first]].Type
		f.NoVideoNACK = !s.has("rtcp-fb", fmt.Sprint(f.Media[Video], " nack")) && !s.has("rtcp-fb", "* nack")
		f.FIR = s.has("rtcp-fb", fmt.Sprint(f.Media[Video], " ccm fir"))
		if s.has("rtcp-fb", fmt.Sprint(f.Media[Video], " goog-remb")) {
			f.SendTime = s.extensionID(sendTimeURI)
		}
		f.FEC, _ = s.findFormat("flexfec/90000")
	} else {
		fec, _ := s.findFormat("flexfec-03/90000")
		f.SlotFEC = s.agree(f.SlotFEC, fec)
		f.SlotPlayoutDelay = s.agree(f.SlotPlayoutDelay, s.extensionID(playoutDelayURI))
	}
	return nil
}

// cutParameterSets takes sprop-parameter-sets (RFC 6184, section 8.1) out of an a=fmtp, and returns the NAL units that it has.
func cutParameterSets(parameters string) (rest string, units [][]byte) {
	var others []string
	for parameter := range strings.SplitSeq(parameters, ";") {
		name, list, _ := strings.Cut(strings.TrimSpace(parameter), "=")
		if !strings.EqualFold(name, "sprop-parameter-sets") {
			others = append(others, parameter)
			continue
		}
		for text := range strings.SplitSeq(list, ",") {
			if unit, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(text, "=")); err == nil {
				units = append(units, unit)
			}
		}
	}
	return strings.Join(others, ";"), units
}

// findVideo returns a section's payload type for a video codec, or 0, and its parameters.
func (s section) findVideo(codec Codec) (payloadType uint8, parameters string) {
	if codec == VP8 {
		return s.findFormat("VP8/90000")
	}
	if payloadType, parameters = s.findH264("packetization-mode=1"); payloadType != 0 || s.role != uplink {
		return payloadType, parameters
	}
	// Mode 0 is a subset of mode 1, so any listener can play what such a sender sends. GStreamer also
	// names no mode if it makes its offer before its encoder has started.
	if interleaved, _ := s.findFormat("H264/90000", "packetization-mode=2"); interleaved != 0 {
		return 0, ""
	}
	return s.findH264("")
}

// findH264 returns the most widely decodable H.264 format that has a parameter.
func (s section) findH264(parameter string) (payloadType uint8, parameters string) {
	for _, profile := range h264Profiles {
		if payloadType, parameters = s.findFormat("H264/90000", parameter, "profile-level-id="+profile); payloadType != 0 {
			return payloadType, parameters
		}
	}
	// A format that names no profile is Baseline (RFC 6184, section 8.1).
	if named, _ := s.findFormat("H264/90000", parameter, "profile-level-id="); named != 0 {
		return 0, ""
	}
	return s.findFormat("H264/90000", parameter)
}

// listVideo returns the formats of a video section. A browser sends the first codec of an answer unless its page chooses another.
func (f Formats) listVideo(r role, first Codec, parameters *videoParameters) (formats []format) {
	agreed, order := f.SlotVideo, VideoCodecs
	if r == uplink {
		agreed = f.Camera
	}
	if order[0] != first {
		slices.Reverse(order[:])
	}
	for _, c := range order {
		v := agreed[c]
		formats = append(formats, format{v.Type, c.String() + "/90000", parameters[c]})
		if v.RTX != 0 {
			formats = append(formats, format{v.RTX, "rtx/90000", fmt.Sprint("apt=", v.Type)})
		}
	}
	if r == uplink {
		formats = append(formats, format{f.FEC, "flexfec/90000", "repair-window=200000"})
	} else {
		formats = append(formats, format{f.SlotFEC, "flexfec-03/90000", "repair-window=10000000"})
	}
	return slices.DeleteFunc(formats, func(f format) bool { return f.payloadType == 0 })
}
