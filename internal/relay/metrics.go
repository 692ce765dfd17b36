package relay

import (
	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/rtc"
)

// A count is something that a loop counts. A loop counts in plain integers, and
// adds them to the node's metrics now and then.
type count int

const (
	countReceived count = iota
	countGarbage
	countFlood
	countQueued
	countReleased
	countLate
	countMuted
	countQuarantined
	countUnverifiedDropped
	countStale
	countForwarded
	countRetransmitted
	countRetransmitRefused
	countFEC
	countUnsent
	countNACKed
	countKeyframeAsked
	countCongestions
	countProbeBytes
	countOverAllowance
	countShed
	countVideoDropped
	countFiltered
	countOverflowed
	countReplayed
	countTrunkStalled
	countPeerDelayed
	countOfferRefused
	countHandshakeFailed
	countBridgeRefused
	counts
)

var countNames = [counts]struct{ name, help string }{
	countReceived:          {"received_datagrams", "Datagrams taken from speakers."},
	countGarbage:           {"garbage_datagrams", "Datagrams dropped as malformed, forged or from a stranger."},
	countFlood:             {"flood_datagrams", "Datagrams dropped because their sender was over its limit, or its room over its allowance."},
	countQueued:            {"queued_packets", "Packets that have waited for their verdict. Each then counts once in one of the next five."},
	countReleased:          {"released_packets", "Waiting packets that went on air, or had gone on air already."},
	countLate:              {"late_packets", "Waiting packets that proved to be from on air too late for listeners, and were only logged."},
	countMuted:             {"muted_packets", "Waiting packets that proved to be from off air, and were dropped."},
	countQuarantined:       {"quarantined_packets", "Waiting packets that stayed unverified, and were logged for the room's quarantine."},
	countUnverifiedDropped: {"undated_packets", "Waiting packets that stayed unverified, and were dropped for want of a quarantine."},
	countStale:             {"stale_datagrams", "Datagrams that waited through a pause of the process. Only the feed gets their media."},
	countForwarded:         {"forwarded_packets", "Media packets sent to listeners for the first time."},
	countRetransmitted:     {"resent_packets", "Media packets sent to listeners again."},
	countRetransmitRefused: {"refused_resends", "Resends refused because the listener was over its share, or congested."},
	countFEC:               {"fec_packets", "FlexFEC packets sent to listeners."},
	countUnsent:            {"unsent_datagrams", "Datagrams that the kernel would not take."},
	countNACKed:            {"repair_requests", "Packets that speakers were asked to resend."},
	countKeyframeAsked:     {"keyframe_requests", "Keyframe requests sent to speakers."},
	countCongestions:       {"congestions", "Times that a listener's downlink was found full, and its bandwidth estimate was cut."},
	countProbeBytes:        {"probe_bytes", "Bytes of padding sent to probe listeners' bandwidth."},
	countOverAllowance:     {"allowance_overruns", "Times that a room went over its allowance, and lost video for that."},
	countShed:              {"shed_rooms", "Times that a room's listeners were sent no video for over 1 s, because their loop was late."},
	countVideoDropped: {
		"video_drops", "Times that a loop that could not keep up stopped reading the video of another eighth of its speakers.",
	},
	countFiltered: {"filtered_datagrams", "Datagrams that the kernel dropped while their socket had room: shed video, and bad checksums."},
	countOverflowed: {
		"overflowed_datagrams", "Datagrams that the kernel dropped while their socket was full. Audio may be among them, and is then lost.",
	},
	countReplayed:        {"replays", "Subscriptions started with a replay."},
	countTrunkStalled:    {"trunk_stalls", "Steps in which a subscriber was too far behind to be sent anything."},
	countPeerDelayed:     {"dropped_peer_runs", "Runs from another relay that had to wait, because a loop was too far behind."},
	countOfferRefused:    {"refused_offers", "Offers refused because their speaker made too many, or too many connections were being set up."},
	countHandshakeFailed: {"failed_handshakes", "DTLS handshakes that failed or timed out."},
	countBridgeRefused:   {"refused_tcp_connections", "ICE-TCP connections closed because there were too many."},
}

type counters [counts]prometheus.Counter

func newCounters(registry prometheus.Registerer) *counters {
	c := new(counters)
	for i, n := range countNames {
		c[i] = prometheus.NewCounter(prometheus.CounterOpts{Name: "kiteline_relay_" + n.name + "_total", Help: n.help})
		registry.MustRegister(c[i])
	}
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "kiteline_relay_nonce_reuses_total", Help: "Packets dropped because their SRTP nonce had sealed other bytes. Each is a bug.",
	}, func() float64 { return float64(rtc.NonceReuses()) }))
	return c
}

func newSteps(registry prometheus.Registerer) prometheus.Histogram {
	steps := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "kiteline_relay_step_seconds", Help: "How long each round of a loop took. A packet that arrives meanwhile waits for as long.",
		Buckets: []float64{.002, .005, .01, .025, .05, .1, .25},
	})
	registry.MustRegister(steps)
	return steps
}

// absorb moves a loop's counts into the metrics.
func (c *counters) absorb(from *[counts]uint64) {
	for i, n := range from {
		c[i].Add(float64(n))
	}
	clear(from[:])
}
