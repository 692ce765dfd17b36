package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// isolate starts the audit anew in a network namespace of its own, and reports whether it is in one.
func isolate() (bool, error) {
	const mark = "KITELINE_AUDIT_ISOLATED"
	if os.Getenv(mark) != "" {
		return true, exec.Command("ip", "link", "set", "lo", "up").Run()
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil || !canIsolate() {
		log.Print("Cuts need Linux, root and nft. Pauses take their place.")
		return false, nil
	}
	return false, syscall.Exec(unshare, append([]string{unshare, "-n", "-m"}, os.Args...), append(os.Environ(), mark+"=1"))
}

func canIsolate() bool { return execute("unshare", "-n", "-m", "nft", "list", "ruleset") == nil }

// mark has the firewall mark the connections that a node opens, which it knows by the node's group. A client's have 0.
func mark(n *node) error {
	return nft(fmt.Sprintf(`add table ip marks
add chain ip marks out { type filter hook output priority 0; }
add rule ip marks out meta skgid %[1]d ct state new ct direction original ct mark set %[1]d`, n.port))
}

// cut parts a node from the other nodes, while clients still reach it: the case in which it could answer from the past.
func cut(n *node) error {
	err := nft(fmt.Sprintf(`add table ip cut%[1]d
add chain ip cut%[1]d out { type filter hook output priority 1; }
add rule ip cut%[1]d out meta l4proto { tcp, udp } ct mark %[1]d ct original proto-dst != %[1]d-%[2]d drop
add rule ip cut%[1]d out meta l4proto { tcp, udp } ct mark != { 0, %[1]d } ct original proto-dst %[1]d-%[2]d drop`,
		n.port, n.port+99))
	time.Sleep(faultLength)
	return errors.Join(err, nft(fmt.Sprint("delete table ip cut", n.port)))
}

// sever silently drops what one set of nodes sends to another, and with both what comes back too.
func (s *trial) sever(from, to []*node, both bool) (heal func()) {
	table := fmt.Sprint("sever", s.tables.Add(1))
	script := fmt.Sprintf("add table ip %[1]s\nadd chain ip %[1]s in { type filter hook input priority 1; }\n", table)
	rule := func(direction string, openers, servers []*node) {
		var marks, ports []string
		for _, n := range openers {
			marks = append(marks, fmt.Sprint(n.port))
		}
		for _, n := range servers {
			ports = append(ports, fmt.Sprint(n.port, "-", n.port+98))
		}
		script += fmt.Sprintf("add rule ip %s in meta l4proto { tcp, udp } ct direction %s ct mark { %s } ct original proto-dst { %s } drop\n",
			table, direction, strings.Join(marks, ","), strings.Join(ports, ","))
	}
	rule("original", from, to)
	if rule("reply", to, from); both {
		rule("original", to, from)
		rule("reply", from, to)
	}
	s.must(nft(script))
	return func() { s.must(nft("delete table ip " + table)) }
}

// scatter severs each of some nodes from those after it.
func (s *trial) scatter(nodes []*node, both bool) (heal func()) {
	var heals []func()
	for i := 1; i < len(nodes); i++ {
		heals = append(heals, s.sever(nodes[i-1:i], nodes[i:], both))
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

func nft(script string) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, out)
	}
	return nil
}
