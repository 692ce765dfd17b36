package main

import (
	"fmt"
	"regexp"
	"strings"
)

var (
	logged = regexp.MustCompile(`^\w+\.go:\d+:( |$)`)
	crash  = regexp.MustCompile(`^(panic|fatal error): `)
	// aside begins what is not the test's own word: a node's log, or a line of the testing package.
	aside = regexp.MustCompile(`^\w+\.go:\d+: \S+\.log ends:$|^(--- |=== |FAIL$|PASS$)`)
	// targetFailure matches what go test, node's test runner, the linters and make say of a failure.
	targetFailure = regexp.MustCompile(`(?m)^\s*(--- FAIL|FAIL\s+\S|not ok |panic: |\S+\.(go|js|ts)[:(]\d+|make.*\*\*\*).*`)
)

// lastMessages returns the beginnings of the last messages in a test's output, without the nodes' logs.
// Of a panic it gives the reason, and the first frames that are in tests.
func lastMessages(output string) string {
	const mostMessages, mostLines = 5, 6
	var messages [][]string
	inMessage, inStack := false, false
	for line := range strings.Lines(output) {
		line = strings.TrimSpace(line)
		switch last := len(messages) - 1; {
		case aside.MatchString(line):
			inMessage, inStack = false, false
		case logged.MatchString(line) || crash.MatchString(line):
			messages = append(messages, []string{line})
			inMessage, inStack = logged.MatchString(line), crash.MatchString(line)
		case inMessage && line != "", inStack && strings.Contains(line, "_test.go:"):
			messages[last] = append(messages[last], line)
		}
	}
	var text strings.Builder
	for _, lines := range messages[max(0, len(messages)-mostMessages):] {
		for _, line := range lines[:min(len(lines), mostLines)] {
			fmt.Fprintf(&text, "    %.400s\n", line)
		}
	}
	return text.String()
}

// failedLines returns the first lines of a Makefile target's output that tell of a failure.
func failedLines(output string) string {
	const mostLines = 30
	var text strings.Builder
	for _, line := range targetFailure.FindAllString(output, mostLines) {
		fmt.Fprintf(&text, "    %.400s\n", strings.TrimSpace(line))
	}
	return text.String()
}
