package e2e

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"testing"
)

// An alert on a metric that was renamed would never fire, and never complain.
//
//e2e:quick
//e2e:cores 4
func TestEveryMetricInTheAlertRulesIsExported(t *testing.T) {
	c := startCell(t)
	var exported []byte
	for i := range c.Nodes {
		exported = append(exported, download(t, fmt.Sprintf("http://127.0.0.1:%d/metrics", c.port+100*i+99))...)
	}
	for _, name := range regexp.MustCompile(`kiteline_\w+`).FindAll(must(os.ReadFile("../deploy/alerts.yml")), -1) {
		if !regexp.MustCompile(fmt.Sprintf(`(?m)^%s[ {]`, name)).Match(exported) {
			t.Errorf("no node exports %s", name)
		}
	}
	if bytes.Contains(exported, []byte(c.demo)) {
		t.Error("a metric has a label for each room")
	}
}
