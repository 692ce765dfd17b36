package ledger

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// soundEtcds names the first release of each series that neither loses a watch's events at a compaction, nor gives
// a stale read after a pause. Either could undo a kick. See journal/bugs/an-etcd-with-known-bugs-was-accepted.md.
const soundEtcds = "3.4.42, 3.5.28, 3.6.9, 3.7.0"

func isSoundEtcd(version string) bool {
	var major, minor, patch int
	if _, err := fmt.Sscanf(version, "%d.%d.%d", &major, &minor, &patch); err != nil || major != 3 {
		return err == nil && major > 3
	}
	return minor >= 4 && patch >= map[int]int{4: 42, 5: 28, 6: 9}[minor]
}

// checkEtcd returns why no node may use the member at addr, given its version or its error from a request for its status.
func checkEtcd(addr, version string, err error) error {
	switch {
	case status.Code(err) == codes.PermissionDenied:
		return &Unverified{Disputed: true, Why: fmt.Sprintf("the etcd at %s refuses this node its status, "+
			"as 3.6.0 to 3.6.11 do for all users but root; upgrade it to 3.6.12 or later", addr)}
	case err == nil && !isSoundEtcd(version):
		return &Unverified{Disputed: true, Why: fmt.Sprintf("the etcd at %s is version %q, which can lose events and give stale reads; "+
			"upgrade it to one of %s, or a later release of that series", addr, version, soundEtcds)}
	}
	return nil
}
