package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func parseWithAPI(api int, rest string) (*Scenario, error) {
	const text = "duration: 60s\ncluster: {control: 1, api: %d, relay: 1, mixer: 1, store: 1, edge: 1}\n" +
		"rooms: [{count: 1, speakers: {2: 1}}]\n%s"
	return Parse(fmt.Appendf(nil, text, api, rest))
}

func TestAPINodesAreARoleThatACellNeedNotHave(t *testing.T) {
	for _, c := range []struct {
		api        int
		node, want string
	}{
		{2, "api:1", "[api:1]"},
		{2, "api:busiest", "[api:busiest]"},
		{2, "cell:0", "[control:0 store:0 relay:0 mixer:0 edge:0 api:0 api:1]"},
		{2, "api:2", "there is no api:2"},
		{2, "api:leader", "names no node"},
		{0, "api:any", "there is no api:any"},
		{0, "control:0", "[control:0]"},
		{-1, "control:0", "cluster has -1 api nodes"},
	} {
		s, err := parseWithAPI(c.api, "faults: [{do: kill, node: '"+c.node+"'}]")
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(s.Faults[0].Node)
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("with %d API nodes, %s gives %s, want %s", c.api, c.node, got, c.want)
		}
	}
}

func TestAPINodesShareTheMembersFlags(t *testing.T) {
	s, err := parseWithAPI(2, "flags: {control: [--a], api: [--b]}\ncpus: {api: 3}")
	if err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(s.FlagsOf(API), []string{"--a", "--b"}) || !slices.Equal(s.FlagsOf(Control), []string{"--a"}) || s.Cores() != 6 {
		t.Errorf("API nodes get %v and members %v, on %d cores", s.FlagsOf(API), s.FlagsOf(Control), s.Cores())
	}
}
