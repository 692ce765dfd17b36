package scenario

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhichFaultsOnZonesAFileMayHave(t *testing.T) {
	const (
		wipe    = "{at: 40s, do: wipe, node: 'zone:1', for: 5s}"
		tooSoon = "when another zone may have a fault"
	)
	for _, c := range []struct {
		zones        int
		faults, want string
	}{
		{3, "{do: cut, node: 'zone:leader', for: 20s}, " + wipe, ""},
		{3, "{do: cut, node: 'zone:0', from: ['zone:2', speakers]}", ""},
		{3, "{do: cut, node: 'zone:leader', for: 21s}, " + wipe, tooSoon},
		{3, "{at: 39s, do: kill, node: 'edge:0', for: 1s}, " + wipe, tooSoon},
		{3, "{at: 39s, do: kill, node: 'store:any', for: 1s}, " + wipe, tooSoon},
		{3, "{at: 39s, do: kill, node: ['store:4', 'zone:1'], for: 1s}, " + wipe, ""},
		{3, wipe + ", {at: 50s, do: wipe, node: 'store:0'}", "when another store node may be down"},
		{3, "{do: rewind, node: 'zone:leader'}", ""},
		{3, "{do: rewind, node: ['zone:0', 'zone:1']}", "several zones at once"},
		{2, wipe, "several store nodes at once"},
		{2, "{do: kill, node: 'zone:1'}", ""},
		{3, "{do: kill, node: 'zone:3'}", "there is no zone:3"},
		{0, "{do: kill, node: 'zone:5'}", ""},
		{3, "{do: kill, node: 'zone:busiest'}", "names no node"},
		{3, "{do: kill, node: 'zone:leader@1'}", "there is no zone:leader@1"},
		{3, "{do: corrupt, node: 'zone:0'}", "only a store can be corrupted"},
		{3, "{do: steal, share: 0.2, node: 'zone:0'}", "add relay to `cpus`"},
	} {
		const text = "duration: 60s\ncluster: {control: 3, relay: 3, mixer: 3, store: 6, edge: 3}\nzones: %d\nbetween_zones: {delay: 1ms}\n" +
			"rooms: [{count: 1, speakers: {2: 1}}]\nfaults: [%s]"
		_, err := Parse(fmt.Appendf(nil, text, c.zones, c.faults))
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("in %d zones, %s gives %v, want %q", c.zones, c.faults, err, c.want)
		}
	}
}
