// Package heartbeat carries each node's sign of life, with a report on its load and its
// health, straight to every control node.
//
// A heartbeat is one authenticated UDP datagram. It shares no connection, queue or lock
// with other work, a lost one delays no other, and the receiver takes its time of arrival
// from the kernel. So a control node that is short of CPU reads heartbeats late, but still
// knows when each of them came.
package heartbeat

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// A Heartbeat is one datagram's content.
type Heartbeat struct {
	// Node and Run name the incarnation that sent it.
	Node string `json:"node"`
	Run  uint64 `json:"run"`
	// Sent is the time on the sender's monotonic clock, whose origin is arbitrary.
	Sent time.Duration `json:"sent"`
	// Seq counts the datagrams that the node has sent to this control node, from 1. It is 0 if the node sends no [Copies].
	Seq uint64 `json:"seq,omitempty"`
	Report
}

// Interval is how often a node of the role sends a heartbeat. A mixer's death stops feeds until
// control notices it, so mixers send most often. Speakers leave a dead relay by themselves, and
// nobody waits for control to notice a dead store or edge.
func Interval(r ledger.Role) time.Duration {
	switch r {
	case ledger.Mixer:
		return 100 * time.Millisecond
	case ledger.Relay, ledger.Control:
		return 200 * time.Millisecond
	default:
		return 500 * time.Millisecond
	}
}

// Copies is how many times a node of the role sends each heartbeat. A link that loses packets stalls the trunks between
// relays and mixers. So those send 20 datagrams a second, which is enough to measure their loss within about a second.
func Copies(r ledger.Role) int {
	switch r {
	case ledger.Mixer:
		return 2
	case ledger.Relay:
		return 4
	default:
		return 1
	}
}

// maxDatagram, in bytes, keeps a heartbeat from being fragmented on any usual network.
const maxDatagram = 1380

// Keys authenticate heartbeats. The first signs, and any verifies, so the cell's secret can be rotated.
type Keys [][]byte

// NewKeys derives the keys from the cell's secret.
func NewKeys(secret mesh.Secret) (keys Keys) {
	for _, each := range secret.All() {
		keys = append(keys, each.Key("heartbeats"))
	}
	return keys
}

func sign(key, body []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(body)
	return mac.Sum(nil)
}

// seal returns h as JSON followed by its HMAC.
func (k Keys) seal(h Heartbeat) ([]byte, error) {
	body, err := json.Marshal(h)
	if err != nil {
		return nil, fmt.Errorf("encode a heartbeat: %w", err)
	}
	return append(body, sign(k[0], body)...), nil
}

var errForged = errors.New("the heartbeat is not signed with this cell's secret")

func (k Keys) open(datagram []byte) (h Heartbeat, err error) {
	body := datagram[:max(0, len(datagram)-sha256.Size)]
	if !slices.ContainsFunc(k, func(key []byte) bool { return hmac.Equal(sign(key, body), datagram[len(body):]) }) {
		return h, errForged
	}
	err = json.Unmarshal(body, &h)
	return h, err
}
