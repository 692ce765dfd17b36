# What became of the admitted faults

These are the faults that the documents admitted at 7a828323, by the owner's numbers. Evidence that names no test or run is an argument from reading.

| row | what | outcome | evidence |
|---|---|---|---|
| K1 | A relay that misses a mute and its unmute saves nothing of the next 3 s. | known issue | [Fixed for a stalled link's backlog](bugs/a-relay-missed-a-return.md), once the relay has heard. So is what arrives promptly, if it missed only the return. `go test ./internal/store -run ItsRelayMissed` |
| K2 | A feed once lacked 600 ms that its track has. | known issue | The run was starved, and was not repeated. `TestWhatALateStandbyHasIsInTheFeed` shows one way to it. |
| K3 | Going on air drops about a round trip of sound. | known issue | `TestTheFirstSoundAfterAnUnmuteIsSaved`. [The larger loss after a stall](bugs/a-swollen-rtt-condemned-speech.md) is fixed. |
| K4 | Frames saved nowhere under overload at 20,000 rooms | open | `kept` held in [eleven overloaded runs](bugs/the-lab-did-not-read-late-feeds.md) of up to 2,200 rooms, and in [15 of 16 later ones](runs/storms.md). The other was invalid, and is not traced. |
| K5 | Speech never announced after 70 s without the ledger | no loss in a small cell, and a known issue | With 60 rooms, all control nodes were killed for 70 s. `kept` held in 775,878 checks, and so did `saved` and `absent`. The run was starved on three cores, and so invalid for its limits of time, of which it broke many, as [a feed that is far behind](../docs/known-issues.md#a-feed-that-has-fallen-far-behind-takes-as-long-again-to-be-live) does. |
| K6 | A room's last 1.4 s may be saved nowhere. | fixed | [The commit that ends a feed saves them](bugs/a-rooms-last-second-was-in-no-track.md). |
| K7 | Speech that reaches a relay after an exit is not saved, nor what a relay without its post forwards. | known issue | Fixed in part, [for mutes and backstage](bugs/speech-that-a-mute-overtook-was-lost.md) and [for a lost post](bugs/a-relay-left-a-stalled-speaker.md), and [for kicks and leaves](bugs/speech-that-a-kick-overtook-was-lost.md). `EndOfABacklogThatIsCutShort` shows the rest. |
| K8 | A relay's watermark passes what it has dropped itself. | known issue | Three causes are fixed: [read errors](bugs/a-passing-read-error-lost-speech.md), [failed syncs](bugs/a-failed-sync-was-only-logged.md) and [bursts](bugs/a-burst-overran-a-history.md). `TestWhatARelayHasDroppedIsHandedInFromTheOthersCopy` shows it for a log that is out of both memory and disk. No fix for that was tried. |
| K9 | Video that a relay sheds is saved nowhere. | known issue | [One fix was tried, and taken back](bugs/shed-video-is-in-no-track.md). |
| K10 | A recovery loses undelivered events, sends no `recorded`, and can strip a track's user | known issue, and limit | `TestALiveRoomsTrackKeepsItsUserThroughARecovery`. No fix was tried: mixers are not sent users' metadata, so control would have to save a pack for each. Undelivered events were only in the ledger that was lost. The ended `state` that is posted instead is documented, and comes when the playlists are final. |
| K11 | Bounds of the air log and of users; a track's video without its keyframe | known issue, and limit | `TestAnAirLogKeepsARoomsFirstRevocation`. No fix was tried. The 2 MB of users are a documented quota. A keyframe from off air must not be saved. One that is over 30 s old is still open, with no test. |
| K12 | Backups of over three stores, taken in turn, restore live rooms with gaps | limit | A pack that is saved between two stores' copies is in neither, if its homes were all copied before. The recovery lists such recordings, and needs `--force`. [Such a gap no longer hides other parts](bugs/a-lost-index-page-hid-sound-parts.md). |
| K13 | An upgrade from format 5 skips the spool if relays start early | known issue | `TestABacklogOfFormat5IsRecordedThoughItsMixerStartsLast`. Control cannot tell a late mixer from a lost one. No fix was tried, nor a reader for the spools of formats 2 and 3. |
| K14 | A dying relay loses its last instant. | limit | What only a dead process held is nowhere. The length of that instant is a choice. `go test ./internal/relay -run TestTheLastInstant` shows it. |
| K15 | Speech that nothing dates after an unmute is dropped. | limit | A link that stalled under the mute delivers the same packets at the same times. `NothingDates`. The next mute no longer drops what is still held. |
| K16 | A lost ledger takes its last seconds of speech. | limit | The disks that survive are the same with and without a last kick. `go test ./internal/store -run OutlastsTheLedger` shows it. |
| K17 | Two muted packets were saved, behind queues of seconds. | fixed | A random test found [a cause that fits](bugs/a-delay-inside-a-sender-let-a-mute-out.md): a reordered packet dated a held repair too late. The old run's record cannot prove that it was that one. |
| K18 | 4,000 rooms broke `absent` and `content` on one machine. | known issue | It needs many machines. By reading only. It is listed, with no test. |
| K19 | A sender that stalls across an unmute is heard from under it. | fixed | [Its pace now shows the backlog](bugs/a-senders-backlog-passed-for-new.md). |
| K20 | An encoder that is slower than it states shows video from under a mute. | limit | [Nothing else shows its delay](bugs/a-delay-inside-a-sender-let-a-mute-out.md). A stated one now holds for `video_off` too. |
| K21 | A relay that nothing reaches goes on forwarding. | limit | It cannot tell a cut that hides a kick from an outage of control, through which speakers must talk on. By reading only. |
| K22 | A frame was sent 1.02 s after `mute_video`. | fixed | [The cause is inferred](bugs/a-kicked-speaker-was-retransmitted.md). `backstage.yaml` has since passed in one valid run, at seed 1. |
| K23 | A late mute through a control node with a bad link | known issue | No new attempt. |
| K24 | Seat histories with no order, on starved machines | known issue | The lab's model does lack the leave of a timeout, as was inferred. Those records were not checked again. By reading only. It is listed, with no test. |
| K25 | One picture ran backward. | known issue | By reading only. It is listed, with no test. |
| K26 | Sound runs backward if a sender's clock steps back at a move. | known issue | [Only if the relay's dates are early too](bugs/two-wrong-clocks-run-a-speaker-backward.md). |
| K27 | Tracks out of step on starved machines | known issue | [Its senders were starved too](bugs/two-relays-sound-was-shuffled-in-a-track.md), so this is a delay inside a sender. The shuffled sound is fixed. |
| K28 | A drain just after a restart is for the earlier process | fixed | [For a process that answers its peers, or registers within 3 s](bugs/a-drain-was-answered-for-the-last-run.md). Any other gets 202 with `confirmed: false`, since it cannot be told from a dead node. |
| K29 | A late copy of a drain stops a run after a second drain | fixed | `TestACopyOfADrainStopsNoRunAfterFurtherDrainsAndRestarts`. A record keeps 17 keys. |
| K30 | A killed relay hands in saved media again after a recovery | known issue | `TestAfterAKillNothingThatIsSavedIsHandedInToARecoveredCell`. Offsets on the relay's disk would end it, but would also withhold what a recovery from a backup lacks. That was not built. |
| K31 | A node obeys an operator's etcd that was restored by 10 s | no bug any more | Since 02ce2796, a node whose connection to that etcd has broken has it verified again, however short the break. `TestAnEtcdOfTheOperatorsIsInDoubtAfterEvenAQuickRestart`. |
| K32 | A recording that fa404fdb catalogued is 404 | fixed | [The page is read](bugs/an-early-catalog-was-misread.md). The test encodes that layout, and no disk of that build was tried. |
| K33 | A queue on a first connection, or a step of a clock, mixes a speaker out of step. | limit, and known issue | A queue on a first connection is [a limit](../docs/limits.md#capture-times). `TestAClockThatStepsAtAMoveMisplacesNothingBeyondThePromise` bounds a step of the sender's clock, and K26 is that with a relay's wrong clock. [A second device's track](bugs/a-second-device-was-dated-by-the-first.md) is fixed. No cell was run for this. |
| K34 | An edge that is cut off serves stale playlists. | no bug | It answers 503: `TestAnEdgeThatHasLostItsSourcesSaysSoAtOnce`. The sentence in docs/operations/operating.md was wrong. |
| K35 | A key opens a second room after `cell forget`, or a late backup | limit | `cell forget` is the operator's word that the only record of those keys is given up. A key that was used after a backup is on no disk that is restored from it. That was not run. |
| K36 | Paging misses a recording; an ask repeated from another address | fixed | [Paging](bugs/paging-missed-a-room-that-ended.md), and [the ask](bugs/an-ask-from-another-address-happened-twice.md). |
| K37 | A queue that lets ICE answers pass lets muted speech out. | limit | Fixed if it drains, and [for FFmpeg's interleaving](bugs/a-delay-inside-a-sender-let-a-mute-out.md). `TestAQueueThatStandsInASenderLetsOutNothingFromUnderAMute` shows the rest. |
| K38 | A slow encoder behind a long uplink is mixed late | limit | It stays in [the limits](../docs/limits.md#capture-times), with no new attempt to refute it. Its test still shows it. |
| K39 | A sender with no round trip is mixed late | limit | As K38. Its test still shows it. |
| K40 | Media that starts after a pause waits for a round trip | limit | As K38. Its test still shows it. |
| K41 | A browser's first 40 ms after a sleep | limit | As K38. Its test still shows it. |
| K42 | A store that missed a recovery lengthens a recording | limit | By reading: a pack that nobody announced looks like one that the other stores lost to a backup, and that one must be kept. |
| K43 | A restored first cell with no `--peer` takes keys alone | known issue | [Refuted as a limit](refuting-the-limits.md#the-fourth-round). Its test still shows it. |
| K44 | A former host's keys, restreams, tokens and moderators | fixed | [Keys, restreams and renewed tokens](bugs/a-former-host-kept-their-powers.md). Invitations were [mended later](hand-over.md). Moderators last by choice, and the new host can demote them. |
| K45 | After a recovery, tracks go to a former host | fixed | `TestAHandOverThatNoPartShowsOutlastsARecovery` |
| K46 | A ban recalls no viewer's token | fixed | [While the room is live](bugs/a-ban-did-not-bind-the-edges.md). [So it does for the recording](bugs/a-ban-did-not-guard-the-recording.md). The shared audience token names nobody, so no ban can bind it. |
| K47 | Any node gives every cell | a choice | By reading, it loses nothing and answers nothing wrongly. Every role signs with the one secret, so narrower keys would be a new design. |
| K48 | Floods are not limited by address | a choice | By reading, a flood causes refusals, and no wrong answer. Its effect on seated guests [is fixed](bugs/viewers-used-up-the-guests-rate-limit.md). A flood of the UDP port was not tried. |
| K49 | TURN credentials outlast a kick; forged addresses | known issue | A TURN server checks them without asking us: `TestATURNCredentialEndsWithAKick`. [Short ones were tried](bugs/turn-credentials-outlast-a-kick.md). Forged addresses were not examined. |
| K50 | A codec exploit sees its room | a choice | By reading, a room has one process that decodes and composes, so it must see the pictures. It takes an exploit of libavcodec. A process for each speaker would be a new design. |
| K51 | Look-alike letters pass for the host's name | fixed | `TestNobodyTakesTheNameUnderWhichTheHostOrAUserIsSeated`, for the letters that UTS #39 lists. |
| K52 | Deleted recordings return with a backup, or stay in a cache; erasure on S3 is slow | limit | No disk that a recovery from a backup reads has heard of a later deletion, and a cache is not ours to purge. The speed was not examined. |
| K53 | A recording can outlive its retention | known issue | `TestARecordingExpiresOnTime`, which bounds the delay by the clocks' error and the stores' absence. [Three other causes](bugs/full-disks-stayed-full.md) are fixed. |
| K54 | A second election after the leader's death | known issue | [Two causes are fixed](bugs/a-second-election-followed-a-death.md), and shown in small. No cell of 4,000 rooms has run since. |
| K55 | Nobody can be kicked while the relays are unheard | fixed | `TestAKickBindsTheFeedWhileControlDoesNotHearTheRelay` |
| K56 | An unreadable block holds up its relay's drain | limit | The block may be the only copy of speech, and a drain that ends says that all is saved. |
| K57 | A returning member silences a starved one | known issue | `TestAStarvedMemberAndAnotherGoOnAfterTheThirdHasDied`. In six runs a write waited for 3.3 to 3.5 s, and in three with no starved member for 4 to 5 ms. To put the admission off would leave the ledger with no spare member for as long. That was not tried. |
| K58 | A node on a clone's disk holds up a cold start | limit | Its superblock looks like that of the one disk that has seen a later ledger. |
| K59 | A cell of two stores announces nothing while one is down | limit | The other way is to announce with one copy: [two-stores.md](two-stores.md). |
| K60 | New keys wait for the operator after a forced removal | limit | By reading only. A key that the absent cell took looks like a new one, so taking it could open a second room. Only the operator can give those keys up. |
| K61 | A download through another cell ends if its upstream dies. | fixed | [It goes on at another edge](bugs/a-far-download-waited-for-a-silent-edge.md). That of a live room whose file has grown still ends, with an error. |
| K62 | The tutorial's viewer once showed no current picture. | known issue | No test, and no known cause. |
| K63 | A drain waits for another relay's encoder | fixed | `TestADrainDoesNotWaitForAnotherRelaysEncoder`, of the planner. Not run with real encoders. |
| K64 | A far site's only relay drains only as its speakers leave | known issue | `TestTheOnlyRelayOfAFarSiteCanBeDrained`, which wants it empty 1 s after they have left. [It takes no new rooms](bugs/a-far-sites-last-relay-never-drained.md). |
| K65 | Two control nodes that stop together must both return | known issue | [Refuted as a limit](refuting-the-limits.md#the-fourth-round). Its test still shows it. |
| K66 | New keys wait for the home cell | known issue | [Refuted as a limit](refuting-the-limits.md#the-fourth-round). Its test still shows it. |
| K67 | 20,000 rooms have never passed | open | It takes many machines, and was not run again. The README says so. K18, K54, K68, K71 and K86 are the parts of it that are known. |
| K68 | A mixer's death with 2,000 rooms stalls players | known issue | [Holds of 2.7 to 3.7 s](runs/storms.md#the-whole-storm-again) in the latest valid runs, after [several fixes](bugs/a-storm-starved-the-last-rooms.md). |
| K69 | Rooms not well after their relays' starvation | open | `squeeze.yaml` pins ten cores, and was not run again. It may be [a feed that is far behind](../docs/known-issues.md#a-feed-that-has-fallen-far-behind-takes-as-long-again-to-be-live), which is not shown. |
| K70 | `hold` broken on a shared disk | not reproduced | `zombies.yaml` passed on a real, shared disk with the seed that had failed, though with 24 rooms and not 120. That does not show the old cause. What a stalled disk does to feeds is [a known issue](../docs/known-issues.md#a-slow-ledger). |
| K71 | A working relay evacuated under steal | known issue | [No fix was built](bugs/what-the-large-runs-left-open.md). |
| K72 | A starved mixer taken for a faulty one | fixed in part | [It is not blamed for its link or its saves](bugs/a-starved-mixer-was-blamed-for-its-link.md), but can still be taken for dead. |
| K73 | Both relays in one zone | fixed, but for a room's site | [Rebalancing did it](bugs/balancing-put-both-relays-in-one-zone.md). |
| K74 | A feed frozen after a cell's pause | open | With 24 rooms and only the pause, a valid run had no breach later than 2.7 s after it. But until then viewers of the other cells were held too, and a few changes and first pictures were late. All three cells shared three cores, so we suspect the catch-up of [a feed that is far behind](../docs/known-issues.md#a-feed-that-has-fallen-far-behind-takes-as-long-again-to-be-live). A smaller run does not clear the larger. |
| K75 | Longer holds after outages | not reproduced | With 30 rooms on three cores, the 20 s without control and two stores kept every promise. 3298f5c was not run beside it, so the 1 to 1.8 s are not explained. On busy cores it is [a feed that is far behind](../docs/known-issues.md#a-feed-that-has-fallen-far-behind-takes-as-long-again-to-be-live). |
| K76 | Fewer rooms admitted | known issue | [A refusal is the safer error](bugs/admission-counted-too-little.md). `go test ./internal/control/admission -run FourHundredRoomsOfStockClients` shows it for stock rooms. The other figures are of speed, and were not measured again. |
| K77 | Stock clients underpriced | fixed in part | [Stock clients and lasting steal are counted](bugs/admission-counted-too-little.md). Links that turn lossy later are not. |
| K78 | What admission does not count | fixed in part | [Restreams are counted](bugs/admission-counted-too-little.md). Lending on shared cores is a known issue. |
| K79 | The 400 ms hold only on links of up to 40 ms. | limit, and known issue | No server can undo a link's own delay, so some bound is forced. That it must be as low as 40 ms is not shown: see K80 and K96. |
| K80 | Browsers miss 400 ms across an ocean. | known issue | No test. |
| K81 | Far trunks have no congestion control, a cut region's seats time out, and nobody returns to a revived site. | known issue, and limit | `go test ./internal/wire/trunk/wan -run CongestedPath`, `go run ./scripts/e2e -run LeavesASilentRegion`. The timeout is the limit: control cannot tell a speaker behind a cut from one who has gone. |
| K82 | A queue or a long round trip keeps a speaker out of the feed. | limit, and known issue | A queue at a join [looks like a late start](../docs/limits.md#capture-times). The bounds of 520 and 550 ms have no such proof. `TestALongPathThatLooksLikeAQueueIsMixed` is expected to fail. |
| K83 | Stock hls.js stays behind, and keeps its edge while offline. | limit | The player chooses its position, its rate and when it asks. docs/guides/viewers.md names the setting. |
| K84 | The watch page is 6 s behind on a narrow link and busy cores. | known issue | No test that is expected to fail. |
| K85 | A death of a WHIP encoder's relay stalls viewers, and an edge's leaves a gap of 3 s in restreams. | limit | By reading only. The stall is [a wait for a relay that may be paused](bugs/a-short-pause-left-an-encoder-out.md), within a failover's 3 s. A successor cannot know what a dead edge has sent, and must not step back. [A SIGTERM](bugs/a-sigterm-cut-a-restream.md) and [a pause](bugs/a-paused-edge-restreamed-old-frames.md) are mended. |
| K86 | Changes in a full cell miss 50 ms at p99. | known issue | By reading only, and with no test. docs/design/control.md has the figures. |
| K87 | Announcements stopped when a former leader returned | not reproduced | [Twenty returns on one machine](bugs/two-stalls-that-did-not-recur.md) held no feed. Two sites were not tried again. |
| K88 | A failover that needs a cold start | known issue | No new attempt. |
| K89 | A dead control node and a slow disk | known issue | No new attempt. |
| K90 | Starved control nodes hold feeds | known issue | No new attempt. Letting a commit stand for the seat check would save one read, and [the test fails even without that read](bugs/starved-control-nodes-hold-the-feeds.md). |
| K91 | A feed far behind is slow to be live | known issue | It now has a share of the cutting, but still mixes all that it missed. |
| K92 | A mixer on a narrow link | known issue | No new attempt. |
| K93 | A large failover with no standby | fixed in part | [Admission limits speakers](bugs/a-large-failover-with-no-standby.md#a-limit-on-speakers). Shared cores stay a known issue. |
| K94 | A full cell on a slow host | known issue | No new attempt. |
| K95 | Stock rooms refused on eight cores | known issue | [More are refused now](bugs/admission-counted-too-little.md). |
| K96 | A browser's video misses 400 ms at 5% loss. | known issue | Already listed, with a test that was not run again. |
| K97 | A narrowing downlink loses 0.3 s of audio. | known issue | Already listed. `go test ./internal/relay -run TestADownlinkThatNarrows` shows it. |
| K98 | A busy camera is slow to follow a link. | known issue | As K96. |
| K99 | Four keyframe requests in 3 s | known issue | No new attempt. |
| K100 | A second keyframe request waits | known issue | No new attempt. |
| K101 | Speech lost just before a move | fixed | [Any burst of up to a second is repaired](bugs/last-packet-lost-at-a-move.md). |
| K102 | Leaving a dead region | known issue | No new attempt. `go run ./scripts/e2e -run LeavesASilentRegion` |
| K103 | New viewers 4.4 s behind | not reproduced | [Two runs passed](bugs/what-the-large-runs-left-open.md). |
| K104 | New keys are `unavailable` while several cells upgrade. | known issue | Only from format 6. `go test ./internal/control/federation -run NewKeyOpensARoomWhile` |
| K105 | No rolling upgrade from format 6 before bb0b5e49 | limit | Those builds' messages differ under one wire number. The manual now sends them through the upgrade with a stop, which was not run from them. |
| K106 | A relay does not drain while a WHIP encoder sends to it | limit | WHIP has no way to move a session, so the other way is to take the encoder off the air. |
| K107 | A control machine resumed from a memory snapshot skips verification | limit | A resumed process cannot tell a snapshot from a pause. Every other node compares its own high-water mark in each transaction, so it refuses such a ledger, and two objections stop that. Until then a read may be stale. It was not run, as that takes virtual machines. |
| K108 | Shaka misplaces the segments of formats 1 to 5. | limit | [The cause is in their bytes](bugs/shaka-showed-no-live-frame.md), and a saved segment never changes. |
| K109 | No run shows that a drain on SIGTERM keeps the time limits. | settled | `scale-in` passed with seeds 1 and 2, on three cores. The first was not starved: its slowest packet took 225 ms, and no viewer stalled. The second, with 338 ms, was just over the audit's limit of lag. |
| K110 | `tls: bad record MAC` as stores' writes time out. | no bug | A plain Go server whose write deadline has passed gives its client this error, in three requests of three: TLS has counted a record that was never sent, so its closing alert does not verify. The write fails either way. It was not traced in a cell. |

## Leads

| lead | outcome |
|---|---|
| A host names any user in an invitation or a token | Fixed. [The entry](bugs/a-host-invited-any-user.md) |
| A guest's renewed token cannot mute them after a hand-over | Fixed. [The entry](bugs/a-hand-over-kept-a-guest-on-air.md) |
| A repeated invitation gets a fresh token; a host seats another speaker | Fixed. [The entry](bugs/a-former-host-kept-their-powers.md). A host's `leave` is weaker than their kick. |
| Half a surrogate pair; an empty key from the npm package | Fixed. [The entry](bugs/input-was-altered-in-silence.md) |
| Spare fields on `mute` and `go_live`; plain text for an unknown route | No bug. The same entry says why. |
| One id names two events after a rollback | Fixed. [The entry](bugs/a-rollback-gave-two-events-one-id.md) |
| `forbidden` for a request whose earlier try took effect | Fixed. [Only uploads had it](bugs/a-change-that-took-effect-was-reported-as-refused.md). |
| A webhook's stand-in waits again after each batch; other nodes retry after a 410 | Fixed. [The outbox](bugs/a-burst-dropped-webhook-events.md), and `TestA410HoldsBackEveryNode` |
| Muted media crosses relays, and backstage media reaches a demoted listener. | Fixed. [One predicate decides](bugs/repairs-did-not-check-the-listeners-right.md). |
| A repeated unmute interrupts a speaker who is backstage. | Fixed. `TestARepeatedUnmuteInterruptsNobodyBackstage` |
| A picture from before `camera_on` is shown or saved. | Fixed. [Relays enforce the pause](bugs/a-queued-encoders-paused-video-was-saved.md). |
| A replaced encoder's speech is saved after the takeover. | Fixed, but for a known issue. [A new standby asks the primary](bugs/a-replaced-encoder-came-back.md). |
| One frame a second, or AAC at 8 kHz, is not mixed. | Fixed. [Bursts are paced](bugs/an-encoder-that-sent-bursts-was-left-out.md). |
| An encoder that falls behind once, or whose clock is slow, leaves the feed. | Fixed. [It is moved up to the present](bugs/an-encoder-never-returned-to-the-feed.md). The slow clock is by reading. |
| Several PPS, many slices, short NAL lengths, odd chunks, and panics in a reader. | Fixed. [Legal RTMP is carried](bugs/legal-rtmp-was-dropped.md). |
| A restream can reach the service's public addresses. | Fixed. `TestTheServicesOwnHostsIncludeItsPublicOnes` |
| Video that is stamped 3 s ahead of its sound freezes in the feed. | Not reproduced. A steady RTMP publisher's picture did not freeze in 11 s of the feed, in one run each at 1, 3 and 6 s ahead and 3 s behind. |
| A full inbox, a passing read error and a failed sync lose speech. | Fixed. [The inbox](bugs/a-full-inbox-was-vouched-for.md), and the two under K8. |
| One frame of audio is lost as its speaker moves. | Known issue. Not traced. One run of `stalls.yaml` lost the last frame before a move, at a relay that had just lost and regained the room. |
| A read error of `overflow.zip` fails a whole disk | No bug. Packs with files are still served. Listings fail, as for an unreadable folder, so the store is unready, and does not start. Taking the file for empty would overwrite it after a passing error. |
| A long track behind an HTTP/1.0 proxy outlasts `OpenTrack`'s 30 s | So it can, with an error, and never a short file. HTTP/1.0 has no interim answer, and [the length is needed](bugs/a-broken-download-passed-for-whole.md). Lengths could be remembered for a second try, which was not built. |
| `caughtUp` is never cleared | [Fixed](bugs/a-store-was-ready-while-it-refilled.md). |
| A store that is up with a full or failed disk stays a home | No loss. Each pack has its two synced copies, and that store is unready and counts what it lacks. |
| On S3, a pack whose commit failed may wait an hour to be collected | No loss or wrong answer. No head names it. |
| One store under two spellings counts twice in a recovery | Fixed. `TestOneStoreUnderTwoSpellingsIsNotCountedTwice`. |
| A pack may pass `pack.MaxSize` | No bug. A room's first part joins only a pack of under 4 MiB, and its later ones only up to 8 MiB. With 6 MiB of tracks and 2 MB of renditions, that is 12 of 16. |
| An addendum just before a short rollback | [Fixed](bugs/a-short-rollback-lost-an-image.md). Its answer awaits the witnesses. |
| A late addendum holds up the retention | [Fixed](bugs/full-disks-stayed-full.md), by `wasCataloged`. |
| `Outlived` reads each recording that has its own retention | It costs reads, and changes no answer. |
| A rehearsal has no tombstone, or its end is not posted | [Fixed](bugs/a-rehearsals-end-had-no-record.md). |
| No alert fires with every control node down | [Fixed](bugs/an-outage-paged-nobody.md). |
| A rotation replaces the secret's link | [Fixed](bugs/a-rotation-replaced-the-secrets-link.md). |
| A track lacks 140 to 300 ms at the stop of a relay that was not drained | [Fixed](bugs/a-relays-stop-lost-speech.md). |
