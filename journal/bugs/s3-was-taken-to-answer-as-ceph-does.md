# S3 was taken to answer as an idle Ceph does

**Found by** an independent test with gateways and rights as they are in the field. The cases with a 404 were found by reading.

**How it showed.**

| the service | what happened |
|---|---|
| says SlowDown to 1 read in 50 | 5 of 5 recoveries failed. With 1 in 10, downloads failed too. |
| sends answers with no length | After a deletion, 15 of 20 packs kept the media, with no warning. |
| lets the edges only get, as the manual allows | After a recovery, `recording.mp4` was a 503. |
| ignores a `start-after` that is no key | A recovery never ended. |
| refuses `If-None-Match` with a 400 | There was never a feed. |
| has a proxy that says 404 | A pack would have been taken for one that was never saved. |
| says 404 to the DELETE of a missing key | The collection of void packs would have failed for ever. |

**Cause.** Each caller spoke to minio-go itself, and had to repeat its own requests, which most did not. A length of -1 was read as 0, and an empty object is a fence, so the eraser passed over the pack as gone.
The edge listed the records of absence.

**Fix.** All requests go through four functions in `s3_requests.go`. They repeat a passing error, or a read that breaks off, up to seven times, read an answer of any length, and believe "no such key" only from S3's own error body.
The eraser takes a pack that it cannot find for gone only if a second listing lacks it, and otherwise fails and tries again. An edge gets the recovery's record under a fixed name.

minio-go's own retries were not used. They also wait out a refused connection, which a mixer and a witness must hear of at once.

**Cost.** A request to a service that only says SlowDown now fails after about 6 s, and not at once.

**Test.** `TestEveryCallWorksOnServicesAsTheyReallyAnswer`, `TestAProxysNotFoundSaysNothingOfAPack`, `TestPacksAreSavedOnAServiceThatRefusesConditionsWithA400` and `TestANodeThatMayOnlyGetKnowsWhichPacksAreLost` in `internal/recording/bucket`.
`TestAPackThatIsListedAndCannotBeFoundIsNotTakenForErased` in `internal/store`.

**Role.** Store.
