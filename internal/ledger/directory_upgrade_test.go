package ledger

import (
	"fmt"
	"testing"
)

func TestAnUpgradeWaitsForARemovedCellOnlyIfTheMembersLackedItsKeys(t *testing.T) {
	for name, c := range map[string]struct {
		member, removed string
		waits           bool
	}{
		"format 2":                       {`"version":1`, `"version":1`, true},
		"the first of two, in format 3":  {`"registrars":[["A"],["A","B"]]`, `"registrars":[["A","B"]]`, false},
		"the second of two, in format 3": {`"registrars":[["A"],["B","A"]]`, `"registrars":[["B","A"]]`, true},
		"the second, with a copy": {
			`"registrars":[["A"]],"holds":[{"cells":["B","A"],"era":2}]`, `"registrars":[{"cells":["B","A"],"era":2}]`, false,
		},
		"a copy of another era":       {`"registrars":[["A"]],"holds":[{"cells":["B","A"]}]`, `"registrars":[{"cells":["B","A"],"era":2}]`, true},
		"the first, after a recovery": {`"registrars":[["A"],["A","B"]],"intact_from":9`, `"registrars":[["A","B"]]`, true},
	} {
		stored := Entry{Rev: 1, Value: fmt.Appendf(nil, `{"self":"A","cells":[
			{"id":"A","name":"a","state":"active","namings":[{"cell":"b"}],%s}, {"id":"B","name":"b","state":"removed",%s}]}`, c.member, c.removed)}
		d, _ := Decode[Directory](stored)
		d, err := d.upgraded(stored)
		if waits := len(d.Unimported()) > 0; err != nil || waits != c.waits || !d.Own().ServedAlone || len(d.Namings) != 1 {
			t.Errorf("%s: the directory is %+v (%v)", name, d, err)
		}
	}
}
