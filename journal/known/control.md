# What became of control's admitted faults

| row | what | outcome | evidence |
|---|---|---|---|
| K24 | Seat histories with no order, on starved machines | known issue | The lab's model does lack the leave of a timeout, as was inferred. Those records were not checked again. By reading only. It is listed, with no test. |
| K36 | Paging misses a recording; an ask repeated from another address | fixed | [Paging](../bugs/paging-missed-a-room-that-ended.md), and [the ask](../bugs/an-ask-from-another-address-happened-twice.md). |
| K38 | A slow encoder behind a long uplink is mixed late | limit | It stays in [the limits](../../docs/limits.md#capture-times), with no new attempt to refute it. Its test still shows it. |
| K39 | A sender with no round trip is mixed late | limit | As K38. Its test still shows it. |
| K40 | Media that starts after a pause waits for a round trip | limit | As K38. Its test still shows it. |
| K41 | A browser's first 40 ms after a sleep | limit | As K38. Its test still shows it. |
| K42 | A store that missed a recovery lengthens a recording | limit | By reading: a pack that nobody announced looks like one that the other stores lost to a backup, and that one must be kept. |
| K43 | A restored first cell with no `--peer` takes keys alone | limit | By reading: its disks and flags are those of a new service, which must serve. |
| K44 | A former host's keys, restreams, tokens and moderators | fixed | [Keys, restreams and renewed tokens](../bugs/a-former-host-kept-their-powers.md). Invitations stay [a limit](../../docs/limits.md#tokens), as the guest holds the same bytes. Moderators last by choice, and the new host can demote them. |
| K45 | After a recovery, tracks go to a former host | fixed | `TestAHandOverThatNoPartShowsOutlastsARecovery` |
| K46 | A ban recalls no viewer's token | fixed | [While the room is live](../bugs/a-ban-did-not-bind-the-edges.md). [So it does for the recording](../bugs/a-ban-did-not-guard-the-recording.md). The shared audience token names nobody, so no ban can bind it. |
| K47 | Any node gives every cell | not examined | It is the stated threat model, and a choice. |
| K48 | Floods are not limited by address | not examined | Only its effect on seated guests [is fixed](../bugs/viewers-used-up-the-guests-rate-limit.md). |
| K49 | TURN credentials outlast a kick; forged addresses | known issue | A TURN server checks them without asking us: `TestATURNCredentialEndsWithAKick`. [Short ones were tried](../bugs/turn-credentials-outlast-a-kick.md). Forged addresses were not examined. |
| K50 | A codec exploit sees its room | not examined | |
| K51 | Look-alike letters pass for the host's name | fixed | `TestNobodyTakesTheNameUnderWhichTheHostOrAUserIsSeated`, for the letters that UTS #39 lists. |
| K54 | A second election after the leader's death | known issue | [Two causes are fixed](../bugs/a-second-election-followed-a-death.md), and shown in small. No cell of 4,000 rooms has run since. |
| K55 | Nobody can be kicked while the relays are unheard | fixed | `TestAKickBindsTheFeedWhileControlDoesNotHearTheRelay` |
| K60 | New keys wait for the operator after a forced removal | limit | By reading only. A key that the absent cell took looks like a new one, so taking it could open a second room. Only the operator can give those keys up. |
| K65 | Two control nodes that stop together must both return | limit | By reading: the other two cannot tell whether the absent one has a write that they lack. |
| K66 | New keys wait for the home cell | limit | It is an admitted choice, and ids do not wait. Its test still shows it. |
| K67 | 20,000 rooms have never passed | not examined | It needs many machines. |
| K87 | Announcements stopped when a former leader returned | known issue | By reading only. It is listed, with no test. |

## Leads about the API, tokens and webhooks

| what | outcome | evidence |
|---|---|---|
| A host names any user in an invitation or a token | fixed | [The entry](../bugs/a-host-invited-any-user.md) |
| A guest's renewed token cannot mute them after a hand-over | fixed | [The entry](../bugs/a-hand-over-kept-a-guest-on-air.md) |
| A repeated invitation gets a fresh token; a host seats another speaker | fixed | [The entry](../bugs/a-former-host-kept-their-powers.md). A host's `leave` is weaker than their kick. |
| Half a surrogate pair; an empty key from the npm package | fixed | [The entry](../bugs/input-was-altered-in-silence.md) |
| Spare fields on `mute` and `go_live`; plain text for an unknown route | no bug | The same entry says why. |
| One id names two events after a rollback | fixed | [The entry](../bugs/a-rollback-gave-two-events-one-id.md) |
| `forbidden` for a request whose earlier try took effect | fixed | [Only uploads had it](../bugs/a-change-that-took-effect-was-reported-as-refused.md). |
| A webhook's stand-in waits again after each batch; other nodes retry after a 410 | fixed | [The outbox](../bugs/a-burst-dropped-webhook-events.md), and `TestA410HoldsBackEveryNode` |
