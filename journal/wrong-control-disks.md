# A control disk that is the wrong one

**The rule.** A leader admits a member only if its own database holds that node's [mark](stamps.md), and only an admitted member deletes a log.
A log wins a cold start only if it holds the marks of a majority of the members. A disk of another cell counts as an empty one.

## The problem

[Members never resume](members-never-resume.md) assumed that a disk is its member's own, or older, or empty. Three mistakes broke that at 108a10a:

- All three members start on empty folders, and bootstrap a ledger. Each real disk then comes back, joins it, and deletes its log.
- One disk of another cell has the highest term, wins a cold start, and the two good logs are deleted.
- A member restarts with a `--join` of itself alone, and bootstraps from its stale log.

## Options

These were reasoned through. Only the last was built.

| option | why not |
|---|---|
| Compare the stamps' cell names | A restored copy that has run has the right name and a higher term. And `kiteline recover` changes the name under running members. |
| Read each log's marks offline, before the cold start | The latest marks are in the log's tail, inside nested transactions. We would have to reimplement etcd's apply. |
| **Bootstrap from a provisional copy, and check it** | The winner makes the copy anyway, so the check is free unless it fails. |

The copy talks to nobody, and a marker file keeps it out of later cold starts. If it lacks the marks of a majority, it is deleted, its member
*withdraws* from this cold start, and the next freshest tries.

Marks cannot judge a disk that has none: one from an older build, or from a cell's first second. So the member list also carries a random
`Cluster`, drawn at the first bootstrap. It lets members pass over a foreign disk without trying it, and ignore a foreign leader.

A list that comes from `--join`, or names one member, is confirmed by no other disk. Such a member listens for 0.5 s before it bootstraps,
because the members of the real list are polling its address. That delays a new cell's first start by as much.

## What it costs

The longest wait for a commit with 800 rooms, as the median of 12 trials. Both builds ran at the same time on a busy machine.

| | before | after |
|---|---|---|
| a follower is killed, and rejoins | 8 ms | 8 ms |
| the leader is drained | 14 ms | 15 ms |
| all three are killed and started at once | 629 ms | 626 ms |
| two are killed and started at once | 1,814 ms | 1,729 ms |

One good disk and two empty ones used to start by themselves. They now wait for the operator, since the empty ones may only be unmounted.
So does a list of two members, if one loses its disk.

## What we got wrong

- **A disk from the older build has no list**, so it still obeyed a `--join` of itself alone. We saw that by upgrading a cell by hand. Such
  a disk's list is now `--join` together with the roster in its etcd database.
- **The disk of a one-member cell needs nobody**, so at a member's address it would have served its own cell and said nothing. It now stops if most
  of `--join` belong to another cell that counts it as a member.

`TestAMistakeWithTheControlDisksDestroysNothing` takes one cell, with a room playing, through each mistake and its undoing.
