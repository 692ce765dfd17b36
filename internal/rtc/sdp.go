package rtc

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"kiteline.dev/kiteline/internal/room"
)

const (
	transportCCURI = "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01"
	// maxSections leaves room for a data channel or two, which are turned down.
	maxSections = Kinds*room.MaxSeats + 2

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

// An Offer is what a speaker proposes: at most one audio and one video section
// that send, and up to eight of each that only receive, which are its slots.
type Offer struct {
	Credentials Credentials
	Fingerprint Fingerprint
	Formats     Formats
	// Slots is how many slots the speaker has for each kind.
	Slots [Kinds]int

	sections []section
	h264     string // the chosen format's parameters
}

// A section is one m-line, as it will be answered.
type section struct {
	*sdp.MediaDescription
	kind Kind
	role role
	slot int
}

type role uint8

const (
	refused role = iota
	uplink
	downlink
)

// ParseOffer reads a speaker's offer, and has them send sound in the given codec
// if they can. Its errors are fit to show to the speaker.
func ParseOffer(text string, sound Codec) (*Offer, error) {
	d, err := parseSession(text)
	if err != nil {
		return nil, err
	}
	if d.attribute("setup") == "passive" {
		return nil, errors.New("the offer must let the speaker start DTLS: use a=setup:actpass")
	}
	o := &Offer{Credentials: d.credentials, Fingerprint: d.fingerprint}
	for _, m := range d.MediaDescriptions {
		if err := o.add(m, sound); err != nil {
			return nil, err
		}
	}
	if !slices.ContainsFunc(o.sections, func(s section) bool { return s.role != refused }) {
		return nil, errors.New("the offer has no audio or video")
	}
	return o, nil
}

func (o *Offer) add(m *sdp.MediaDescription, sound Codec) error {
	if mid, _ := m.Attribute("mid"); mid == "" {
		return errors.New("every section of the offer needs an a=mid")
	}
	s := section{MediaDescription: m}
	kind := slices.Index(kindNames[:], m.MediaName.Media)
	if kind >= 0 && !has(m, "inactive", "") {
		s.kind = Kind(kind)
		sending := func(other section) bool { return other.role == uplink && other.kind == s.kind }
		if !has(m, "recvonly", "") && !slices.ContainsFunc(o.sections, sending) {
			s.role = uplink
		} else if !has(m, "sendonly", "") && o.Slots[kind] < room.Slots {
			s.role, s.slot = downlink, o.Slots[kind]
			o.Slots[kind]++
		}
	}
	o.sections = append(o.sections, s)
	if s.role == uplink {
		o.chooseTransportCC(s)
	}
	switch {
	case s.role == refused:
		return nil
	case s.kind == Audio:
		return o.chooseSound(s, sound)
	}
	return o.choosePicture(s)
}

var kindNames = [Kinds]string{Audio: "audio", Video: "video"}

func (o *Offer) chooseSound(s section, preferred Codec) error {
	f := &o.Formats
	pcmu := slices.Contains(s.MediaName.Formats, strconv.Itoa(pcmuType))
	opus, _ := findFormat(s.MediaDescription, "opus/48000/2")
	switch {
	case s.role == downlink && pcmu:
		if s.slot > 0 && opus != f.SlotOpus {
			opus = 0
		}
		f.SlotOpus = opus
	case s.role == uplink && opus != 0 && (preferred == Opus || !pcmu):
		f.Sound, f.Media[Audio] = Opus, opus
	case pcmu:
		f.Redundant, _ = findFormat(s.MediaDescription, "red/8000")
	default:
		return errors.New("every audio section of the offer must list PCMU, or, if it only sends, Opus")
	}
	return nil
}

func (o *Offer) choosePicture(s section) error {
	f := &o.Formats
	if o.h264 == "" {
		// Constrained Baseline is what every listener can decode.
		f.Media[Video], o.h264 = findFormat(s.MediaDescription, "H264/90000", "packetization-mode=1", "profile-level-id=42e0")
	}
	if o.h264 == "" || !slices.Contains(s.MediaName.Formats, strconv.Itoa(int(f.Media[Video]))) {
		return errors.New("every video section of the offer must list H.264 Constrained Baseline with packetization-mode=1")
	}
	if s.role == uplink {
		f.Parity, _ = findFormat(s.MediaDescription, "flexfec/90000")
		f.Resend, _ = findFormat(s.MediaDescription, "rtx/90000", fmt.Sprintf("apt=%d;", f.Media[Video]))
	}
	return nil
}

func (o *Offer) chooseTransportCC(s section) {
	for _, a := range s.Attributes {
		if id, uri, _ := strings.Cut(a.Value, " "); a.Key == "extmap" && uri == transportCCURI {
			n, _ := strconv.ParseUint(id, 10, 8)
			o.Formats.TransportCC = uint8(n)
		}
	}
}

// findFormat returns the first payload type of a codec that has all the wanted
// parameters, and its parameters.
func findFormat(m *sdp.MediaDescription, codec string, wanted ...string) (uint8, string) {
	for _, a := range m.Attributes {
		number, name, _ := strings.Cut(a.Value, " ")
		payloadType, err := strconv.ParseUint(number, 10, 7)
		if a.Key != "rtpmap" || !strings.EqualFold(name, codec) || err != nil {
			continue
		}
		var parameters string
		for _, b := range m.Attributes {
			if rest, ok := strings.CutPrefix(b.Value, number+" "); ok && b.Key == "fmtp" {
				parameters = rest
			}
		}
		if !slices.ContainsFunc(wanted, func(w string) bool { return !strings.Contains(strings.ToLower(parameters)+";", w) }) {
			return uint8(payloadType), parameters
		}
	}
	return 0, ""
}

func has(m *sdp.MediaDescription, key, value string) bool {
	return slices.Contains(m.Attributes, sdp.Attribute{Key: key, Value: value})
}

// Answer returns the relay's answer: ICE-lite, with a UDP candidate, and a passive
// TCP one of lower priority for networks that block UDP.
func (o *Offer) Answer(ours Credentials, id *Identity, udp, tcp netip.AddrPort) string {
	var mids []string
	for _, s := range o.sections {
		if mid, _ := s.Attribute("mid"); s.role != refused {
			mids = append(mids, mid)
		}
	}
	w := beginSession(mids, id)
	w.line("a=ice-lite")
	for _, s := range o.sections {
		mid, _ := s.Attribute("mid")
		if s.role == refused {
			w.line("m=%s 0 %s %s", s.MediaName.Media, strings.Join(s.MediaName.Protos, "/"), strings.Join(s.MediaName.Formats, " "))
			w.line("c=IN IP4 0.0.0.0")
			w.line("a=mid:%s", mid)
			continue
		}
		formats := o.Formats.list(s.kind, s.role, o.h264)
		w.section(mid, s.kind, formats)
		w.transport(ours, "passive")
		if mid == mids[0] {
			w.line("a=candidate:1 1 udp 2130706431 %s %d typ host", udp.Addr(), udp.Port())
			w.line("a=candidate:2 1 tcp 1671430143 %s %d typ host tcptype passive", tcp.Addr(), tcp.Port())
			w.line("a=end-of-candidates")
		}
		o.answerSection(w, s, formats)
	}
	return w.String()
}

func (o *Offer) answerSection(w *writer, s section, formats []format) {
	echo := func(key, value string) {
		if has(s.MediaDescription, key, value) {
			w.line("a=%s", strings.TrimSuffix(key+":"+value, ":"))
		}
	}
	echo("rtcp-rsize", "")
	for _, f := range formats {
		if s.kind == Audio {
			// Chromium resends sound, and asks for it, if an answer says so, but never offers to.
			w.line("a=rtcp-fb:%d nack", f.payloadType)
			continue
		}
		for _, feedback := range [...]string{"nack", "nack pli", "ccm fir"} {
			echo("rtcp-fb", fmt.Sprint(f.payloadType, " ", feedback))
		}
	}
	if s.role == uplink {
		w.line("a=recvonly")
		echo("rtcp-fb", fmt.Sprint(formats[0].payloadType, " transport-cc"))
		echo("extmap", fmt.Sprintf("%d %s", o.Formats.TransportCC, transportCCURI))
		return
	}
	// A slot's sound and picture share a stream, so that a browser keeps them in step.
	w.line("a=sendonly")
	w.line("a=msid:slot%d slot%[1]d-%s", s.slot, kindNames[s.kind])
	w.line("a=ssrc:%d cname:slot%d", SlotSSRC(s.slot, s.kind), s.slot)
}

// A session is a description whose transport has been read. All its sections
// are bundled, so the first one's speaks for them all.
type session struct {
	sdp.SessionDescription
	credentials Credentials
	fingerprint Fingerprint
}

func parseSession(text string) (*session, error) {
	d := new(session)
	if err := d.UnmarshalString(text); err != nil {
		return nil, fmt.Errorf("the SDP is malformed: %w", err)
	}
	if n := len(d.MediaDescriptions); n == 0 || n > maxSections {
		return nil, fmt.Errorf("the SDP has %d media sections, and must have 1 to %d", n, maxSections)
	}
	// These outlive the text, and must not keep all of it in memory.
	d.credentials = Credentials{Ufrag: strings.Clone(d.attribute("ice-ufrag")), Password: strings.Clone(d.attribute("ice-pwd"))}
	if d.credentials.Ufrag == "" || d.credentials.Password == "" || len(d.credentials.Ufrag) > 256 {
		return nil, errors.New("the SDP needs an a=ice-ufrag and an a=ice-pwd")
	}
	hash, digits, _ := strings.Cut(d.attribute("fingerprint"), " ")
	sum, err := hex.DecodeString(strings.ReplaceAll(digits, ":", ""))
	if err != nil || !strings.EqualFold(hash, "sha-256") || len(sum) != len(d.fingerprint) {
		return nil, errors.New("the SDP needs an a=fingerprint of sha-256")
	}
	d.fingerprint = Fingerprint(sum)
	return d, nil
}

func (d *session) attribute(key string) string {
	value, ok := d.MediaDescriptions[0].Attribute(key)
	if !ok {
		value, _ = d.Attribute(key)
	}
	return value
}

// sectionSize is more than most media sections take.
const sectionSize = 400

// A writer builds an offer or an answer.
type writer struct{ strings.Builder }

func (w *writer) line(format string, args ...any) { _, _ = fmt.Fprintf(w, format+"\r\n", args...) }

func beginSession(mids []string, id *Identity) *writer {
	w := new(writer)
	w.Grow(sectionSize * len(mids))
	w.line("v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0")
	w.line("a=group:BUNDLE %s", strings.Join(mids, " "))
	w.line("a=fingerprint:sha-256 %s", strings.ReplaceAll(fmt.Sprintf("% X", id.Fingerprint[:]), " ", ":"))
	return w
}

// A format is a payload type with its a=rtpmap and its a=fmtp.
type format struct {
	payloadType      uint8
	name, parameters string
}

// list returns the formats of a section, the preferred one first.
func (f Formats) list(kind Kind, r role, h264 string) []format {
	const opus, opusParameters = "opus/48000/2", "minptime=10;useinbandfec=1"
	pcmu, picture := format{pcmuType, "PCMU/8000", ""}, format{f.Media[Video], "H264/90000", h264}
	offered := func(first format, others ...format) []format {
		return append([]format{first}, slices.DeleteFunc(others, func(f format) bool { return f.payloadType == 0 })...)
	}
	switch {
	case kind == Video && r == uplink:
		return offered(picture,
			format{f.Parity, "flexfec/90000", "repair-window=200000"}, format{f.Resend, "rtx/90000", fmt.Sprint("apt=", picture.payloadType)})
	case kind == Video:
		return offered(picture)
	case r == downlink:
		return offered(pcmu, format{f.SlotOpus, opus, opusParameters})
	case f.Sound == Opus:
		return offered(format{f.Media[Audio], opus, opusParameters})
	}
	return offered(pcmu, format{f.Redundant, "red/8000", "0/0"})
}

func (w *writer) section(mid string, kind Kind, formats []format) {
	var types string
	for _, f := range formats {
		types += " " + strconv.Itoa(int(f.payloadType))
	}
	w.line("m=%s 9 UDP/TLS/RTP/SAVPF%s\r\nc=IN IP4 0.0.0.0\r\na=mid:%s", kindNames[kind], types, mid)
	for _, f := range formats {
		w.line("a=rtpmap:%d %s", f.payloadType, f.name)
		if f.parameters != "" {
			w.line("a=fmtp:%d %s", f.payloadType, f.parameters)
		}
	}
}

func (w *writer) transport(c Credentials, setup string) {
	w.line("a=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=setup:%s\r\na=rtcp-mux", c.Ufrag, c.Password, setup)
}
