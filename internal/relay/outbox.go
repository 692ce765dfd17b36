package relay

import (
	"net/netip"

	"kiteline.dev/kiteline/internal/rtc"
)

// flushAt is how many sealed bytes we gather before a system call. They stay in
// the core's cache until the kernel has copied them.
const flushAt = 64 << 10

// A parcel is one RTP packet on its way to one listener.
type parcel struct {
	header  rtc.Header
	payload []byte // in a history
	padding uint8
	record  *sentPacket // of a video packet that goes for the first time
}

// An outbox gathers one listener's packets at a time, seals them, and hands many
// listeners' datagrams to the socket at once.
type outbox struct {
	write     func([]rtc.Datagram)
	parcels   []parcel
	sealed    []byte
	datagrams []rtc.Datagram
}

func (o *outbox) add(p parcel) { o.parcels = append(o.parcels, p) }

func (o *outbox) empty() bool { return len(o.parcels) == 0 }

// depart seals the parcels, and the RTCP in feedback, for one listener. It reports
// whether there was anything to send.
func (o *outbox) depart(to netip.AddrPort, cipher *rtc.Cipher, feedback []byte) bool {
	if o.empty() && len(feedback) == 0 {
		return false
	}
	for _, p := range o.parcels {
		start := len(o.sealed)
		o.sealed = cipher.SealRTP(o.sealed, p.header, p.payload, int(p.padding))
		o.send(to, o.sealed[start:])
	}
	if len(feedback) > 0 {
		start := len(o.sealed)
		o.sealed = cipher.SealRTCP(o.sealed, feedback)
		o.send(to, o.sealed[start:])
	}
	if o.parcels = o.parcels[:0]; len(o.sealed) >= flushAt {
		o.flush()
	}
	return true
}

// send queues a datagram as it is.
func (o *outbox) send(to netip.AddrPort, data []byte) {
	o.datagrams = append(o.datagrams, rtc.Datagram{Addr: to, Data: data})
}

func (o *outbox) flush() {
	if len(o.datagrams) > 0 {
		o.write(o.datagrams)
	}
	o.sealed, o.datagrams = o.sealed[:0], o.datagrams[:0]
}
