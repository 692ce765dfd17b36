# A member of the ledger never resumes

**The rule.** Every start of a member is a new identity, which joins as a learner. With no leader, the member with the freshest log starts a new cluster from a copy of that log.

The code now says *incarnation* for a life, *poll* for a survey and *bootstrap* for founding. Later entries add to this one: [a start without all members](bugs/two-of-three-did-not-serve.md),
[wrong disks](wrong-control-disks.md), and [changes of the member list](changing-the-members.md).

## The problem

Raft assumes that a member remembers what it acknowledged and for whom it voted. A restored backup, a rolled-back volume
or a replaced machine breaks that, and the member cannot tell. Before we began, one rolled-back member and one lagging
member, with the leader dead, had lost 100 of 100 acknowledged writes in plain etcd. And all of it must mend with no
operator, also when every member restarts, and when that happens halfway through another member's return.

## What we do

Every start of a member is a new *life*, with a random identity and a new folder. The old log is kept only as evidence.

- A leader that hears of a new life removes the old identity, admits the new one as a learner, and promotes it.
- With no leader, members that still run stop after a second. When two surveys in a row show all members waiting in the
  same lives, there was an instant when nothing ran. The member with the freshest log (last term, then last index)
  *founds* a cluster of one from a copy of it, with its whole tail committed, and the others join as learners.
- Nobody answers a client until a majority of the members vote. Old logs are deleted only then.

So an acknowledged write is always on two of three disks. If one of them is lost or rolled back, the other's log holds
the write, and by Raft's own argument so does any log that ends no earlier. The first start of a cell needs no flag or
marker: it is a founding in which all logs are empty, so a wiped member can never start a second cluster.

## Options that we did not take

These were reasoned through from etcd's source, not built.

| option | why not |
|---|---|
| Resume when the disk looks right: a marker of a clean stop, or a counter | An old disk has an old marker, which looks as right. |
| Restart all three under their old identities, and let Raft elect | The rolled-back and the lagging member can elect one of themselves. And a cell killed during a rejoin has two voters, of which one may now be empty. |
| Keep the identity, and filter its votes until it has caught up | The leader still believes that the member holds its old log, and its first heartbeat makes the member panic. etcd also has no place for such a filter. |
| etcd's `--force-new-cluster` on the freshest | It drops the entries beyond the saved commit index, which lags, so it can drop acknowledged writes. It changes the only good log in place, and assumes that the member is a voter in that log. |
| Found with only two members present | Safe only if the third had been evicted and can never have been let back in, which takes promises on disk. We kept the rule simple, and pay for it below. |

## What it costs

With the heads of 800 rooms, three members on one machine, 20 trials each, the longest wait for a commit:

| | median | worst |
|---|---|---|
| a follower is killed and rejoins, by a snapshot | 10 ms | 23 ms |
| all three are killed and started at once | 732 ms | 1,031 ms |
| two are killed and started at once | 2,094 ms | 2,316 ms |

The last includes the second for which the survivor hopes for a leader, which a longer outage has already spent.

Every restart copies the database (17 MB for 800 rooms). And while one member is gone for good, a restart of another
stops the ledger until an empty machine takes the place of the first. That is the price of never guessing.

## What went wrong on the way

- **A new etcd believes that every member votes**, itself included, until its first snapshot comes: it copies its peers'
  identities but not their learner flags. For a moment our learner opened its port and deleted its old log. A test that
  froze the leader just after a start hung on it.
- **Waiting for etcd's own "ready" took 5.4 s** in most starts. A learner's first proposal is lost if it has no stream to
  the leader yet, and is repeated only after a timeout. We go by the applied index now, and a start takes about 0.6 s.
- **Replaying a tail can panic.** It holds members' announcements of themselves, and a founder has forgotten those members.
  They become empty entries, like the changes of the roster.
- **A learner never forgets its leader**, because it never campaigns. So a learner whose voters had both been killed did not
  know that it was stranded, and the others waited for it for ever. Four rounds of random faults had passed; two runs of
  a hundred both hung. The proof of a leader is now a commit, or the leader's own word.
- Closing a log that was opened for reading returns an error. Every log then counted as damaged, and the members refused to
  found a cluster. It was a useful accident: taking an unreadable log for an empty one would have lost everything.

## How it is tested

With real processes: each kind of disk returning to a quorum; the rolled-back and lagging trap; a sleeper with an empty
partner; rotten databases; and rounds of random faults. A round wipes or rewinds one disk, and then kills one, two or three
members three times at random moments of their return, while writes go on. After the last fix above, the same two seeds
ran 100 rounds each: 107,576 writes were acknowledged, and each was on all three members at its own revision after every round.

    go test ./internal/ledger/member -run RandomFaults -rounds 100 -seed 2

A killed process keeps what it had written and not synced. Real loss of power on all three members, and a destroyed machine, were
tried once each, [on separate machines](many-machines.md), and lost nothing.
