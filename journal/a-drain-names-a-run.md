# Which process is a drain for?

**The rule.** A drain is written in the record of one run, and no later run inherits it. That run confirms it in the same record before it begins to hand over. The API answers 200 once it has, and otherwise 202 with
the run's number. `kiteline node drain` asks again until some run has confirmed.

## The problem

Control cannot tell a dead node from a process that has yet to register. [A drain once missed such a process](bugs/a-drain-missed-a-starting-node.md), so a process took over any drain that was asked for since its
fork, by the kernel's record of its age. A launcher that waited, and then became the node by `exec`, was then drained for its predecessor. No clock can tell the two apart.

## Options

| | |
|---|---|
| Refuse to drain a silent node. | A paused node could not be drained. |
| Answer 200 in both cases, with a field that tells them apart. | A program that reads only the status would take a drain that reached nobody for done. |
| **Answer 202, and ask again.** | It is true in both cases. `ProcessAge`, `DrainedAt` and the comparison of two clocks are gone. |

An edge exits within moments, so a repeated request must find the confirmation in the ledger. But by then the next process may be starting. So an earlier confirmation counts only if that run still answers, or nothing
has the node's port.

## Cost

One more write for each drain. The command fails for a node that is not running, after `--wait`, where it used to succeed.

## Tests

Those of `e2e/drain_test.go`. The two of a starting process now run the command, and want no confirmation while the process is paused.
