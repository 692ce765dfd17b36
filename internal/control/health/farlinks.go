package health

import (
	"maps"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
)

// noteSilentPeers remembers, for [Recovery], which relays of other regions a relay has reported as silent.
func (t *track) noteSilentPeers(now time.Duration) {
	maps.DeleteFunc(t.silentPeers, func(_ string, at time.Duration) bool { return now-at > Recovery })
	for _, name := range t.report.Unreachable {
		t.silentPeers[name] = now
	}
}

// cutFrom returns the live relays that a relay does not hear, or that do not hear it.
func (s *survey) cutFrom(relay *track) (peers []*track) {
	for _, peer := range s.current[ledger.Relay] {
		if slices.Contains(relay.report.Unreachable, peer.Name) || slices.Contains(peer.report.Unreachable, relay.Name) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// farLinksLost finds a relay that is cut from one in another region, to which a neighbour in its own has kept its link all along.
// The end that has more such cuts is to blame. Links that are cut together come back one by one, which must blame nobody.
func (s *survey) farLinksLost(relay *track) (float64, bool) {
	cut := s.cutFrom(relay)
	return over(slices.ContainsFunc(cut, func(peer *track) bool {
		return len(s.cutFrom(peer)) <= len(cut) && slices.ContainsFunc(s.current[ledger.Relay], func(neighbour *track) bool {
			_, unheard := peer.silentPeers[neighbour.Name]
			_, deaf := neighbour.silentPeers[peer.Name]
			return neighbour.FarSite() == relay.FarSite() && !unheard && !deaf && len(s.cutFrom(neighbour)) < len(cut)
		})
	})), true
}
