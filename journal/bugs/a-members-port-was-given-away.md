# An outgoing connection took a member's port

**Found by** a developer of the relay.

**How it showed.** In a network whose range of outgoing ports included the nodes' own, a new cell never became ready. Two members logged `address already in use`, and started over for a minute.

**Cause.** A member opens its clients' port only once it votes. Until then the kernel may give that port to any outgoing connection.

**Fix.** The member binds the port while it waits, without listening on it. Connections are refused as before.

**Cost.** None.

**Test.** `TestAWaitingMemberKeepsItsPortFromOthers`.

**Role.** Ledger.
