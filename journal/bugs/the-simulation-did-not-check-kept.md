# The simulation did not check that speech is kept

**Found by** a review of the checks.

**Cause.** Its relays gave no sources or watermarks, so the mixers' offsets never moved, and nobody read the tracks.

**Fix** (`internal/sim/check_kept.go`). A relay there now keeps its audio, and replays what is past a mixer's offset. At the end, each packet from on air that a committed offset has passed must be in the feed or in a track. Only the 1.5 s before a revocation was asked for are excused, as in the lab.
Counting those from the revocation's write failed one seed of twenty under overload, where the ledger is seconds slow.

**Not covered.** Video, and the uploads of what no offset passes. The model has no disk.

**Test.** `go test ./internal/sim`. It plants a watermark that runs 2 s ahead, and finds it.

**Role.** Tests.
