# How does a node know that a ledger is its own, and has not gone backward?

**The rule.** Each node writes a ledger key of the current [timeline](#timelines), its *mark*, with every write and at
least once a second. It saves the mark's revision in its folder, with the cell's name, the ledger's lineage and the
format: its *stamp*. Every transaction compares the mark. A ledger that lacks it is another cell's or an older copy, and
the node obeys nothing until its own ledger is back. After a cold start the stores, or the S3 bucket, must also [vouch](bugs/a-restored-ledger-was-served.md) for the ledger.

## The problem

At 108a10a a node believed whichever etcd answered at `--join`. With the control disks restored from a copy, intact stores
took every pack since the copy for one that had never been committed, and deleted 93 of 118 in 15 s. The mixers then
composed the same numbers again, and 26 announced segments came back with other bytes. An older store binary erased a
recording because it did not know the format that led to it.

## Options

Only the last was built at first. The others failed on paper.

| | why not |
|---|---|
| Remember the highest revision seen | A restored ledger reaches that revision again within seconds, on heartbeats alone. A store that starts a minute later sees nothing wrong. |
| Name each bootstrap of etcd, and keep the chain of them, as PostgreSQL does with timelines | It is exact for the embedded etcd, but an operator's own etcd is restored without our bootstrap, and its tools can raise the revision on purpose. |
| One key for each node's name | A control node that was restored together with its ledger goes on writing the same key in the old copy, until that passes the real disk's mark. The real log would then be deleted as needless. |
| The first node that notices writes "halt" into the ledger | One store disk from a clone of the cell would stop the whole cell. |
| **One key for each process** | Nobody renews a mark in a ledger that lacks it, so the verdict never changes with time, and needs no memory beyond the stamp. |

## Timelines

Those marks could never be deleted, because a disk that comes back old may name any of them. So [each reboot and each new folder left a key](bugs/marks-are-kept-for-ever.md).

Timelines had failed on paper since an operator's etcd is restored without our bootstrap. By format 5 that no longer held: every way of going backward led through a
doubt, on such an etcd too. So each lifting of a doubt now draws a name, which marks have in their keys, and replaces the last timeline's marks by one key with the greatest of their
revisions. A stamp is held if its own key, or the end of its timeline, has reached its revision.

| | format 5 | now |
|---|---|---|
| keys after 20 reboots of a node | 20 | 1 |
| keys for a cold start | one for each node | 1 |
| compares in each transaction | 3 | 3 |

The fence needed no new compare: a running node's key is deleted with its timeline, so its next transaction fails, and it checks its stamp and moves on. Taking over a dead process's key is gone, with the name of the folder's lock.

One key for all nodes would be exact too, as long as no rollback escapes the doubt. Stores and control nodes keep their own, so that they would notice even one that did, such as a
snapshot of the control machines' memory. The one key for each cold start must stay, for the reason that the marks had to.

## What the fence costs

CPU time of one transaction, client and server together, with one embedded member and eight callers. Three runs of 1,200
each, alternately, on a busy machine.

| | unfenced | fenced |
|---|---|---|
| a commit of 50 heads | 1.45 to 1.62 ms | 1.36 to 1.55 ms |
| a read of 50 heads | 0.62 to 0.77 ms | 0.61 to 0.70 ms |
| one put | 224 to 269 µs | 262 to 319 µs |
| one get | 130 to 139 µs | 136 to 161 µs |

So it is lost in the noise for the transactions that carry the load. etcd sends any nested transaction through its log, even
one that only reads, so the fence is added to a transaction's own compares where it has none, and wraps it otherwise.

## What we got wrong

The first version asked the stores afresh at each try. In its first test the restored control nodes refused the ledger, as they
should, until the test killed the stores: with no witness left, they started to serve. A node now keeps each store's last stamp.
The same gap was open for stores that start late, so a node goes on asking them until most are up. At first it asked only while none was, and one
store that had been restored with the control disks kept the old ledger in service, with a kick undone, after the other two had refused it.

Empty control disks lost no data, but they ended every call: the new cell answered the speakers' signaling with `not_found`, which clients take
as final. Twenty seconds after the real disks were back, all three speakers of a room were still gone. The test had counted a disconnected speaker as seated. A speaker's token
proves that the room was opened, so a ledger that has never held it now answers `unavailable`.

## Where it ends

- A running node notices the loss of any of its own writes, and the stores that of [any acknowledged change](bugs/a-short-rollback-undid-a-kick.md). Otherwise a mark is up to a second old. A store [saves the control node's mark](cost-of-control.md#witnessing-without-a-write) for that.
- If the stores' disks are restored together with the control disks, and every other node has a new folder, nothing remembers the later state.
