# Two packages' tests wanted the same port

**Found by** a full run of `make test`.

**How it showed.** In `TestAMemberReturnsToAQuorumWithAnyDisk` a member could not start, since its port was in use.

**Cause.** The tests of `internal/ledger` and of `internal/ledger/member` run at once, and drew ports from the same range. Each kept only its own process from drawing a port twice.
A member's ports are unbound from the draw until it has started, and again whenever a test has killed it.

**Fix.** Both take their addresses from `internal/ledger/testaddr`, which locks each against all processes for as long as the test runs. No test's case or limits changed.

**Cost.** None.

**Test.** `TestAnAddressThatNobodyListensOnIsNotGivenTwice`.

**Role.** Tests.
