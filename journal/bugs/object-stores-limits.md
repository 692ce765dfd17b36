# Nothing backed off from an object store, and a failed refresh turned anonymous

**Found by** reading the services' limits, and the library's source.

**Cause.** The library's retries are off. A request that got 429 or 503 was hedged at once, outside the budget, and a mixer then tried again
after 20 ms. The library's chain of credentials drops its providers' errors and falls back to unsigned requests, though it refreshes long before the old ones expire.

**Fix.** One transport lies under all of a node's requests. While the last answers were 429 or 503 it delays each by a random time, whose limit doubles
from 25 ms to 800 ms, so no caller's loop can be too eager. It also keeps a second between two writes of a name. The second try of a refused call
needs the hedges' budget, and waits first. Our own chain keeps the last credentials, logs why it could get no new ones, and tries again after 10 s.

**Not done.** The hedge of a slow PUT still goes to the same name after 150 ms. To wait a second would spend most of a viewer's buffer on every slow PUT, and if a service refuses
one of the two, the other has the name.

**Cost.** After an outage that was answered with 503, a feed may resume up to 0.8 s later. A bucket that takes unsigned requests now needs some credentials to be set.

**Tests.** `throttle_test.go` in `internal/recording/bucket`, and `TestErasingGetsThroughABucketThatRefusesSomeRequests`. No real GCS or R2 was tried.

**Role.** Store.
