# One wrong wall clock made the retention erase recordings early

**Found by** a tester of the stores.

**How it showed.** On an etcd of the operator's own, all nodes restarted, and a control node whose clock was an hour ahead was up first. A recording was erased 22 s after its end, with a retention of 5 minutes.

**Cause.** That node set the cell's time from its own wall clock alone, and the retention went by the cell's time alone. A clock that was behind would have done the same later, by dating recordings too early.

**Fix.** The time is started afresh only from a wall clock that enough control nodes and mixers confirm within a minute: as many as are a majority of the control nodes. A mixer counts only for a machine that is not counted yet: a second tester of the stores showed that one beside the wrong control node had confirmed it. The retention also waits for the store's own wall clock.

**Cost.** A cell that starts with no two clocks within a minute of each other waits, and says why in its log. A store whose clock is behind deletes late.

**Test.** `TestAWrongWallClockThatIsUpFirstDoesNotSetTheTime`, and e2e `TestOneWrongClockDoesNotMakeTheRetentionDeleteEarly` and `TestOneMachinesWrongClockDeletesNothing`.

**Role.** Control.
