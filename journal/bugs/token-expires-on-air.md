# A speaker whose token had expired was lost with their control node

**Found by** a tester of the speakers' path.

**How it showed.** The token expired on air, and nothing happened. At the next break of signaling the client ended as `refused`.

**Cause.** Nothing renewed a token, and a guest cannot ask for one.

**Fix.** A seated speaker's stream brings a new token once theirs has under 12 hours left, and both clients adopt it.

**Cost.** A stolen token of a seated speaker lasts until the seat is lost or the speaker is kicked.

**Test.** `TestASpeakerWhoseTokenHasRunOutOutlivesAControlNode` in e2e.

**Role.** Clients.
