package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
)

// simulation stands in for the scenario of a mutant that the simulation's family of commit logs must catch.
const simulation = "the simulation"

// maxSeeds is how many seeds a mutant may take. `make test` shows that they pass without a bug.
const maxSeeds = 5000

// The first seven each remove one step that the protocol's invariants rest on. See journal/commit-log.md.
var logMutants = []mutant{
	{
		// A mixer confirms a kick, and goes on under its old seats.
		name: "log-no-confirmation", scenario: simulation, breaks: "absent",
		file: "internal/mixer/publish/log_revoke.go", old: "max(f.tenure.floor, q.SeatsRev)", new: "max(f.tenure.floor, 0)",
	},
	{
		// Packs are saved under a claim that a ledger from an old disk may lack.
		name: "log-no-witness", scenario: simulation, breaks: "numbers",
		file: "internal/mixer/publish/log_claim.go", old: "j.err = j.witness(ctx)", new: "_ = ctx",
	},
	{
		// A claim does not read the room's revocations.
		name: "log-blind-claim", scenario: simulation, breaks: "absent",
		file: "internal/ledger/tenures.go", old: "reads[1].Entry().Rev}", new: "0}",
	},
	{
		// A room is claimed from a log that is still open.
		name: "log-no-close", scenario: simulation, breaks: "numbers",
		file: "internal/recording/commitlog/claim.go", old: "case view.Logs.Of(key.Tenure.Log).IsOpen():", new: "case false:",
	},
	{
		// A commit does not compare that its log is open.
		name: "log-no-compare", scenario: simulation, breaks: "ownership",
		file: "internal/ledger/append.go", old: "Txn{If: []Compare{l.stillOpen()}, Else:", new: "Txn{Else:",
	},
	{
		// A pack proposes parts that no commit has cleared.
		name: "log-runs-ahead", scenario: simulation, breaks: "absent",
		file: "internal/mixer/publish/log_pack.go", old: "n := min(f.clearedParts(), len(f.parts))", new: "n := len(f.parts)",
	},
	{
		// A cold start closes the logs as they are.
		name: "log-no-raise", scenario: simulation, breaks: "numbers",
		file: "internal/recording/recovery/logs.go", old: "RaiseLog(ctx, kv, l, durable)", new: "RaiseLog(ctx, kv, l, nil)",
	},
	{
		// A kick that has lost patience is acknowledged with the log still open.
		name: "log-kick-no-close", scenario: simulation, breaks: "absent",
		file: "internal/recording/commitlog/revoke.go",
		old:  "closeIfLost(ctx, r.KV, log, wait.Overdue(r.Now()) == log.ID, false)", new: "wait.Overdue(r.Now()) == log.ID, error(nil)",
	},
	{
		// A commit takes a pack that the stores have made void.
		name: "log-void-pack", scenario: simulation, breaks: "saved",
		file: "internal/ledger/append.go", old: "if len(a.Packs) > 0 {", new: "if false {",
	},
	{
		// A feed's last head overwrites its deletion.
		name: "log-undeletes", scenario: simulation, breaks: "saved",
		file: "internal/ledger/append.go", old: "If: tenure.lasts(c.Room), ", new: "",
	},
	{
		// A closed log is forgotten while a room's head names it.
		name: "log-forgotten", scenario: simulation, breaks: "saved",
		file: "internal/ledger/logs.go", old: "return l.ID == tenure.Log })", new: "return l.ID == tenure.Log && false })",
	},
}

// program returns the go command that compiles what the mutant's judge runs.
func (m mutant) program() []string {
	if m.scenario == simulation {
		return []string{"test", "-c", "./internal/sim"}
	}
	return []string{"build", "./cmd/kiteline"}
}

// simulate runs seeds on the mutant's build in dir, until one breaks its promise.
func (m mutant) simulate(ctx context.Context, dir string) error {
	args := []string{"-test.run", "^TestLogSeeds$", "-seeds", strconv.Itoa(maxSeeds), "-until", m.breaks}
	output, _ := exec.CommandContext(ctx, filepath.Join(dir, m.name), args...).CombinedOutput() // It is meant to fail.
	caught := regexp.MustCompile(`seed \d+ breaks ` + m.breaks + `, .*`).Find(output)
	if caught == nil {
		return fmt.Errorf("%s was not caught: %d seeds should have broken %s:\n%s", m.name, maxSeeds, m.breaks, output)
	}
	fmt.Printf("%-21s %-18s %s\n", m.name, m.scenario, caught)
	return nil
}
