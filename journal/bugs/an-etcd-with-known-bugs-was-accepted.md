# An etcd with known bugs was accepted

**Found by** a reading of etcd's changelogs. None of its bugs was reproduced here.

**How it would show.** The manual named Debian's 3.4.23. Later releases fixed a watch that loses events at a compaction, and a stale read from a member that was paused. With the first, a relay
could miss a kick. The last of those fixes is in 3.4.42, 3.5.28 and 3.6.9. And 3.6.0 to 3.6.11 give their status only to root, so a node with a role of its own never found the leader, and did not say why.

**Fix.** Clients ask each member for its status ten times a second anyway, and the answer has the version. A member that is too old, or denies the status, gets no request. If no other is in reach, the node
refuses the ledger, says why, and goes on by itself after the upgrade. There is no flag to accept one, since it can give a wrong answer. A distribution's backports cannot be seen in the version, and are refused too.

`scripts/etcd` now runs the release that we embed, which `go.mod` lists as a tool.

**Cost.** None at run time. The first build of that etcd took 7 s.

**Test.** `TestAnEtcdWithKnownBugsIsRefusedUntilItIsUpgraded` and `TestWhichEtcdsAreSound` in `internal/ledger`.

**Role.** Ledger.
