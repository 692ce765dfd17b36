package ledger

import "testing"

func TestALedgerIsInReachThroughAnElectionButNotFromAMinority(t *testing.T) {
	for name, c := range map[string]struct {
		views [3]view
		want  bool
	}{
		"only the leader":    {[3]view{{term: 2, self: 1, leader: 1}}, true},
		"two that elect one": {[3]view{{term: 3, self: 1}, {term: 3, self: 2}}, true},
		"one that cannot":    {[3]view{{term: 3, self: 1}}, false},
		"nobody":             {[3]view{}, false},
	} {
		client := Client{router: newRouter(t.Context(), nil)}
		client.router.endpoints.Store(&[]*endpoint{{addr: "a"}, {addr: "b"}, {addr: "c"}})
		for i, e := range client.router.all() {
			client.router.update(e, c.views[i])
		}
		if got := client.InReach(); got != c.want {
			t.Errorf("hearing %s, the ledger is in reach: %v", name, got)
		}
	}
}
