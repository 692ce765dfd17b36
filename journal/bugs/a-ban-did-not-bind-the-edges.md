# A banned user went on watching a private room

**Found by** ourselves. The manual had it as a caveat.

**How it showed.** A viewer's token worked until it expired, six hours by default, whatever became of its user.

**Cause.** The token named no user, and an edge knows a room only by its head.

**Fix.** The nonce of a user's token is now that user's key, masked with an HMAC, so the token's form is the same for caches and older edges. Control nodes list the bans of their private rooms, and each edge asks for each cell's list twice a second, by its digest.
Edges pass their own cell's list on while it is fresh, to other cells and to a sibling that cannot reach control.

| option | why not |
|---|---|
| Put the bans in the head | Only the mixer writes that, and a ban must bind while a feed holds or rehearses. |
| Read each watched room's seats | A read of the ledger for each private room every few seconds, where there is now none. |
| Send them with the count of viewers | An edge that control cannot reach still serves feeds, from their owners. |
| Refuse every token while the list is stale | An outage of control would shut out every private audience, and no ban can be made in one. |
| Keep bans after the room's end | Every edge would hold a week of rooms. They are now [looked up for each room](a-ban-did-not-guard-the-recording.md). |

**Cost.** Two small requests a second from each edge for each cell. A request for a room with no bans costs a map lookup for each cell. With 1,000 bans the check took 1.10, 1.06 and 1.59 µs, beside 0.40, 0.44 and 0.57 for the token's own,
in three runs of `go test ./internal/wire/token -bench .` on four busy cores. A whole request costs about 25 µs, and was not measured again. Tokens from before the upgrade, and those of `SignViewerToken`, name no user.

**TURN credentials** are not mended. Shortening their life to minutes would bound the abuse, but every client that reads them once, as the manual says, would fail at its next change of relay. They are now [a known issue](../../docs/limits.md#turn-credentials-outlast-a-kick).

**Test.** `TestABanBindsAtTheEdgesOfEveryCell` in e2e, `TestABanPassesSilentAndStaleSourcesAndOutlastsThemAll` and `TestAViewersTokenNamesItsUserThroughARotation`.

**Role.** Edge.
