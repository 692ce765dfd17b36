package rtc

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/pion/sdp/v3"

	"kiteline.dev/kiteline/internal/room"
)

// The limits on a session description. Chromium's offer for a full room, with three
// simulcast layers and a data channel, has 54 KB in 1,750 lines of at most 145 bytes.
const (
	// MaxSDP is the size of the largest description, in bytes.
	MaxSDP = 192 << 10

	maxLines      = 6000
	maxLineLength = 2048 // in bytes; it also bounds the formats of an m-line
	// maxSections allows a few more m-lines than a full room needs. They are rejected in the answer.
	maxSections = Kinds*room.MaxSeats + 6
)

// CheckLimits returns an error, fit to show to a client, if a session description is too large to
// be parsed. It makes one pass and allocates nothing, so control calls it before any relay is asked.
func CheckLimits(text string) error {
	if len(text) > MaxSDP {
		return fmt.Errorf("the SDP has %d bytes, and may have %d", len(text), MaxSDP)
	}
	lines, sections := 0, 0
	for line := range strings.Lines(text) {
		if strings.HasPrefix(line, "m=") {
			sections++
		}
		switch lines++; {
		case lines > maxLines:
			return fmt.Errorf("the SDP has more than %d lines", maxLines)
		case len(line) > maxLineLength:
			return fmt.Errorf("line %d of the SDP has %d bytes, and may have %d", lines, len(line), maxLineLength)
		case sections > maxSections:
			return fmt.Errorf("the SDP has more than %d media sections", maxSections)
		}
	}
	return nil
}

// A role is what a media section is for: the speaker's own media, or one of its slots.
type role uint8

const (
	refused role = iota
	uplink
	downlink
	// unused is a section that is accepted and carries nothing. It may be the one whose transport the BUNDLE shares.
	unused
)

// A session is a description whose transport has been read. All its sections
// are bundled, so that of the first in use speaks for them all.
type session struct {
	sdp.SessionDescription
	credentials Credentials
	fingerprint Fingerprint
}

func parseSession(text string) (*session, error) {
	if err := CheckLimits(text); err != nil {
		return nil, err
	}
	d := new(session)
	if err := d.UnmarshalString(tidy(text)); err != nil {
		return nil, fmt.Errorf("the SDP is malformed: %w", err)
	}
	if n := len(d.MediaDescriptions); n == 0 || n > maxSections {
		return nil, fmt.Errorf("the SDP has %d media sections, and must have 1 to %d", n, maxSections)
	}
	// These outlive the text, and must not keep all of it in memory.
	d.credentials = Credentials{Ufrag: strings.Clone(d.attribute("ice-ufrag", "")), Password: strings.Clone(d.attribute("ice-pwd", ""))}
	if d.credentials.Ufrag == "" || d.credentials.Password == "" || len(d.credentials.Ufrag) > 256 {
		return nil, errors.New("the SDP needs an a=ice-ufrag and an a=ice-pwd")
	}
	_, digits, _ := strings.Cut(d.attribute("fingerprint", "sha-256"), " ")
	sum, err := hex.DecodeString(strings.ReplaceAll(digits, ":", ""))
	if err != nil || len(sum) != len(d.fingerprint) {
		return nil, errors.New("the SDP needs an a=fingerprint of sha-256")
	}
	d.fingerprint = Fingerprint(sum)
	return d, nil
}

// tidy returns a description with one space between fields, no other blanks, and a break after each line. The rest of this package
// can then compare whole values. The lines of bandwidth go too: nothing reads them, and the parser refuses an unknown type,
// which RFC 8866 says to ignore.
func tidy(text string) string {
	var tidied strings.Builder
	tidied.Grow(len(text) + 1)
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "b=") {
			continue
		}
		if strings.Contains(line, "  ") || strings.Contains(line, "\t") {
			line = strings.Join(strings.Fields(line), " ")
		}
		tidied.WriteString(line)
		tidied.WriteByte('\n')
	}
	return tidied.String()
}

// attribute returns the first value of one of the transport's attributes that has a prefix, in either case.
func (d *session) attribute(key, prefix string) string {
	first := max(0, slices.IndexFunc(d.MediaDescriptions, inUse))
	for _, a := range slices.Concat(d.MediaDescriptions[first].Attributes, d.Attributes) {
		if a.Key == key && strings.HasPrefix(strings.ToLower(a.Value), prefix) {
			return a.Value
		}
	}
	return ""
}

// inUse reports whether a section's author has not disabled it, as a browser does that of a stopped transceiver.
func inUse(m *sdp.MediaDescription) bool {
	_, bundleOnly := m.Attribute("bundle-only")
	return m.MediaName.Port.Value != 0 || bundleOnly
}

// bundles reports whether one BUNDLE group has all these sections.
func (d *session) bundles(mids []string) bool {
	return slices.ContainsFunc(d.Attributes, func(a sdp.Attribute) bool {
		group := strings.Fields(a.Value)
		apart := func(mid string) bool { return !slices.Contains(group[1:], mid) }
		return a.Key == "group" && len(group) > 0 && group[0] == "BUNDLE" && !slices.ContainsFunc(mids, apart)
	})
}

// sectionSize is more than most media sections take.
const sectionSize = 512

// A writer builds an offer or an answer.
type writer struct{ strings.Builder }

func (w *writer) line(format string, args ...any) {
	_, _ = fmt.Fprintf(w, format, args...)
	w.WriteString("\r\n")
}

// join writes a line that has these pieces. It is for the lines that every section has, since fmt takes four times as long.
func (w *writer) join(pieces ...string) {
	for _, piece := range pieces {
		w.WriteString(piece)
	}
	w.WriteString("\r\n")
}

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

func (f format) number() string { return strconv.Itoa(int(f.payloadType)) }

// listAudio returns the formats of an audio section. A browser sends the first, so RED precedes Opus on the uplink.
func (f Formats) listAudio(r role) []format {
	pcmu := format{pcmuType, "PCMU/8000", ""}
	opus := func(payloadType uint8) format {
		return format{payloadType, "opus/48000/2", "minptime=10;useinbandfec=1"}
	}
	var formats []format
	switch {
	case r == downlink:
		formats = []format{pcmu, opus(f.SlotOpus), redFormat(f.SlotRED[PCMU], PCMU, pcmuType), redFormat(f.SlotRED[Opus], Opus, f.SlotOpus)}
	case f.AudioCodec == Opus:
		formats = []format{redFormat(f.RED, Opus, f.Media[Audio]), opus(f.Media[Audio])}
	default:
		formats = []format{pcmu, redFormat(f.RED, PCMU, pcmuType)}
	}
	return slices.DeleteFunc(formats, func(f format) bool { return f.payloadType == 0 && f != pcmu })
}

// redFormat returns the format of RED for an audio codec that has the payload type inner.
func redFormat(payloadType uint8, codec Codec, inner uint8) format {
	name := "red/8000"
	if codec == Opus {
		name = "red/48000/2"
	}
	number := strconv.Itoa(int(inner))
	return format{payloadType, name, number + "/" + number}
}

// section opens a media section. A maxBitrate other than 0 limits what the peer sends, in bits a second (RFC 3890).
func (w *writer) section(mid string, kind Kind, maxBitrate int, formats []format) {
	var types string
	for _, f := range formats {
		types += " " + f.number()
	}
	w.join("m=", kind.String(), " 9 UDP/TLS/RTP/SAVPF", types, "\r\nc=IN IP4 0.0.0.0")
	if maxBitrate != 0 {
		w.line("b=TIAS:%d", maxBitrate)
	}
	w.join("a=mid:", mid)
	w.formats(formats)
}

func (w *writer) formats(formats []format) {
	for _, f := range formats {
		w.join("a=rtpmap:", f.number(), " ", f.name)
		if f.parameters != "" {
			w.join("a=fmtp:", f.number(), " ", f.parameters)
		}
	}
}

func (w *writer) transport(c Credentials, setup string) {
	w.join("a=ice-ufrag:", c.Ufrag, "\r\na=ice-pwd:", c.Password, "\r\na=setup:", setup, "\r\na=rtcp-mux")
}
