package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
)

// An alert on a metric that was renamed would never fire, and never complain. Nor would a panel or an autoscaler.
//
//e2e:quick
//e2e:shared 4
func TestEveryMetricInTheAlertsDashboardAndChartIsExported(t *testing.T) {
	c := startCell(t)
	var exported []byte
	for i := range c.Nodes {
		exported = append(exported, download(t, fmt.Sprintf("http://127.0.0.1:%d/metrics", c.port+100*i+99))...)
	}
	for _, file := range []string{"alerts.yml", "grafana.json", "helm/kiteline/templates/autoscaling.yaml"} {
		names := regexp.MustCompile(`kiteline_\w+`).FindAll(must(os.ReadFile("../deploy/"+file)), -1)
		if len(names) == 0 {
			t.Errorf("%s names no metric", file)
		}
		for _, name := range names {
			if !regexp.MustCompile(fmt.Sprintf(`(?m)^%s[ {]`, name)).Match(exported) {
				t.Errorf("no node exports %s, which %s names", name, file)
			}
		}
	}
	if !json.Valid(must(os.ReadFile("../deploy/grafana.json"))) {
		t.Error("the dashboard is not JSON")
	}
	if bytes.Contains(exported, []byte(c.demo)) {
		t.Error("a metric has a label for each room")
	}
}

//e2e:shared 1
func TestEveryOutageThatStopsTheFeedsPagesForItsOwnCell(t *testing.T) {
	if said, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/outages.yml").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, said)
	}
}

//e2e:shared 1
func TestRoomsThatNoMixerTakesPage(t *testing.T) {
	if said, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/stranded.yml").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}
