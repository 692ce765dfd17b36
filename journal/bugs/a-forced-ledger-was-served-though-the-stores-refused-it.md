# After a forced quorum, a control node served a ledger that every store refused

**Found by** a tester of the operator's tools.

**How it showed.** The one member that was left lacked a kick. Its node stayed ready, served the old seats and opened rooms, which made `kiteline recover` fail.

**Cause.** A node asked the stores only when its process started, and a forced quorum restarts only the member.

**Fix.** Every bootstrap, forced or not, puts the ledger [in doubt](a-restored-ledger-was-served.md), which also keeps running nodes out.

**Cost.** As there.

**Test.** `TestAForcedLedgerThatTheStoresRefuseIsNotServed` in `e2e`.

**Role.** Ledger.
