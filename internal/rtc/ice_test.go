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
		answer, _ := check.Answer(theirs, netip.MustParseAddrPort("127.0.0.1:1"))
		if got, ok := Checked(answer, theirs); !ok || got != id {
			t.Errorf("transaction %x is answered as %x", id, got)
		}
	}
}
