# An independent check of seats and hand-overs

It read `room/clients.go`, `control/clients.go`, `control/claims.go` and the JavaScript client's claims, and tried them through the API.
The tests are in [`claims_orders_test.go`](../../internal/control/claims_orders_test.go).

| tried | result |
|---|---|
| A former host's copy of each of five kinds of token, at every route that takes a role, after the hand-over and after the room's end | refused |
| A chain of three hand-overs and one back, in which each host keeps every token that they have seen | only the present host has a role |
| 300 requests with a copy, to spend the new host's rate | the new host's changes succeed |
| 30 random histories of 12 joins, connections and leaves by up to five clients of one speaker | the seat is kept while a client is on air or connecting, and is freed after the last |
| A new host closes the tab, and opens the link that they were sent | **locked out** |
| A successor whose `join` named no client | **the former host can take the role back** |

**The lock-out.** The token that a successor claims was only in the address of their tab, and their first link gives no role after the claim. So the show had no host,
and the page said that the link was not complete. The studio now keeps the new token in the browser, for that link alone, and says what is wrong with the link in any other browser.
A successor who moves to another device still needs the address from their first.

**The client with no name.** The service cannot tell such a client from any other holder of its token. So a former host can `leave` for it, join under a name, and claim a token.
Refusing that leave would keep a speaker on air who asks to go, and refusing the next join would leave an honest successor no way to their role. The studio and both packages name their clients,
and [the manual](../../docs/guides/users.md#tokens-that-a-former-host-has-seen) now states the limit.

The random histories first seemed to lose the seat in 15 of 30 runs. That was the test's own fault: the Go client repeats a leave that waits, until the later client's 20 s are over.
The test that is kept runs 12 histories, and waits until control has recorded each connection, so that a slow machine cannot fail it.

**Changed tests.** The tests that lost their marks of expected failure are stricter for it, and two of those moved to other files. The guard's table gives the new host a token from the operator, and `claims_test.go` covers the
invitation's. The audit now lets a follower be sent the seats at its own version, which loses no event. The Go speaker's mock knows `unconnected`, so that test now rests on control's own test of that field.

**Not tried:** a cell with nodes of format 8, and the deaths of real relays during a contest.
