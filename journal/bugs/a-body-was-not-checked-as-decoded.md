# One viewer's body stopped every change in the cell

**Found by** a tester of security.

**How it showed.** A viewer with one audience link made 73 requests, and then one a second. No kick, mute, join or opening got through in
any room. Each body was like `{"op":"join","name":"x","NAME":"<<<..."}`, or repeated `name` as `null`.

**Cause.** huma checks a body as a map, and decodes it again into a struct. The struct takes another case for the same field, and keeps a
string that a later `null` hides from the map. So a name of 4,000 characters passed, was saved with its refusal, and made the room's answers
too large for etcd.

**Fix.** Every route refuses a field that is repeated or in another case (`body.go`). An answer holds a hash of what was asked, and never a
name. [A batch is bounded in bytes](a-batch-outgrew-the-ledger.md) too.

**Cost.** Each body is scanned twice more; not measured. A client that spelled a field in another case now gets 400.

**Test.** `TestOneViewerCannotStopEveryRoomsChanges` in e2e, and `TestNoRouteTakesAFieldTwice`.

**Role.** Control.
