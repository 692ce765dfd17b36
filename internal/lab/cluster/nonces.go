package cluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"kiteline.dev/kiteline/internal/rtc"
)

// NonceReuses names each of the logs in which a process says that it has refused to reuse an SRTP nonce.
// A metric would not do, since it dies with a node that is killed.
func NonceReuses(logs ...string) (failures []string) {
	for _, path := range logs {
		if text, _ := os.ReadFile(path); bytes.Contains(text, []byte(rtc.NonceReuseMessage)) { // A node that never ran has no log.
			failures = append(failures, fmt.Sprintf("%s says: %s", filepath.Base(path), rtc.NonceReuseMessage))
		}
	}
	return failures
}

// Failures describes each node that has crashed, or has tried to reuse an SRTP nonce.
func (c *Cluster) Failures() []string {
	c.mu.Lock()
	var logs []string
	for _, n := range c.nodes {
		logs = append(logs, c.logFile(n))
	}
	c.mu.Unlock()
	return append(c.Crashes(), NonceReuses(logs...)...)
}
