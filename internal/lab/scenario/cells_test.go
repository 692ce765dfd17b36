package scenario

import (
	"fmt"
	"strings"
	"testing"
)

const twoCells = "duration: 60s\ncluster: {cells: 2, control: 1, relay: " +
	"2, mixer: 1, store: 3, edge: 1}\nrooms: [{count: 1, speakers: {2: 1}}]\n"

func TestSelectorsNameTheNodesOfCells(t *testing.T) {
	for node, want := range map[string]string{
		"cell:1":           "[control:1 store:3 store:4 store:5 relay:2 relay:3 mixer:1 edge:1]",
		"relay:3":          "[relay:3]",
		"relay:1@1":        "[relay:3]",
		"control:leader@1": "[control:leader@1]",
		"cell:2":           "there is no cell:2",
		"cell:any":         "names no node",
		"cell:0@1":         "names no node",
		"relay:4":          "there is no relay:4",
		"relay:2@0":        "there is no relay:2@0",
		"relay:any@2":      "there is no relay:any@2",
	} {
		s, err := Parse([]byte(twoCells + "faults: [{do: kill, node: '" + node + "'}]"))
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(s.Faults[0].Node)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s gives %s, want %s", node, got, want)
		}
	}
}

func TestOnlyDamageWithinOneCellIsRefused(t *testing.T) {
	for faults, sound := range map[string]bool{
		"{do: wipe, node: ['store:0', 'store:3']}":                     true,
		"{do: wipe, node: ['store:3', 'store:4']}":                     false,
		"{do: wipe, node: 'cell:1'}":                                   false,
		"{do: kill, node: 'cell:0'}, {do: wipe, node: 'store:any@1'}":  true,
		"{do: kill, node: 'cell:0'}, {do: wipe, node: 'store:any'}":    false,
		"{do: kill, node: 'store:5'}, {do: wipe, node: 'store:any@1'}": false,
	} {
		if _, err := Parse([]byte(twoCells + "faults: [" + faults + "]")); sound != (err == nil) {
			t.Errorf("%s gives the error %v", faults, err)
		}
	}
}
