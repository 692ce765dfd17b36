# Changing the member list

**The rule.** The list is a key in the ledger, and only listed members ever vote: a node enters the list before it gets a vote, and loses its vote
before it leaves. A cold start waits for every member of the newest list that it hears of. If the winning log holds a newer one, it starts over with that.

## The problem

The list was the flag `--join`, so a machine could be replaced only at its own address. And with one machine gone, a restart of another stopped
the cell for good. etcd can change its own roster safely, but our cold start does not use that roster. It needs to know whom to wait for, from
disks of which one may be wiped or rewound to an old list, while removed members may come back with theirs.

## Why it is safe

Suppose that a cold start goes ahead under a list L of three or more, although the ledger had moved on to L'. The write of L' was committed by
voters of L alone, so it reached at least two of L's disks. All of L is present, and at most one disk is lost or rewound, so one of them has that write, and
so has the freshest log. Its member finds L' there before it serves anyone, drops its copy, and waits for L'. By induction the cold start ends
under the latest list, where [the old argument](members-never-resume.md) holds.

A removed member keeps its log, because it may be that witness. It hears of a newer list from the others, and serves the API only.

The limit is one bad disk *among the nodes of an old list*, and a retired machine's counts. If a member is rewound to an old list while both of
its old partners run again, one stale and one wiped, those three can start the old ledger. The other nodes' [stamps](stamps.md) refuse it, and
the current members keep their logs. So the runbook says to switch retired machines off.

## Options

| option | why not |
|---|---|
| Trust the file in which each member saves the list | It is written after the commit. A crash in between, and one rewound disk, leave nobody who knows of the change. The file is only the first guess. |
| Commit a change in two phases, once a majority has saved it | Safe, but a second protocol, with joint lists at a cold start. The check of [the provisional copy](wrong-control-disks.md) was there already. |
| List the new node first, and then let it catch up | A node that never comes would raise the majority, and block every cold start. So it catches up as an unlisted learner. |
| For a lost majority, bootstrap once and keep the list | The next restart would stop the cell again. So `force-quorum` makes the members that answer the whole list, with a version far ahead of any on the lost disks. |

None of these four was built.

## How it is tested, and what that found

`TestEveryMemberIsReplacedWhileARoomPlays` replaces all three members. Its playlist, which changes every 0.5 s, stood still for 0.59 to 0.72 s at most
in five runs. On an idle cell, `kiteline node add` and `replace` take about 0.5 s.

A round of the random test replaces a member, kills up to five nodes three times, and wipes a disk or rewinds it to the old list:

    go test ./internal/ledger/member -run AreReplaced -rounds 40 -seed 2

It lost no write in any run. After these fixes, seeds 1 to 4 passed 40 rounds each, with 43,316 acknowledged writes:

- **A removed etcd panics at a client's probe.** It runs on for a second without itself in its roster, and then closes its database under its
  open port. Until now we had removed only dead incarnations. We catch the first, and hold the database open until the port is shut.
- **A learner could join a cluster that was gone.** etcd takes its cluster's ID from the first peer to answer. After two bootstraps within a second,
  that could be a peer of the first, in which the learner had the same ID. It then never caught up, and misled every later joiner: two of
  four runs hung. Only a leader answers that question now, and the joiner checks both IDs.

Following the runbook found one more. `remove` waited for the node to be marked down, and in a cell of control nodes alone that took over 30 s,
since [silence is counted in other nodes' heartbeats](health.md#what-came-before). It now asks the node itself, and compares its heartbeat.
