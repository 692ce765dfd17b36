package rtc

import (
	"iter"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// RTCP's packet types, and the formats of its feedback (RFC 3550, 4585, 5104, 6051).
const (
	typeSenderReport      = 200
	typeReceiverReport    = 201
	typeTransportFeedback = 205
	typePayloadFeedback   = 206

	formatNack        = 1
	formatRapidResync = 5
	formatTransportCC = 15
	formatPictureLoss = 1
	formatFullIntra   = 4

	receptionSize = 24
)

// NTP is a time as RTCP writes it: seconds since 1900, with 32 bits of fraction.
type NTP uint64

const ntpToUnix = 2_208_988_800

// NTPAt returns t as RTCP writes it.
func NTPAt(t clock.Time) NTP {
	seconds, rest := uint64(t)/1e9, uint64(t)%1e9
	return NTP((seconds+ntpToUnix)<<32 | rest<<32/1e9)
}

// Time is the inverse of NTPAt, for the years 1970 to 2106.
func (n NTP) Time() clock.Time {
	return clock.Time(uint64(uint32(n>>32)-ntpToUnix)*1e9 + uint64(uint32(n))*1e9>>32)
}

// short is the middle of n, in 1/65536 s, by which a Reception names a report.
func (n NTP) short() uint32 { return uint32(n >> 16) }

// A Reading ties a stream's RTP clock to its sender's own clock.
type Reading struct {
	NTP            NTP
	Time           uint32
	Packets, Bytes uint32
}

// A Reception says how well one stream arrives (RFC 3550, section 6.4.1).
type Reception struct {
	SSRC uint32
	// FractionLost is in 256ths, since the last report. Lost counts from the start.
	// In ours, a packet that had to be repaired counts as lost.
	FractionLost uint8
	Lost         int32
	Newest       uint32
	Jitter       uint32
	// LastReport names the newest sender report, which arrived SinceReport ago.
	LastReport, SinceReport uint32
}

// RTT returns the round trip that r shows, if it shows one. The time now
// must be on the clock that stamped our sender reports.
func (r Reception) RTT(now clock.Time) (time.Duration, bool) {
	trip := int32(NTPAt(now).short() - r.LastReport - r.SinceReport)
	return time.Duration(trip) * time.Second >> 16, r.LastReport != 0 && trip >= 0
}

// Held returns how long the sender of r had had our report when they answered it.
func (r Reception) Held() time.Duration { return time.Duration(r.SinceReport) * time.Second >> 16 }

// MessageType says which fields of a Message are set.
type MessageType uint8

// The messages that we act on.
const (
	SenderReport    MessageType = iota + 1 // Reading
	ReceiverReport                         // Reception
	Nack                                   // Seq
	KeyframeRequest                        // a picture loss or a full intra request
	ReportRequest                          // for a sender report at once
	TransportCC                            // Body, for ParseTransportFeedback
)

// A Message is one thing that RTCP says about the stream SSRC.
type Message struct {
	Type      MessageType
	FIR       bool // a KeyframeRequest is a full intra request, which has a Sender and a Seq
	Seq       uint16
	SSRC      uint32
	Sender    uint32
	Reading   Reading
	Reception Reception
	Body      []byte
}

// Messages yields what an opened RTCP datagram says: a Message for each report
// and for each packet asked for. It skips what it does not know, and stops at
// anything malformed.
func Messages(b []byte) iter.Seq[Message] {
	return func(yield func(Message) bool) { readMessages(b, yield) }
}

func readMessages(b []byte, yield func(Message) bool) {
	for more := true; more && len(b) >= rtcpClear && b[0]>>6 == version; {
		size := 4 + 4*int(be.Uint16(b[2:]))
		if size > len(b) {
			return
		}
		count, body := int(b[0]&0x1f), b[4:size]
		switch kind := b[1]; {
		case kind == typeSenderReport && len(body) >= 24:
			reading := Reading{NTP(be.Uint64(body[4:])), be.Uint32(body[12:]), be.Uint32(body[16:]), be.Uint32(body[20:])}
			more = yield(Message{Type: SenderReport, SSRC: be.Uint32(body), Reading: reading}) &&
				readReceptions(body[24:], count, yield)
		case kind == typeReceiverReport && len(body) >= 4:
			more = readReceptions(body[4:], count, yield)
		case kind == typeTransportFeedback && count == formatNack && len(body) >= 8:
			more = readNacks(be.Uint32(body[4:]), body[8:], yield)
		case kind == typeTransportFeedback && count == formatRapidResync && len(body) >= 8:
			more = yield(Message{Type: ReportRequest, SSRC: be.Uint32(body[4:])})
		case kind == typeTransportFeedback && count == formatTransportCC && len(body) >= 8:
			more = yield(Message{Type: TransportCC, SSRC: be.Uint32(body[4:]), Body: body[8:]})
		case kind == typePayloadFeedback && count == formatPictureLoss && len(body) >= 8:
			more = yield(Message{Type: KeyframeRequest, SSRC: be.Uint32(body[4:])})
		case kind == typePayloadFeedback && count == formatFullIntra && len(body) >= 16:
			more = yield(Message{Type: KeyframeRequest, FIR: true, Sender: be.Uint32(body), SSRC: be.Uint32(body[8:]), Seq: uint16(body[12])})
		}
		b = b[size:]
	}
}

// readReceptions and readNacks report whether yield wants more.
func readReceptions(b []byte, count int, yield func(Message) bool) bool {
	for ; count > 0 && len(b) >= receptionSize; count, b = count-1, b[receptionSize:] {
		r := Reception{
			SSRC: be.Uint32(b), FractionLost: b[4], Lost: int32(be.Uint32(b[4:])<<8) >> 8,
			Newest: be.Uint32(b[8:]), Jitter: be.Uint32(b[12:]),
			LastReport: be.Uint32(b[16:]), SinceReport: be.Uint32(b[20:]),
		}
		if !yield(Message{Type: ReceiverReport, SSRC: r.SSRC, Reception: r}) {
			return false
		}
	}
	return true
}

func readNacks(ssrc uint32, b []byte, yield func(Message) bool) bool {
	for ; len(b) >= 4; b = b[4:] {
		seq := be.Uint16(b)
		for lost := uint32(be.Uint16(b[2:]))<<1 | 1; lost != 0; lost, seq = lost>>1, seq+1 {
			if lost&1 != 0 && !yield(Message{Type: Nack, SSRC: ssrc, Seq: seq}) {
				return false
			}
		}
	}
	return true
}

// beginMessage appends the head of a message, whose length finishMessage fills in.
func beginMessage(dst []byte, kind byte, count int, from uint32) []byte {
	return be.AppendUint32(append(dst, version<<6|byte(count), kind, 0, 0), from)
}

func finishMessage(dst []byte, start int) []byte {
	be.PutUint16(dst[start+2:], uint16((len(dst)-start)/4-1))
	return dst
}

// AppendSenderReport appends a report on the stream ssrc, which we send.
func AppendSenderReport(dst []byte, ssrc uint32, r Reading) []byte {
	b := be.AppendUint64(beginMessage(dst, typeSenderReport, 0, ssrc), uint64(r.NTP))
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(b, r.Time), r.Packets), r.Bytes)
	return finishMessage(b, len(dst))
}

// AppendReceiverReport appends a report on up to 31 streams that we receive.
func AppendReceiverReport(dst []byte, from uint32, receptions ...Reception) []byte {
	b := beginMessage(dst, typeReceiverReport, len(receptions), from)
	for _, r := range receptions {
		lost := uint32(r.FractionLost)<<24 | uint32(r.Lost)&0xffffff
		for _, word := range [...]uint32{r.SSRC, lost, r.Newest, r.Jitter, r.LastReport, r.SinceReport} {
			b = be.AppendUint32(b, word)
		}
	}
	return finishMessage(b, len(dst))
}

// AppendNack appends a request to resend packets of the stream ssrc, given in
// rising order. It appends nothing if none is missing.
func AppendNack(dst []byte, from, ssrc uint32, missing []Seq) []byte {
	if len(missing) == 0 {
		return dst
	}
	b := be.AppendUint32(beginMessage(dst, typeTransportFeedback, formatNack, from), ssrc)
	for len(missing) > 0 {
		first, following := missing[0], uint16(0)
		for missing = missing[1:]; len(missing) > 0 && missing[0] <= first+16; missing = missing[1:] {
			following |= 1 << (missing[0] - first - 1)
		}
		b = be.AppendUint16(be.AppendUint16(b, uint16(first)), following)
	}
	return finishMessage(b, len(dst))
}

// AppendPLI appends a picture loss indication for the stream ssrc.
func AppendPLI(dst []byte, from, ssrc uint32) []byte {
	return finishMessage(be.AppendUint32(beginMessage(dst, typePayloadFeedback, formatPictureLoss, from), ssrc), len(dst))
}

// AppendReportRequest appends a request that the stream ssrc send a sender report at once (RFC 6051, section 3.2).
func AppendReportRequest(dst []byte, from, ssrc uint32) []byte {
	return finishMessage(be.AppendUint32(beginMessage(dst, typeTransportFeedback, formatRapidResync, from), ssrc), len(dst))
}

// AppendFIR appends a full intra request for the stream ssrc. A repeat of a request keeps its seq.
func AppendFIR(dst []byte, from, ssrc uint32, seq uint8) []byte {
	b := be.AppendUint32(beginMessage(dst, typePayloadFeedback, formatFullIntra, from), 0)
	return finishMessage(append(be.AppendUint32(b, ssrc), seq, 0, 0, 0), len(dst))
}
