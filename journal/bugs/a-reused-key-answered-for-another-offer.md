# A reused key answered for another offer, or another session

**Found by** a tester of the clients and the runbooks, by reading.

**How it showed.** A new offer under the key of an earlier one got the earlier connection's credentials, with which it could not connect. A WHIP `DELETE` under the key of an earlier session's
got that one's `leave` event, and the seat stayed taken. Both are promised `key_reused`.

**Cause.** A relay compared only the key. The digest of a change left out its session or client.

**Fix.** Both are compared. A relay knows an offer's key for as long as it has the connection. After that, or at the other relay, the offer is a new one and gets an answer that works.

**Cost.** Format: the digest in an answer, and one more refusal by a relay. Answers of older formats are compared as they were.

**Test.** `TestAnotherOfferUnderTheSameKeyIsRefused` in `internal/relay`, and `TestAWHIPDeleteThatReusesAKeyForAnotherSessionIsRefused` in `internal/control`.

**Role.** Relay.
