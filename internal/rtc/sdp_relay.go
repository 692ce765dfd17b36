package rtc

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"kiteline.dev/kiteline/internal/room"
)

const (
	transportCCURI  = "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"
	playoutDelayURI = "http://www.webrtc.org/experiments/rtp-hdrext/playout-delay"
	sendTimeURI     = "http://www.webrtc.org/experiments/rtp-hdrext/abs-send-time"
	audioLevelURI   = "urn:ietf:params:rtp-hdrext:ssrc-audio-level"
	captureTimeURI  = "http://www.webrtc.org/experiments/rtp-hdrext/abs-capture-time"
	colourSpaceURI  = "http://www.webrtc.org/experiments/rtp-hdrext/color-space"

	// RelaySSRC is the sender of the relay's feedback.
	RelaySSRC = 0x4b4c00ff
	// firstSlotSSRC starts the slots' SSRCs. They are the same on every
	// connection, as each has keys of its own.
	firstSlotSSRC = 0x4b4c0000
)

// SlotSSRC returns the SSRC on which the relay sends a slot's audio or video.
func SlotSSRC(slot int, kind Kind) uint32 { return firstSlotSSRC + uint32(slot)*Kinds + uint32(kind) }

// SlotOf is the inverse of SlotSSRC.
func SlotOf(ssrc uint32) (slot int, kind Kind, ok bool) {
	n := ssrc - firstSlotSSRC
	return int(n / Kinds), Kind(n % Kinds), n < room.Slots*Kinds
}

// The SSRCs of the slots' RTX streams follow those of their media, and are followed by those of their FEC streams.
const firstRepairSSRC = firstSlotSSRC + room.Slots*Kinds

// SlotRTXSSRC returns the SSRC on which the relay retransmits a slot's video.
func SlotRTXSSRC(slot int) uint32 { return firstRepairSSRC + uint32(slot) }

// SlotFECSSRC returns the SSRC on which the relay sends FEC for a slot's video.
func SlotFECSSRC(slot int) uint32 { return firstRepairSSRC + room.Slots + uint32(slot) }

// SlotOfRepair is the inverse of both SlotRTXSSRC and SlotFECSSRC.
func SlotOfRepair(ssrc uint32) (slot int, ok bool) {
	n := ssrc - firstRepairSSRC
	return int(n % room.Slots), n < 2*room.Slots
}

// An Offer is what a speaker proposes: at most one audio and one video section
// that send, and up to eight of each that only receive, which are its slots.
type Offer struct {
	Credentials Credentials
	Fingerprint Fingerprint
	Formats     Formats
	// Slots is how many slots the speaker has for each kind.
	Slots [Kinds]int
	// Passive says that the speaker waits for the relay to start DTLS, as FFmpeg's WHIP muxer does.
	Passive bool
	// PromptAudio says that the audio never waits for the video. See [WithPromptAudio].
	PromptAudio bool
	// Interleaved says that it does, though the sender has not said so. FFmpeg holds each packet until the other track has caught up.
	Interleaved bool
	// Simulcast is nil unless the camera comes in layers.
	Simulcast *Simulcast
	// ParameterSets are the H.264 units that the offer gives for the camera.
	ParameterSets [][]byte
	// MaxVideoBitrate, unless it is 0, is the limit in bits a second that the answer sets for the camera.
	MaxVideoBitrate int
	// PreferredVideo is the video codec that the answer lists first. The caller may change it.
	PreferredVideo Codec

	sections   []section
	parameters [downlink + 1]videoParameters // by role
}

// A section is one m-line, as it will be answered.
type section struct {
	*sdp.MediaDescription
	kind Kind
	role role
	slot int
	// formats has each payload type once, in the order of the a=rtpmap lines.
	formats []format
}

// ParseOffer reads a speaker's offer, and has them send audio in the given codec
// if they can. Its errors are fit to show to the speaker.
func ParseOffer(text string, audio Codec) (*Offer, error) {
	d, err := parseSession(text)
	if err != nil {
		return nil, err
	}
	o := &Offer{Credentials: d.credentials, Fingerprint: d.fingerprint, PreferredVideo: H264, Passive: d.attribute("setup", "") == "passive"}
	_, o.PromptAudio = d.Attribute(promptAudio)
	o.Interleaved = d.Origin.Username == "FFmpeg"
	for _, m := range d.MediaDescriptions {
		if err := o.add(m, audio); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(o.checkTracks(), o.Formats.checkKinds()); err != nil {
		return nil, err
	}
	if o.Formats.SendTime != 0 {
		o.Formats.TransportCC = 0
	}
	switch mids := o.mids(); {
	case len(mids) == 0:
		return nil, errors.New("the offer has no audio or video")
	case len(mids) > 1 && !d.bundles(mids):
		return nil, errors.New("the offer must have all its sections in one a=group:BUNDLE: set the bundle policy to max-bundle")
	}
	// A browser gathers candidates only for the first section of its BUNDLE, and takes no answer that rejects that one.
	first := &o.sections[slices.IndexFunc(d.MediaDescriptions, inUse)]
	if first.role == refused && d.bundles(append(o.mids(), first.mid())) {
		first.role = unused
	}
	return o, nil
}

const promptAudio = "x-prompt-audio"

// WithPromptAudio returns an offer that says [Offer.PromptAudio].
func WithPromptAudio(offer string) string {
	return strings.Replace(offer, "\nm=", "\na="+promptAudio+"\r\nm=", 1)
}

// mids returns those of the sections that the answer accepts.
func (o *Offer) mids() (mids []string) {
	for _, s := range o.sections {
		if s.role != refused {
			mids = append(mids, s.mid())
		}
	}
	return mids
}

func (o *Offer) add(m *sdp.MediaDescription, audio Codec) error {
	s := o.assign(m)
	if s.mid() == "" {
		return errors.New("every section of the offer needs an a=mid")
	}
	o.sections = append(o.sections, s)
	if s.role == uplink {
		o.Formats.TransportCC = cmp.Or(s.extensionID(transportCCURI), o.Formats.TransportCC)
		o.Formats.AudioLevel = cmp.Or(s.extensionID(audioLevelURI), o.Formats.AudioLevel)
		o.Formats.CaptureTime[s.kind] = s.extensionID(captureTimeURI)
	} else if id := &o.Formats.SlotTransportCC[s.kind]; s.role == downlink {
		*id = s.agree(*id, s.extensionID(transportCCURI))
	}
	if s.role == uplink && s.kind == Video {
		o.Simulcast, o.Formats.ColourSpace = readSimulcast(s), s.extensionID(colourSpaceURI)
	}
	switch {
	case s.role == refused:
		return nil
	case s.kind == Audio:
		return o.chooseAudio(s, audio)
	}
	return o.chooseVideo(s)
}

// assign makes the first section of a kind that can send the uplink, and the next that can receive the slots.
func (o *Offer) assign(m *sdp.MediaDescription) section {
	kind, known := map[string]Kind{"audio": Audio, "video": Video}[m.MediaName.Media]
	s := section{MediaDescription: m, kind: kind, role: refused, formats: readFormats(m)}
	hasUplink := slices.ContainsFunc(o.sections, func(other section) bool { return other.role == uplink && other.kind == kind })
	switch {
	case !known || !inUse(m) || s.has("inactive", ""):
	case !s.has("recvonly", "") && !hasUplink:
		s.role = uplink
	case !s.has("sendonly", "") && o.Slots[kind] < room.Slots:
		s.role, s.slot = downlink, o.Slots[kind]
		o.Slots[kind]++
	}
	return s
}

func (o *Offer) chooseAudio(s section, preferred Codec) error {
	f := &o.Formats
	pcmu := s.lists(pcmuType)
	opus, _ := s.findFormat("opus/48000/2")
	if opus == 0 {
		opus, _ = s.findFormat("opus/48000") // GStreamer writes this unless it is told of the channels.
	}
	switch {
	case s.role == downlink && pcmu:
		f.SlotOpus = s.agree(f.SlotOpus, opus)
		f.SlotRED[PCMU] = s.agree(f.SlotRED[PCMU], s.findRED(PCMU, pcmuType))
		if f.SlotRED[Opus] = s.agree(f.SlotRED[Opus], s.findRED(Opus, opus)); f.SlotOpus == 0 {
			f.SlotRED[Opus] = 0
		}
	case s.role == uplink && opus != 0 && (preferred == Opus || !pcmu):
		f.AudioCodec, f.Media[Audio], f.RED = Opus, opus, s.findRED(Opus, opus)
	case pcmu:
		f.RED = s.findRED(PCMU, pcmuType)
	default:
		return errors.New("every audio section of the offer must list PCMU, or, if it only sends, Opus")
	}
	return nil
}

// agree returns the number that holds once this section has offered one, given that which held before it.
// The slots of a kind get a format or an extension only if they all offer it, under one number.
func (s section) agree(before, offered uint8) uint8 {
	if s.slot > 0 && offered != before {
		return 0
	}
	return offered
}

// findRED returns the section's payload type of RED for an audio codec, or 0.
func (s section) findRED(codec Codec, inner uint8) uint8 {
	red := redFormat(0, codec, inner)
	payloadType, _ := s.findFormat(red.name, red.parameters)
	return payloadType
}

// extensionID returns the id under which the section offers a header extension, or 0.
func (s section) extensionID(uri string) uint8 {
	for _, a := range s.Attributes {
		if a.Key != "extmap" {
			continue
		}
		if fields := strings.Fields(a.Value); len(fields) > 1 && fields[1] == uri {
			number, _, _ := strings.Cut(fields[0], "/") // A direction may follow.
			if id, err := strconv.ParseUint(number, 10, 8); err == nil {
				return uint8(id)
			}
		}
	}
	return 0
}

// readFormats pairs a section's a=rtpmap and a=fmtp lines, in one pass. RTP has only 128
// payload types, so however long the section is, the result is short.
func readFormats(m *sdp.MediaDescription) (formats []format) {
	var mapped [128]bool
	var parameters [128]string
	for _, a := range m.Attributes {
		if a.Key != "rtpmap" && a.Key != "fmtp" {
			continue
		}
		number, rest, _ := strings.Cut(a.Value, " ")
		switch payloadType, err := strconv.ParseUint(number, 10, 7); {
		case err != nil:
		case a.Key == "fmtp":
			parameters[payloadType] = rest
		case !mapped[payloadType]:
			mapped[payloadType], formats = true, append(formats, format{payloadType: uint8(payloadType), name: rest})
		}
	}
	for i := range formats {
		formats[i].parameters = parameters[formats[i].payloadType]
	}
	return formats
}

// findFormat returns the first payload type of a codec that has all the wanted
// parameters, and its parameters.
func (s section) findFormat(codec string, wanted ...string) (uint8, string) {
	for _, f := range s.formats {
		if !strings.EqualFold(f.name, codec) {
			continue
		}
		parameters := strings.ToLower(f.parameters) + ";"
		if !slices.ContainsFunc(wanted, func(w string) bool { return !strings.Contains(parameters, w) }) {
			return f.payloadType, f.parameters
		}
	}
	return 0, ""
}

func (s section) lists(payloadType uint8) bool {
	return slices.Contains(s.MediaName.Formats, strconv.Itoa(int(payloadType)))
}

func (s section) mid() string {
	mid, _ := s.Attribute("mid")
	return mid
}

func (s section) has(key, value string) bool {
	return slices.Contains(s.Attributes, sdp.Attribute{Key: key, Value: value})
}

// Answer returns the relay's answer: ICE-lite, with a UDP candidate, and a passive
// TCP one of lower priority for networks that block UDP. Each of the other addresses gets two more, on the same ports.
func (o *Offer) Answer(ours Credentials, id *Identity, udp, tcp netip.AddrPort, others ...netip.Addr) string {
	mids, setup := o.mids(), "passive"
	if o.Passive {
		setup = "active"
	}
	w := beginSession(mids, id)
	w.line("a=ice-lite")
	for _, s := range o.sections {
		if s.role == refused {
			s.echo(w, 0)
			continue
		}
		var formats []format
		switch {
		case s.role == unused:
			s.answerUnused(w)
		case s.kind == Video:
			formats = o.Formats.listVideo(s.role, o.PreferredVideo, &o.parameters[s.role])
		default:
			formats = o.Formats.listAudio(s.role)
		}
		if s.role != unused {
			w.section(s.mid(), s.kind, o.maxBitrate(s), formats)
			o.answerSection(w, s, formats)
		}
		w.transport(ours, setup)
		if s.mid() == mids[0] {
			w.candidates(0, udp, tcp)
			for i, addr := range others {
				w.candidates(1+i, netip.AddrPortFrom(addr, udp.Port()), netip.AddrPortFrom(addr, tcp.Port()))
			}
			w.line("a=end-of-candidates")
		}
	}
	return w.String()
}

// candidates writes those of the relay's nth address. Each address has a lower local preference (RFC 8445, 5.1.2.1) than the last.
func (w *writer) candidates(n int, udp, tcp netip.AddrPort) {
	w.line("a=candidate:%d 1 udp %d %s %d typ host", 2*n+1, 2130706431-n<<8, udp.Addr(), udp.Port())
	w.line("a=candidate:%d 1 tcp %d %s %d typ host tcptype passive", 2*n+2, 1671430143-n<<8, tcp.Addr(), tcp.Port())
}

// echo opens the answer to a section with the offer's own m-line. A port of 0 rejects it.
func (s section) echo(w *writer, port int) {
	w.line("m=%s %d %s %s", s.MediaName.Media, port, strings.Join(s.MediaName.Protos, "/"), strings.Join(s.MediaName.Formats, " "))
	w.line("c=IN IP4 0.0.0.0")
	w.line("a=mid:%s", s.mid())
}

// answerUnused accepts a section so that nothing flows in it. A data channel stays connecting.
func (s section) answerUnused(w *writer) {
	if s.echo(w, 9); s.MediaName.Media == "application" {
		w.line("a=sctp-port:5000")
		return
	}
	w.formats(s.formats)
	w.line("a=inactive")
}

func (o *Offer) maxBitrate(s section) int {
	if s.role == uplink && s.kind == Video {
		return o.MaxVideoBitrate
	}
	return 0
}

func (o *Offer) answerSection(w *writer, s section, formats []format) {
	echo := func(f format, feedback string) {
		if value := f.number() + " " + feedback; s.has("rtcp-fb", value) {
			w.join("a=rtcp-fb:", value)
		}
	}
	if s.has("rtcp-rsize", "") {
		w.join("a=rtcp-rsize")
	}
	for _, f := range formats {
		if s.kind == Audio {
			// Chromium retransmits audio, and sends NACKs for it, if an answer says so, but never offers to.
			w.join("a=rtcp-fb:", f.number(), " nack")
			continue
		}
		for _, feedback := range [...]string{"nack", "nack pli", "ccm fir"} {
			echo(f, feedback)
		}
	}
	transportCC := o.Formats.TransportCC
	if s.role == downlink {
		transportCC = o.Formats.SlotTransportCC[s.kind]
	}
	if transportCC != 0 && transportCC == s.extensionID(transportCCURI) {
		for _, f := range formats {
			echo(f, "transport-cc")
		}
		w.line("a=extmap:%d %s", transportCC, transportCCURI)
	}
	if s.role == uplink {
		w.line("a=recvonly")
		if id := o.Formats.SendTime; id != 0 && id == s.extensionID(sendTimeURI) {
			for _, f := range formats {
				echo(f, "goog-remb")
			}
			w.line("a=extmap:%d %s", id, sendTimeURI)
		}
		if s.kind == Video && o.Simulcast != nil {
			o.Simulcast.answer(w)
		}
		if id := s.extensionID(audioLevelURI); id != 0 {
			w.line("a=extmap:%d %s", id, audioLevelURI)
		}
		if id := o.Formats.ColourSpace; id != 0 && s.kind == Video {
			w.line("a=extmap:%d %s", id, colourSpaceURI)
		}
		if id := o.Formats.CaptureTime[s.kind]; id != 0 {
			w.line("a=extmap:%d %s", id, captureTimeURI)
		}
		return
	}
	if id := o.Formats.SlotPlayoutDelay; s.kind == Video && id != 0 {
		w.line("a=extmap:%d %s", id, playoutDelayURI)
	}
	// A browser delays audio to match the video of the same stream, and after loss it expects video to be up to 400 ms
	// late. So a slot's audio and video are streams of their own.
	slot, kind := "slot"+strconv.Itoa(s.slot), s.kind.String()
	w.join("a=sendonly\r\na=msid:", slot, "-", kind, " ", slot, "-", kind)
	w.join("a=ssrc:", strconv.FormatUint(uint64(SlotSSRC(s.slot, s.kind)), 10), " cname:", slot)
	pair := func(semantics string, ssrc uint32) {
		w.line("a=ssrc:%d cname:slot%d\r\na=ssrc-group:%s %d %[1]d", ssrc, s.slot, semantics, SlotSSRC(s.slot, Video))
	}
	if f := &o.Formats; s.kind == Video && f.SlotVideo[H264].RTX|f.SlotVideo[VP8].RTX != 0 {
		pair("FID", SlotRTXSSRC(s.slot))
	}
	if s.kind == Video && o.Formats.SlotFEC != 0 {
		pair("FEC-FR", SlotFECSSRC(s.slot))
	}
}
