package rtc

import (
	"net/netip"
	"testing"

	"github.com/pion/stun/v4"
)

func TestACheckersRequestsAreAnswered(t *testing.T) {
	ours, theirs := NewCredentials(), NewCredentials()
	checker := NewChecker(ours, theirs)
	for _, id := range []Transaction{{1}, {11: 2}} {
		check, ok := ParseBinding(checker.Append([]byte("before"), id)[len("before"):])
		if !ok || check.Ufrag != theirs.Ufrag || check.Nominates || stun.Fingerprint.Check(check.message) != nil {
			t.Fatalf("the request reads as %+v", check)
		}
		if tieBreaker, _ := check.message.Get(stun.AttrICEControlled); be.Uint64(tieBreaker) == 0 {
			t.Error("the tie-breaker is 0, which OBS refuses")
		}
		answer, _ := check.Answer(theirs, netip.MustParseAddrPort("127.0.0.1:1"))
		if got, ok := Checked(answer, theirs); !ok || got != id {
			t.Errorf("transaction %x is answered as %x", id, got)
		}
	}
}
