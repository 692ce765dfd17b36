package main

import "testing"

func TestAFailuresMessagesComeWithoutTheNodesLogs(t *testing.T) {
	const output = `=== RUN   TestKick
    machines_test.go:34: exit status 2:
        === RUN   TestKick
            kick_test.go:20: the guest is heard
                in 3 parts
            kick_test.go:21:
                on a line of its own
            cell_test.go:148: store-0.log ends:
                level=INFO msg=up
        --- FAIL: TestKick (4.31s)
        panic: the cell is at capacity

        goroutine 7 [running]:
        	/go/src/testing/testing.go:1974 +0x232
        e2e.TestKick(0x1)
        	/e2e/kick_test.go:22 +0x1
--- FAIL: TestKick (4.33s)
FAIL
`
	const want = `    machines_test.go:34: exit status 2:
    kick_test.go:20: the guest is heard
    in 3 parts
    kick_test.go:21:
    on a line of its own
    panic: the cell is at capacity
    /e2e/kick_test.go:22 +0x1
`
	if got := lastMessages(output); got != want {
		t.Errorf("got:\n%swant:\n%s", got, want)
	}
}
