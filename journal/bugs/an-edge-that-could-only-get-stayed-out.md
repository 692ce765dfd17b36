# An edge that could only get stayed out

**Found by** reading the code against the manual's list of rights.

**How it showed.** An edge with the documented rights never became ready if its `--s3` had a host that no other node used.

**Cause.** A node proved a new host by writing a probe there.

**Fix.** An edge that cannot write has a control node write the probe, and reads it. The host is not listed for others, since that shows nothing of where writes go.

**Cost.** Such an edge needs S3 and a control node at each start.

**Test.** e2e `TestAnEdgeThatMayOnlyGetJoinsThroughAnotherHostButNotOnAReplica`.

**Role.** Edge.
