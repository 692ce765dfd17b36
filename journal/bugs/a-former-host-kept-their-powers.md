# A former host kept restreams, keys and tracks, and permission was decided in six places

**Found by** an independent review of the design, and leads of an independent test of the API. The manual admitted three of these as caveats.

**How it showed.** After a hand-over, and even a ban, a former host still got a private feed by their restream, and could take an anonymous successor's seat or role with a key or a token that they had made. A repeated invitation gave them a new day for its token.
A recovery just after a hand-over gave them the tracks. A host could seat another user, under a name of the host's choice. Cyrillic letters passed for the host's name. A kicked guest got `not_invited` from the restreams, and `forbidden` from the host's other routes.

**Cause.** The routes, the middleware and the seats each had a list of who may do what, and the RTMP ingest acted as the operator. Nothing that a host made said who had made it. Only a mixer's next pack told the stores of a new host.

**Fix.** `room/powers.go` is the table, and a route names its act. A stream key or a renewed token for another speaker names its maker, and the ingest asks for the seat's token as that maker.
The seats list the host's restreams, which a hand-over removes in its own transaction. An invitation's answer has its date, so a repeat signs the same token. A hand-over is acknowledged only once the stores have the new host, by the path that saves a room's opening. Names are compared by their skeletons, as UTS #39 defines them.

| option | why not |
|---|---|
| Cut off an encoder whose key's maker has handed over | It is usually the guest's own, and a hand-over must interrupt no speaker. The new host sees the seat, and can free it. |
| After a recovery, give a live room's tracks only to the operator | Every host would lose them, for the rare room that had just changed hands. |
| End a host's invitations and viewers' tokens too | Their holders are the guests and the audience. |
| Let only the operator name a user in an invitation | Backends that follow the manual invite with the host's token. The event says who vouched. That was too weak a reason, and it was [done later](a-host-invited-any-user.md). |

**Not bugs.** A host's `leave` for a guest is weaker than the kick that they may make. A moderator can undo the operator's `backstage`: the manual reserves only mutes and bans to the operator.

**Cost.** A hand-over waits for one write to the stores. A request with a token that a host renewed for another reads the room once more. Two optional fields, and one module for the table of confusables, which is of 2021. No media path changes, so speed was not measured.
An older edge refuses a key that names its maker, and edges are upgraded before control nodes. Keys and tokens from before the upgrade count as the operator's, as [restreams did at first](an-older-restream-outlasted-a-hand-over.md).

**Test.** In control, `TestEveryChangeTakesTheRankThatTheManualNames`, `TestEveryRouteTakesTheRankThatTheManualNames`, `TestWhatAHostMadeEndsWithTheirRole`, `TestARepeatedInvitationGetsTheSameToken` and `TestNobodyTakesTheNameUnderWhichTheHostOrAUserIsSeated`.
In e2e, `TestAFormerHostsStreamKeyTakesNoSeat` and `TestAHandOverThatNoPartShowsOutlastsARecovery`.

**Role.** Control.
