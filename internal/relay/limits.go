package relay

import (
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// These are one connection's rate limits, each as the time that one item takes from a token bucket. The excess
// is dropped, so a flood costs its own room a bounded amount, and other rooms only the time to read it.
const (
	// In a synthetic room media may come at 500 packets or 1.3 Mbit a second: four times
	// the standard profile, which leaves room for repair and for a browser's keyframes.
	mediaPacketCost = 2 * time.Millisecond
	mediaByteCost   = 6 * time.Microsecond
	// Duplicates of packets that we have may use one part in copyWeight of that rate. Further duplicates are dropped without charge,
	// because a link that stalls for a second then delivers the answers to a whole second of our NACKs.
	copyWeight = 4
	// Audio may come at 125 frames a second, those in RED included, which fits frames of 10 ms. Each costs us a datagram to every listener.
	audioFrameCost = 8 * time.Millisecond
	// A listener in a full room, losing 15%, sends about 150 NACKs a second.
	feedbackCost = 2 * time.Millisecond
	// Four bytes of a NACK name 17 packets, so a datagram pays feedbackCost again for
	// each messagesPerCost reports and packets that it names.
	messagesPerCost = 128
	// ICE checks and DTLS datagrams may come at 50 a second. All of a seat's pending connections count as one.
	setupCost = 20 * time.Millisecond

	// connBurst is the depth of each of those buckets.
	connBurst = 1500 * time.Millisecond
	// The buckets of incoming media fill further, to backlogBurst. A link may stall for as long as its connection lasts,
	// and then deliver all at once what was sent within the limits.
	backlogBurst = connBurst + consentLife
)

// syntheticVideoBitrate is the limit in bits a second that a synthetic room's answer sets for a
// camera, so that a sender with rate control stays below the limit that we enforce.
const syntheticVideoBitrate = 1_000_000

// mediaCosts returns what a packet and a byte of media use up. A real room takes 1,500 packets or
// 8 Mbit a second, which is an encoder set to 6 Mbit/s with its audio, its headers and its repair.
func mediaCosts(realRoom bool) (perPacket, perByte time.Duration) {
	if realRoom {
		return mediaPacketCost / 3, mediaByteCost / 6
	}
	return mediaPacketCost, mediaByteCost
}

// One speaker may make 12 offers at once, and then two a second, through any control nodes. Each
// replaces their last unfinished handshake, so this bounds their handshakes too.
const (
	offerCost  = 500 * time.Millisecond
	offerBurst = 12 * offerCost
)

// maxDTLSDatagram is the most that pion/dtls reads. Some stacks put a whole flight in one datagram, and
// leave it to IP to fragment. Any other datagram must fit rtc.MaxDatagram, since its cost grows with its size.
const maxDTLSDatagram = 8192

// A tokenBucket is a rate limiter whose tokens are time. The zero value is full.
type tokenBucket struct {
	spent clock.Time
}

func (a *tokenBucket) take(now clock.Time, cost, burst time.Duration) bool {
	spent := max(a.spent, now.Add(-burst)).Add(cost)
	if spent > now {
		return false
	}
	a.spent = spent
	return true
}
