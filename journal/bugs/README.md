# Bugs, by role and status

Each file says how a bug showed, what caused it, the fix or the attempt, its cost, and the test. Its last line names a role.
A bug is open, wholly or in part, while [the known issues](../../docs/known-issues.md) link to it.
It is a limit while [the limits](../../docs/limits.md) do. `go run ./scripts/bugindex` writes this page.

| role | open | limits | closed |
|---|---|---|---|
| [Relay](#relay) | 18 | 6 | 137 |
| [Mixer](#mixer) | 3 | 1 | 71 |
| [Control](#control) | 10 | 1 | 150 |
| [Ledger](#ledger) | 4 | 1 | 40 |
| [Store](#store) | 1 | 2 | 83 |
| [Edge](#edge) | 1 | 1 | 45 |
| [Clients](#clients) | 4 | 0 | 60 |
| [Operation](#operation) | 1 | 0 | 25 |
| [Tests](#tests) | 5 | 0 | 20 |

## Relay

**Open**

- [Speech before a mute stays in the quarantine if its link never catches up](a-backlog-that-stands-is-quarantined.md)
- [A relay's drain does not end beside an unreadable block](a-drain-waits-for-an-unreadable-block.md)
- [A muted speaker's first packet went to the quarantine, seconds into the mute](a-first-packet-in-a-mute-is-quarantined.md)
- [Speech that is held up as its speaker changes relay lies out of place in their track](a-held-visit-lies-out-of-place.md)
- [A relay dropped video when its host stole CPU in bursts](a-host-that-stole-cost-video.md)
- [Speech that was lost before a move was played after the return](a-lost-tail-was-played-after-the-return.md)
- [A queue bunched keyframe requests](a-queue-bunches-keyframe-requests.md)
- [A relay let a room go in the midst of a backlog](a-relay-let-go-amid-a-backlog.md)
- [A relay that missed a return to the air saved nothing from after it](a-relay-missed-a-return.md)
- [A revocation was acknowledged before the relay's loop woke](a-revocation-was-acknowledged-before-its-loop-woke.md)
- [An overloaded relay lost speech, and nothing counted it](an-overloaded-relay-lost-speech.md)
- [Firefox put a picture from under a mute in the recording](firefox-recorded-a-picture-from-under-a-mute.md)
- [The first words after a change that a cut-off relay missed are only in the quarantine](first-words-at-a-cut-off-relay.md)
- [Muted speech from a new address goes to the quarantine at a return to a relay](muted-strays-go-to-the-quarantine.md)
- [About one random show in 500 misdates media across a mute](random-shows-misdated-media.md)
- [Trials of video cut a narrow listener's audio](trials-of-video-cut-a-listeners-audio.md)
- [A packet lay late, and a picture was quarantined, on a host that stole its cores](two-misplacements-on-a-host-that-stole.md)
- [Packets that awaited their verdict died with their relay](waiting-packets-died-with-their-relay.md)

**Limits**

- [A browser's video misses its targets at 5% loss (open)](a-browsers-video-is-late-at-5-percent-loss.md)
- [A busy camera's picture can be slow to follow a listener's link (open)](a-busy-camera-is-slow-to-follow.md)
- [A delay that stands inside a sender let the end of a mute out](a-delay-inside-a-sender-let-a-mute-out.md)
- [A downlink that suddenly narrows costs a moment of audio (open)](a-narrowing-downlink-costs-audio.md)
- [A second keyframe request waits 1.55 s (open)](a-second-keyframe-request-waits.md)
- [Video that a relay sheds is in no track](shed-video-is-in-no-track.md)

**Closed**

- [A backlog that came between a slow mute's cutoff and the news of it was lost](a-backlog-came-between-a-cutoff-and-the-news.md)
- [A backlog was lost when its mixer was paused, stopped or killed](a-backlog-died-with-its-mixer.md)
- [The pictures before a stall were dated by a backlog that was still draining](a-backlogs-keyframe-was-dated-by-its-drain.md)
- [A burst of over 8 MiB overran a history](a-burst-overran-a-history.md)
- [A camera that sent keyframes only on request froze every 20 s](a-camera-froze-every-20-s.md)
- [A camera's toggle within a stall lost an encoder's earlier video](a-camera-toggle-in-a-stall-lost-earlier-video.md)
- [A copy of an offer replaced a later one](a-copy-of-an-offer-replaced-a-later-one.md)
- [A browser whose downlink was dead lost speech, or was mixed early](a-dead-downlink-costs-speech.md)
- [A Chromium whose downlink is dead sends little video](a-dead-downlink-holds-video-back.md)
- [A relay's death lost up to a quarter second of the speech that awaited a verdict](a-death-lost-a-quarter-second-of-waiting-speech.md)
- [A drain froze an encoder's picture](a-drain-froze-an-encoders-picture.md)
- [A failed sync of the packet log was only logged](a-failed-sync-was-only-logged.md)
- [After a relay's death, the survivor's first loops were overloaded while most were unused](a-failover-overloaded-a-relays-first-loops.md)
- [A far trunk left from another address than was dialed](a-far-trunk-left-from-another-address.md)
- [A fast encoder was quarantined for 30 s on each side of a mute](a-fast-encoder-was-quarantined-around-a-mute.md)
- [A filled hole's retransmission could reuse an SRTP nonce](a-filled-hole-could-reuse-a-nonce.md)
- [A relay vouched for what its full inbox had dropped](a-full-inbox-was-vouched-for.md)
- [A Go speaker lost the first second of speech after every unmute](a-go-speaker-lost-a-second-after-an-unmute.md)
- [A guest could aim their downlink at a victim](a-guest-could-aim-their-downlink-at-a-victim.md)
- [A heartbeat confirmed a change that no loop had applied](a-heartbeat-confirmed-what-no-loop-had-applied.md)
- [An encoder's held request replaced its later one](a-held-offer-replaced-a-later-one.md)
- [A kick just after a fresh offer dropped what waited on the earlier connection](a-kick-after-an-offer-dropped-the-earlier-queue.md)
- [A kick before a connection's first check filled the quarantine](a-kick-before-the-first-check-filled-the-quarantine.md)
- [A relay retransmitted a speaker over 1 s after their kick](a-kicked-speaker-was-retransmitted.md)
- [A sender that lagged just after a move lost speech then, and at each unmute](a-lagging-sender-lost-speech-after-a-move.md)
- [A short last talk spurt under a mute was saved in the quarantine](a-last-muted-spurt-was-quarantined.md)
- [A late repair passed for a duplicate](a-late-repair-passed-for-a-duplicate.md)
- [A link's queue counted twice at an unmute](a-links-queue-counted-twice-at-an-unmute.md)
- [Listeners heard a moment of speech twice if their relay heard late of `on_stage`](a-listener-heard-backstage-speech-twice.md)
- [Each change of relay put undecodable pictures in a simulcast speaker's track](a-move-garbled-a-simulcast-track.md)
- [A change of relay let a lagging sender's mute out](a-move-let-a-lagging-senders-mute-out.md)
- [A muted talk spurt was quarantined when a report was lost](a-muted-spurt-was-quarantined-when-a-report-was-lost.md)
- [A new standby vouched for the last words before a mute, which it lacked](a-new-standby-vouched-for-words-that-it-lacked.md)
- [A passing read error lost an outage's speech](a-passing-read-error-lost-speech.md)
- [A pause delayed every later unmute](a-pause-delayed-every-later-unmute.md)
- [A pause of the only relay left a gap in the recording](a-pause-of-the-only-relay-leaves-a-gap.md)
- [A pause of a cell's two relays left a gap in the recording](a-pause-of-two-relays-left-a-gap.md)
- [A paused or starved loop dropped ICE checks](a-paused-loop-dropped-ice-checks.md)
- [A relay that had stood still dated muted speech before the mute](a-paused-relay-backdated-muted-speech.md)
- [After a recovery, a relay handed in what was saved already](a-recovery-had-saved-media-handed-in-again.md)
- [A client that connected again lost speech on a connection that worked](a-redial-cut-speech-off.md)
- [A relay let a room go while a stalled link held speech for it](a-relay-left-a-stalled-speaker.md)
- [A restarted relay took an offer that was meant for its earlier run](a-relay-took-an-offer-for-its-earlier-run.md)
- [A relay's stop lost what was sent until its speakers noticed](a-relays-stop-lost-speech.md)
- [A retransmission was dated by a report from after a slip](a-repair-was-dated-by-a-later-report.md)
- [An encoder that was replaced through another edge came back](a-replaced-encoder-came-back.md)
- [A retransmission of muted speech passed for the speaker's return](a-retransmission-passed-for-a-return.md)
- [The first packet of a return counted as a repair, and stayed in the quarantine](a-returns-first-packet-counted-as-a-repair.md)
- [A reused key answered for another offer, or another session](a-reused-key-answered-for-another-offer.md)
- [A relay that got a room back dropped a stalled link's speech](a-room-that-came-back-lost-a-backlog.md)
- [A room's end made speakers move, and muted frames reached the quarantine](a-rooms-end-made-speakers-move.md)
- [A round trip between two visits to the standby let a mute out](a-round-trip-between-two-visits-let-a-mute-out.md)
- [An offer's second audio or video track is dropped in silence](a-second-track-is-dropped-in-silence.md)
- [A sender's backlog passed for speech from after an unmute](a-senders-backlog-passed-for-new.md)
- [A sender's clock dated muted speech before the mute](a-senders-clock-dated-muted-speech-before-the-mute.md)
- [A show that went live while its relays were cut off was only in the quarantine](a-show-that-went-live-in-a-cut-was-quarantined.md)
- [A slot's timestamps stepped back after a stall](a-slots-timestamps-stepped-back.md)
- [Speech before a mute was lost if its link drained slowly](a-slow-drain-lost-speech-before-a-mute.md)
- [A slow round trip condemned held speech](a-slow-round-trip-condemned-held-speech.md)
- [A space in an offer turned retransmission off](a-space-in-an-offer-turned-retransmission-off.md)
- [A speaker's slow video encoder put their picture out of step](a-speakers-slow-video-was-mixed-late.md)
- [A stall of a link let muted speech out](a-stall-let-muted-speech-out.md)
- [The first packets of a return within a stall stayed in the quarantine](a-stall-looked-like-a-silence-after-a-repair.md)
- [A stall made the relay reuse an SRTP nonce](a-stall-made-the-relay-reuse-a-nonce.md)
- [A stalled link's backlog was policed away](a-stalled-links-backlog-was-policed-away.md)
- [A return within a stall was taken for prompt, and its video stayed in the quarantine](a-stalled-return-was-taken-for-prompt.md)
- [A standby discarded a dead primary's last packets](a-standby-discarded-a-dead-primarys-last-packets.md)
- [A standby vouched for speech that only the primary had](a-standby-vouched-for-what-it-lacked.md)
- [An encoder that lacked CPU was silent in the feed, though its sound came promptly](a-starved-encoders-video-held-up-its-sound.md)
- [A starved sender's report backdated muted speech](a-starved-senders-report-backdated-muted-speech.md)
- [A successor saved late video without its keyframe](a-successor-lacked-the-keyframe-of-late-video.md)
- [An RTT that a stall had swollen condemned speech after an unmute](a-swollen-rtt-condemned-speech.md)
- [A talk spurt that ended within a stall lay seconds late in its track](a-talk-spurt-lay-late.md)
- [A turn of a replay passed audio that was dated after its arrival (fixed)](a-turn-of-a-replay-passed-postponed-audio.md)
- [A late loop's watermark went backward, so unsaved packets passed for saved](a-watermark-went-backward.md)
- [With five ICE addresses, the relay forgot the one in use](address-in-use-forgotten.md)
- [An ICE answer overtook exact reports](an-answer-overtook-exact-reports.md)
- [What was said with no mixer died with its relay](an-archive-died-with-its-relay.md)
- [An encoder never returned to the feed](an-encoder-never-returned-to-the-feed.md)
- [An encoder's backlog overran its relay](an-encoders-backlog-overran-its-relay.md)
- [What an RTMP encoder's queue held at a mute or a `video_off` was lost](an-encoders-backlog-was-lost-at-a-mute.md)
- [An encoder's lookahead put lips out of step](an-encoders-lookahead-put-lips-out-of-step.md)
- [An encoder's muted backlog was saved](an-encoders-muted-backlog-was-saved.md)
- [An encoder's queue counted twice after a pause](an-encoders-queue-counted-twice.md)
- [An encoder's speech was lost as its relay's cut healed](an-encoders-speech-is-lost-as-a-cut-heals.md)
- [A restarted relay took erased blocks for damage](an-erased-block-passed-for-damage.md)
- [An older relay handed in withdrawals as packets](an-older-relay-handed-in-withdrawals.md)
- [A listener's opening was resent before the path was measured](an-opening-was-resent-before-the-path-was-measured.md)
- [An upload's limit parted late video from its keyframe](an-upload-parted-video-from-its-keyframe.md)
- [An upload let go of the keyframe that the next one needed](an-upload-took-a-later-uploads-keyframe.md)
- [Another device's clock backdated muted speech into a track](another-devices-clock-backdated-a-mute.md)
- [Answers to a relay's own NACKs used up the sender's rate limit](answers-to-nacks-used-up-the-limit.md)
- [An offer whose audio and video shared a payload type was accepted](audio-and-video-shared-a-payload-type.md)
- [A speaker's audio stayed choppy after a stall](audio-stayed-choppy-after-a-stall.md)
- [Backlogs left the queue before the evidence that dates them](backlogs-left-before-their-dates.md)
- [A relay that could send and not receive kept its rooms silent for 10 s](deaf-relay-keeps-its-speakers.md)
- [FFmpeg over WHIP freezes on a lossy link if it sends few packets](ffmpeg-is-sent-more-than-it-reads.md)
- [Chromium lost a slot's first GOP](first-gop-lost-in-chromium.md)
- [A sender whose first packets are lost as its numbers wrap is not decrypted](first-packets-lost-at-a-wrap.md)
- [A guest could silence their seat for whoever had it next](guest-silences-their-seat.md)
- [A death between two writes voided a relay's whole tail](half-a-round-voided-a-tail.md)
- [Held speech was dated across a move, and passed for later](held-speech-was-dated-across-a-move.md)
- [A hostile room could cost 24 times its price, and admission did not know](hostile-room-costs-more.md)
- [A packet of speech that was lost just before a move did not reach the other speakers](last-packet-lost-at-a-move.md)
- [Late backstage sound reached a new moderator](late-backstage-sound-reached-a-new-moderator.md)
- [A late loop sent 4.4 times as much FEC](late-loop-sends-more-fec.md)
- [A relay that heard of several changes at once dropped the video between them](late-news-of-several-changes-lost-video.md)
- [Late simulcast was not exported](late-simulcast-was-not-exported.md)
- [Late speech was destroyed](late-speech-was-destroyed.md)
- [Late video that only a store got lacked its keyframe](late-video-lacked-its-keyframe.md)
- [Media that came from a new address ahead of its ICE check was lost](media-ahead-of-its-ice-check-was-lost.md)
- [Rebalancing and drains took encoders off the air](move-takes-an-encoder-off-the-air.md)
- [A muted speaker kept a relay's drain from ending](muted-speaker-blocks-a-drain.md)
- [What was said under a mute reached the others at the unmute](muted-speech-passed-on-at-the-unmute.md)
- [Numbers that had run on passed for duplicates](numbers-that-ran-on-passed-for-duplicates.md)
- [Offsets passed what no mixer had, or stood still](offsets-passed-what-no-mixer-had.md)
- [Two ways in which old speech passed for new after an unmute](old-speech-passed-for-new-after-an-unmute.md)
- [One offer could stop an overloaded loop from dropping video](one-offer-shields-a-payload-type.md)
- [Ordinary senders could not get on air](ordinary-senders-could-not-get-on-air.md)
- [Video from under a pause was saved with a backlog that a mute overtook](paused-video-was-saved-with-a-backlog.md)
- [A relay and a mixer that died together took a second of pictures with them](pictures-died-with-a-relay-and-a-mixer.md)
- [Pictures left their queue while they were only just on air](pictures-left-their-queue-only-just-on-air.md)
- [A new guest's pictures were lost when the room changed mixer](pictures-lost-at-a-mixers-move.md)
- [Stock pion peers got video in 450 ms at p99](pions-video-misses-400-ms.md)
- [Repaired or reordered speech was dropped as muted, long after an unmute](reordered-speech-long-after-an-unmute-was-dropped.md)
- [Repairs did not check the listener's right](repairs-did-not-check-the-listeners-right.md)
- [Senders with little or no RTCP could not be placed](senders-without-rtcp-could-not-be-placed.md)
- [Nobody heard a browser for seconds after it moved back to a relay](silent-after-a-move-back.md)
- [Sound that was stamped behind its picture went on air late](sound-that-was-stamped-behind-went-on-air-late.md)
- [Speech after a return from the standby lay seconds early](speech-after-a-return-lay-early.md)
- [Speech that a kick or a leave overtook in a stalled link was lost](speech-that-a-kick-overtook-was-lost.md)
- [Speech that a mute overtook in a stalled link was lost](speech-that-a-mute-overtook-was-lost.md)
- [A stall in two pieces was taken for a link of 100 kbit/s](stall-taken-for-a-narrow-link.md)
- [Stalled video from the 3 s after a pause was refused, and some was saved undecodable](stalled-video-after-a-pause-was-refused.md)
- [A starved relay shed video and kept its rooms](starved-relay-keeps-its-rooms.md)
- [Two causes of lost video were not listed](two-causes-of-lost-video-were-not-listed.md)
- [Two relays passed a backlog to and fro without end](two-relays-passed-a-backlog-to-and-fro.md)

## Mixer

**Open**

- [A feed that has fallen far behind takes as long again to be live (open)](a-feed-far-behind-is-slow-to-be-live.md)
- [A second device's speech was dated by the first one's clock](a-second-device-was-dated-by-the-first.md)
- [A burst of timed messages takes a segment over its BANDWIDTH](timed-messages-exceed-the-bandwidth.md)

**Limits**

- [Two clocks that are wrong alike run a speaker backward (open)](two-wrong-clocks-run-a-speaker-backward.md)

**Closed**

- [A backlog was drawn as the room looked later](a-backlog-got-the-later-look.md)
- [A backlog sometimes never drained over a narrow link](a-backlog-never-drained-over-a-narrow-link.md)
- [A backlog was lost when both mixers that held it were away](a-backlog-was-lost-with-two-mixers.md)
- [A backward step of the room clock dropped a mixer's input](a-backward-step-dropped-the-input.md)
- [A camera that was turned on in an outage of control was not recorded](a-camera-in-an-outage-was-not-recorded.md)
- [A mixer whose room clock was ahead left speech out](a-clock-that-was-ahead-leaves-speech-out.md)
- [A codec was reaped twice at once](a-codec-was-reaped-twice-at-once.md)
- [Another relay's copy settled speech that only the original could prove](a-copy-settled-speech-before-its-original.md)
- [A feed that is far behind does not wait for a relay that drains](a-draining-relay-is-not-waited-for.md)
- [A failover from live relays left a gap](a-failover-from-live-relays-left-a-gap.md)
- [A feed closed without its last message](a-feed-closed-without-its-last-message.md)
- [A feed that was over 7 s behind skipped time whose packets its mixer held](a-feed-skipped-what-its-mixer-held.md)
- [A feed waited for relays that had nothing](a-feed-waited-for-relays-that-had-nothing.md)
- [A frame that was repaired after the next keyframe did not decode in its track](a-frame-repaired-after-a-keyframe-did-not-decode.md)
- [A mixer grows for as long as a full disk holds its feeds](a-full-disk-makes-a-mixer-grow.md)
- [A GIF lost its canvas, and an image without pixels divided by zero](a-gif-lost-its-canvas.md)
- [A guest's toggling erased another guest from the recording](a-guests-toggling-erased-another.md)
- [An exit that the mixer heard of late left a gap in the recording](a-late-exit-left-a-gap.md)
- [A speaker on a long path was left out of the feed](a-long-path-was-left-out.md)
- [Video whose every slice has the marker bit never reached the feed](a-marker-on-each-slice-freezes-video.md)
- [A mixer that was behind the ledger dropped the first video after an unmute](a-mixer-dropped-video-after-an-unheard-unmute.md)
- [A mixer forgot the keyframe after a long pause of the video](a-mixer-forgot-the-keyframe-after-a-long-pause.md)
- [A mixer kept memory for rooms that had ended](a-mixer-kept-memory-for-ended-rooms.md)
- [A mixer that had the ledger and no relay recorded silence](a-mixer-with-no-relay-records-silence.md)
- [A mixer's own pause counted against the standby](a-mixers-pause-counted-against-the-standby.md)
- [A room that was moved just before an outage lost its pictures](a-move-before-an-outage-lost-it.md)
- [A mute took another speaker's camera out of the feed](a-mute-took-anothers-camera.md)
- [A new mixer dropped late speech from before the room's last 11 revocations](a-new-mixer-forgot-a-mute.md)
- [An audio packet across two parts could be in neither the feed nor a track](a-packet-across-two-parts-was-lost.md)
- [A cell that was paused whole catches up late](a-paused-cell-catches-up-late.md)
- [A mixer that woke from a pause cut parts before their packets had come](a-paused-mixer-gave-up-on-its-relay.md)
- [A picture from just before `camera_on` was shown or saved](a-picture-from-before-camera-on.md)
- [A room's last second was in no track](a-rooms-last-second-was-in-no-track.md)
- [A second takeover adopted refused parts, and dropped the backlog behind them](a-second-takeover-adopted-refused-parts.md)
- [A segment exceeded its playlist's BANDWIDTH](a-segment-exceeds-its-bandwidth.md)
- [A shared screen sometimes misses its first seconds](a-shared-screen-starts-late.md)
- [A short pause of its relay left an encoder out of the recording](a-short-pause-left-an-encoder-out.md)
- [Video whose SPS ends early never reached the feed](a-short-sps-loses-the-video.md)
- [A feed that caught up waited for a dead relay at a long silence](a-silence-was-taken-for-a-loss.md)
- [A mixer whose codec once started slowly never mixed a real room](a-slow-codec-trial-was-final.md)
- [A slow encoder showed video from before an unmute](a-slow-encoder-showed-muted-video.md)
- [A very slow ledger made a room cut its whole backlog again](a-slow-ledger-had-a-backlog-cut-again.md)
- [A speaker who went on from a device with a slower clock was out of the feed](a-slower-clock-kept-a-speaker-out.md)
- [A standby's speakers were left out while it was cut off](a-standby-in-use-was-not-waited-for.md)
- [A codec that was starved counted as hung, and an honest camera was banned](a-starved-codec-counted-as-hung.md)
- [A mixer that was short of CPU for real rooms was never degraded](a-starved-mixer-kept-its-real-rooms.md)
- [A still screen left the feed when its room changed mixer](a-still-screen-left-at-a-takeover.md)
- [After a mixer's death, the last of 2,000 rooms waited many seconds for their replay](a-storm-starved-the-last-rooms.md)
- [A successor saved video from under a pause](a-successor-saved-video-from-under-a-pause.md)
- [What was said while a room had no mixer was not recorded](a-time-with-no-mixer-was-lost.md)
- [A mixer that woke after a failover missed the standby's copy](a-woken-mixer-missed-the-standbys-copy.md)
- [A mixer that woke skipped time on one relay's word](a-woken-mixer-skipped-on-one-relays-word.md)
- [A mixer that woke held a feed for a relay that it did not need](a-woken-mixer-waits-for-a-relay.md)
- [Speech that a live relay had archived was dropped or skipped](an-archive-was-dropped-or-skipped.md)
- [A frame that never ended cost the mixer quadratic time](an-endless-frame-cost-quadratic-time.md)
- [An image lay on its side](an-image-lay-on-its-side.md)
- [An order that was no longer due crashed a mixer](an-order-that-was-no-longer-due-crashed-a-mixer.md)
- [An unmute that the mixer heard of late was left out of the recording](an-unmute-that-the-mixer-heard-of-late.md)
- [An upgrade from format 5 skipped a backlog whose mixer started last](an-upgrade-skipped-a-late-mixers-backlog.md)
- [One speaker's camera switches cost another's video at a change of mixer](anothers-pause-cost-a-guests-video.md)
- [B-frames juddered in the feed](b-frames-juddered-in-the-feed.md)
- [Catching up after an overload got a healthy mixer degraded](catching-up-got-a-mixer-degraded.md)
- [Feeds that are far behind waited a minute for a dead relay](feeds-waited-a-minute-for-a-dead-relay.md)
- [Of an outage, only the first 40 s were recorded](only-40-s-of-an-outage-were-recorded.md)
- [Four quick unmutes erased a speaker from a backlog](quick-unmutes-erased-a-backlog.md)
- [A feed lacked snippets between a sender's mutes](short-times-on-air-are-only-in-the-track.md)
- [Two large parts outgrew a pack](two-large-parts-outgrew-a-pack.md)
- [Video that was not shown was lost at a takeover](unshown-video-was-lost-at-a-takeover.md)
- [Turning video off erased it from a feed that was behind](video-off-erased-earlier-pictures.md)
- [Video that could not be announced was not recorded](video-that-could-not-be-announced.md)
- [A feed that was behind showed video that was turned off](video-that-was-off-is-shown.md)

## Control

**Open**

- [A cell that is restored from before its service takes keys alone](a-cell-restored-from-before-its-service.md)
- [A cold start gave a source's number out again](a-cold-start-gave-a-sources-number-out-again.md)
- [A relay that was cut from another region kept its rooms](a-cut-far-trunk-never-failed-over.md)
- [A join that gives up as it connects can take the earlier client off the air](a-failed-join-took-the-seat-with-it.md)
- [A large failover with no standby misses its 3 s (fixed in part)](a-large-failover-with-no-standby.md)
- [A cell that had lost its uplink freed seats and ended rooms](a-lost-uplink-ended-rooms.md)
- [A mixer on a narrow link kept its rooms, and the recordings lost speech](a-mixer-on-a-narrow-link-kept-its-rooms.md)
- [A recovery lost undelivered events, rooms' metadata and guests' names](a-recovery-lost-what-only-the-ledger-had.md)
- [Speakers stay for up to 4.5 s in a zone that is cut off](speakers-stayed-in-a-cut-off-zone.md)
- [Admission refuses some of the rooms of `stock.yaml` (open)](stock-rooms-fill-their-relays.md)

**Limits**

- [TURN credentials outlast a kick](turn-credentials-outlast-a-kick.md)

**Closed**

- [A banned guest read the room's later state](a-banned-guest-read-the-later-state.md)
- [Valid requests made a batch too large for etcd, and stopped all rooms](a-batch-outgrew-the-ledger.md)
- [One viewer's body stopped every change in the cell](a-body-was-not-checked-as-decoded.md)
- [A broken download passed for whole over HTTP/1.0](a-broken-download-passed-for-whole.md)
- [A broken pipe was logged as a panic](a-broken-pipe-was-logged-as-a-panic.md)
- [A burst dropped webhook events, and old posts followed the end](a-burst-dropped-webhook-events.md)
- [A speaker waited 9.5 s for a busy control node that had died](a-busy-nodes-death-went-unnoticed.md)
- [A cell left its service with events untold](a-cell-left-with-its-events-untold.md)
- [A cell that had not joined its service denied the others' rooms](a-cell-that-had-not-joined-denied-rooms.md)
- [A change that took effect was reported as refused](a-change-that-took-effect-was-reported-as-refused.md)
- [A claim read a request that was still being decided](a-claim-read-a-request-that-was-still-being-decided.md)
- [A control node's clock that was ahead put revocations in the future](a-clock-that-was-ahead-dated-revocations.md)
- [A copy of a cell fought the original over the directory](a-copy-of-a-cell-fought-over-the-directory.md)
- [A zone that was cut off marked all other nodes down when it came back](a-cut-off-zone-accused-the-rest.md)
- [A dead webhook receiver held up bans](a-dead-receiver-held-up-bans.md)
- [A first control node that heard nothing stopped webhooks, standbys and drains](a-deaf-first-control-node.md)
- [A deleted room's key got 201 while the first control node kept restarting](a-deleted-rooms-key-got-its-tokens.md)
- [A deletion in a removed cell was acknowledged](a-deletion-in-a-removed-cell-was-acknowledged.md)
- [A deletion missed a room that a replica lacked](a-deletion-missed-a-room-that-a-replica-lacked.md)
- [A track's download hung on a paused control node](a-download-hung-on-a-paused-node.md)
- [A drain missed a node that was starting](a-drain-missed-a-starting-node.md)
- [A drain waits for another relay's encoder](a-drain-waited-for-another-relays-encoder.md)
- [A drain was answered for the last run](a-drain-was-answered-for-the-last-run.md)
- [An acknowledged drain was forgotten after a silence](a-drain-was-forgotten.md)
- [A deletion that had failed erased the recording at a recovery](a-failed-deletion-took-effect-at-a-recovery.md)
- [A failed join keeps the earlier client from freeing its seat](a-failed-join-keeps-the-earlier-client-from-leaving.md)
- [A failed WHIP request freed the seat of the encoder's next session](a-failed-whip-request-freed-a-later-seat.md)
- [A far site's last relay went on taking rooms in its drain](a-far-sites-last-relay-never-drained.md)
- [A feed held for a whole cut, although another mixer heard its relay](a-feed-held-for-a-whole-cut.md)
- [A follower who was reconnecting missed the room's last events](a-follower-missed-the-last-events.md)
- [A former host kept restreams, keys and tracks, and permission was decided in six places](a-former-host-kept-their-powers.md)
- [A former host took the room back](a-former-host-took-the-room-back.md)
- [A former host's stream outlasted its token](a-former-hosts-stream-outlasted-its-token.md)
- [A request that was forwarded to a paused node ran again when it resumed](a-forwarded-request-ran-twice.md)
- [A full cell left its relays too little slack](a-full-cell-left-too-little-slack.md)
- [A full cell refused a room's host, and the guests of rooms older than a flood](a-full-cell-refused-hosts-and-older-rooms.md)
- [A guest froze the feed by muting and unmuting themselves](a-guest-froze-the-feed-by-toggling.md)
- [A guest locked the host out by taking their name](a-guest-locked-the-host-out-by-name.md)
- [After a hand-over, a guest could not mute themselves](a-hand-over-kept-a-guest-on-air.md)
- [A host could invite any user, and be seated as them](a-host-invited-any-user.md)
- [A host went on air as another user, and a guest took the host's name](a-host-spoke-as-another-user.md)
- [After a rotation and a recovery, an old key opened a second room](a-key-opened-a-second-room-after-a-rotation-and-a-recovery.md)
- [After a recovery from a backup, a key reopened a lost room's id](a-key-reopened-a-lost-rooms-id.md)
- [A key was forgotten with the cell that knew it](a-key-was-forgotten-with-its-cell.md)
- [A key that had got no room was called reused](a-key-with-no-room-was-called-reused.md)
- [A kick was acknowledged in a region's long cut](a-kick-was-acknowledged-in-a-long-cut.md)
- [A kick was refused while control did not hear the room's relays](a-kick-was-refused-in-a-cut.md)
- [A kicked guest could still write to the room](a-kicked-guest-could-ask-again.md)
- [A kicked guest's repeat got 403, and then 410](a-kicked-guests-key-had-two-answers.md)
- [A user within the limits got no viewer's token](a-large-user-got-no-viewers-token.md)
- [Clocks that were behind at the start shortened the retention](a-late-clock-shortened-the-retention.md)
- [A late copy of a drain stopped the node's next run](a-late-drain-stopped-the-next-run.md)
- [An unmute that landed late was dated before the mute that it undid](a-late-unmute-was-dated-before-a-mute.md)
- [A lost uplink ended every room if the API nodes went with it](a-lost-uplink-took-the-api-nodes-with-it.md)
- [A muted spotlight hid a shared screen](a-muted-spotlight-hid-a-shared-screen.md)
- [A relay on a narrow link refused every room](a-narrow-link-refused-every-room.md)
- [A new cell carried a copy's addresses into the service](a-new-cell-carried-a-copy-into-the-service.md)
- [A new key was called reused](a-new-key-was-called-reused.md)
- [A short pause of its relay took an encoder off the air for good](a-pause-ended-an-encoders-show.md)
- [A node that was paused while a cell joined answered as if alone](a-paused-node-missed-a-joining-cell.md)
- [A receiver's outage filled the ledger](a-receivers-outage-filled-the-ledger.md)
- [A receiver's wait was cut short](a-receivers-wait-was-cut-short.md)
- [A recovered arbiter recorded a rival plan](a-recovered-arbiter-recorded-a-rival.md)
- [A recovered cell forgot its refusal, and opened a second room](a-recovered-cell-forgot-its-refusal.md)
- [A recovered cell outran its own record](a-recovered-cell-outran-its-record.md)
- [A recovery forgot the keys that had been handed over](a-recovery-forgot-handed-over-keys.md)
- [A refusal of a room as too soon never passed](a-refusal-as-too-soon-never-passed.md)
- [A refused opening's key answered for other terms](a-refused-key-answered-for-another-body.md)
- [A refused WHIP offer made a join and a leave](a-refused-whip-offer-made-events.md)
- [A rehearsal blocked a relay's drain](a-rehearsal-blocked-a-relays-drain.md)
- [A rehearsal gave up its capacity after a sound check](a-rehearsal-gave-up-its-capacity.md)
- [The removal of a member showed another cell's members](a-removal-showed-the-wrong-members.md)
- [A removed cell kept its keys after a recovery](a-removed-cell-kept-its-keys-after-a-recovery.md)
- [A removal said that there was no such cell](a-removed-cell-was-said-not-to-exist.md)
- [After a recovery, a repeated change got another answer](a-repeated-change-got-another-answer-after-a-recovery.md)
- [A client that an encoder had replaced stayed on the air](a-replaced-browser-stayed-on-air.md)
- [A client that had been replaced still changed the seat](a-replaced-client-changed-the-seat.md)
- [A guest who resumed was not told of their kick](a-resumed-guest-was-not-told-of-their-kick.md)
- [A resumed control node repeated an old unmute](a-resumed-node-repeated-an-unmute.md)
- [A returning node posted a live state after `recorded`](a-returning-node-posted-a-live-state.md)
- [After a short rollback, one id named two events](a-rollback-gave-two-events-one-id.md)
- [A public room named only its best rendition](a-room-named-only-its-best-rendition.md)
- [A room that never existed was said to have ended](a-room-that-never-was-had-ended.md)
- [A short rollback made a registrar forget a key](a-short-rollback-forgot-a-plan.md)
- [A short rollback of the ledger lost an image, and could lose late speech](a-short-rollback-lost-an-image.md)
- [A starved mixer was blamed for its link, and lost its rooms to others on the same cores](a-starved-mixer-was-blamed-for-its-link.md)
- [A signaling stream went back to version 0](a-stream-went-back-to-version-zero.md)
- [A successor was locked out](a-successor-was-locked-out.md)
- [A repeat lost its answer under a minute after a timeout had ended the room](a-timeouts-end-cut-the-answers-short.md)
- [A request that outlasted 4,096 later changes happened again](a-very-late-copy-happened-again.md)
- [A `mute_video` let out pictures from under an earlier `video_off`](a-video-mute-let-out-an-earlier-pause.md)
- [A webhook's timestamp stayed wrong after the clocks were corrected](a-webhooks-timestamp-stayed-wrong.md)
- [A WHIP session's Location refused its own parameter](a-whip-location-refused-its-own-session.md)
- [Admission underpriced stock clients, and counted neither steal nor restreams](admission-counted-too-little.md)
- [An API node kept a mixer up that no member could reach](an-api-node-kept-a-cut-off-mixer-up.md)
- [An ask that was repeated from another address happened twice](an-ask-from-another-address-happened-twice.md)
- [An encoder that never connected freed the seat of the client on air](an-encoder-that-never-connected-freed-the-seat.md)
- [An end just after a relay's death loses the half second before it](an-end-just-after-a-relays-death.md)
- [A kick, a mute or an end erased what was said before it](an-exit-erased-the-backlog.md)
- [The 65th invitation silently revoked an earlier one](an-invitation-lapsed-silently.md)
- [An old encoder's DELETE freed the seat of the one that had replaced it](an-old-encoder-freed-the-new-ones-seat.md)
- [An edge of 0.6.0 refuses a host's stream key for a guest](an-older-edge-refuses-a-hosts-stream-key.md)
- [A host's restream from before an upgrade outlasted a hand-over](an-older-restream-outlasted-a-hand-over.md)
- [An opening's key was `key_reused` at once after a long show's end](an-openings-key-was-spent-at-the-end.md)
- [A list of bans that a rollback had undone voided a later ban](an-undone-list-of-bans-voided-a-ban.md)
- [An unmute restarted a seat's timeout, and a repeated one interrupted a speaker backstage](an-unmute-restarted-a-seats-timeout.md)
- [An unmute or a kick that no relay had heard of was acknowledged](an-unmute-that-no-relay-heard.md)
- [A WHIP offer that never connected turned another client's camera on](an-unused-offer-turned-the-camera-on.md)
- [An upgrade finished while its last old node restarted](an-upgrade-finished-while-an-old-node-restarted.md)
- [One room's refusals filled the control nodes' memory and disks](answers-filled-the-control-nodes.md)
- [Evening out the load put both of a room's relays in one zone](balancing-put-both-relays-in-one-zone.md)
- [Capacity was overstated, and a dead service looked alive](capacity-and-pages-misled.md)
- [With no mixer up, `kiteline capacity` promised hundreds of rooms](capacity-with-no-mixer.md)
- [A relay that died just after the other's drain left speakers silent for 6 s](death-after-a-drain.md)
- [Far relays were miscounted](far-relays-were-miscounted.md)
- [A room that ended while the stores were full lost its last seconds](full-stores-cut-an-ended-feed-short.md)
- [Guests overbooked the mixers that have the real engine](guests-overbooked-the-real-mixers.md)
- [Hand-overs overbooked a full cell](hand-overs-overbooked-a-full-cell.md)
- [Hanging webhook posts delayed other rooms](hanging-posts-delayed-other-rooms.md)
- [Heartbeats went to a control node's old address for ever](heartbeats-went-to-an-old-address.md)
- [Some input was altered or ignored in silence](input-was-altered-in-silence.md)
- [Large metadata filled the control nodes' disks](large-metadata-filled-the-control-disks.md)
- [Late media settled a change whose answer a recovery had lost](late-media-settled-a-lost-answer.md)
- [The lists showed rooms as live after their end](lists-showed-ended-rooms.md)
- [A relay whose link only lost packets was found late](lossy-relay-found-late.md)
- [The webhook was never told that a recovery had ended a room](no-webhook-after-a-recovery.md)
- [One idempotency key opened rooms in two cells](one-key-opened-rooms-in-two-cells.md)
- [One control node that could not reach the receiver stopped all webhooks](one-node-stopped-all-webhooks.md)
- [One room's burst held up every kick](one-rooms-burst-held-up-every-kick.md)
- [One room's uploads held up every room's images](one-rooms-uploads-held-up-all-images.md)
- [One event that was not queued cost the webhook all those that were](one-unqueued-event-dropped-the-outbox.md)
- [One wrong wall clock made the retention erase recordings early](one-wrong-clock-erased-recordings.md)
- [Rooms that named a node raced for one fence, and opened late](openings-that-named-a-node-raced.md)
- [New rooms went to a cell whose stores were down](openings-went-to-a-cell-without-stores.md)
- [Paging the recordings missed a room that ended meanwhile](paging-missed-a-room-that-ended.md)
- [Seat changes buried a slow relay in TLS handshakes, and it lost speech](seat-changes-buried-a-slow-relay-in-handshakes.md)
- [A host took 2 GB of a control node by showing their own room](showing-a-room-took-gigabytes.md)
- [A signaling stream outlived its token](stream-outlives-its-token.md)
- [The nodes' site pinned every new room](the-nodes-site-pinned-new-rooms.md)
- [A store with the only copies of a show was drained and removed](the-only-copies-were-drained-and-removed.md)
- [A recording was deleted before its retention had passed](the-retention-counted-from-the-last-part.md)
- [The wrong person was acted on, and input was dropped](the-wrong-person-was-acted-on.md)
- [Timed messages filled the control disks](timed-messages-filled-the-control-disks.md)
- [A client that reached only the standby did not replace the earlier one](two-clients-on-two-relays.md)
- [Two clients with one token took the connection from each other for ever](two-clients-with-one-token.md)
- [Two recovered cells never met again](two-recovered-cells-never-met.md)
- [Signaling streams that nobody read cut a node off from another cell](unread-streams-cut-a-cell-off.md)
- [Uploads at once passed a room's limit](uploads-at-once-passed-the-limit.md)
- [Viewers used up seated guests' rate limit, and another cell gave a moderator a guest's](viewers-used-up-the-guests-rate-limit.md)
- [Webhook posts had no Content-Type](webhook-posts-had-no-content-type.md)

## Ledger

**Open**

- [A cold start takes as long as some 130 syncs of a control disk (open)](a-cold-start-on-slow-disks.md)
- [A crawling control disk kept its vote (fixed in part)](a-crawling-disk-kept-its-vote.md)
- [A starved member kept the ledger down until it had applied its backlog](a-starved-member-kept-the-ledger-down.md)
- [With all control nodes starved, feeds may hold for longer than 3 s (open)](starved-control-nodes-hold-the-feeds.md)

**Limits**

- [One slow control disk and one death held every feed for 7 s](a-slow-disk-and-a-death.md)

**Closed**

- [A cold start announced parts that were on one disk](a-cold-start-announced-one-copy.md)
- [A cold start dropped a part whose second disk was old and full](a-cold-start-dropped-a-part-of-an-old-disk.md)
- [A cold start waited for one full disk](a-cold-start-waited-for-a-full-disk.md)
- [One damaged page kept the whole ledger down, in a crash loop](a-damaged-page-crashed-every-cold-start.md)
- [The return of a silently dead control machine froze every feed](a-dead-members-return-froze-the-ledger.md)
- [A death at a newcomer's first vote stopped the ledger](a-death-at-a-newcomers-first-vote.md)
- [With one link between members down, all looked well, and a drain stopped the ledger](a-drain-beside-a-broken-link.md)
- [A `force-quorum` that had failed took effect later](a-failed-force-quorum-struck-later.md)
- [One flipped bit on one control disk was copied to all three](a-flipped-bit-spread-to-every-control-disk.md)
- [After a forced quorum, a control node served a ledger that every store refused](a-forced-ledger-was-served-though-the-stores-refused-it.md)
- [A control node whose disk hung kept its vote](a-hung-control-disk-kept-its-vote.md)
- [A store with a hung disk held each cold start for 5 s](a-hung-store-held-a-cold-start.md)
- [A joining member waited 10 s for a leader that had fallen silent](a-joiner-waited-for-a-silent-leader.md)
- [An outgoing connection took a member's port](a-members-port-was-given-away.md)
- [A recovered first cell believed that it was alone](a-recovered-cell-believed-it-was-alone.md)
- [A recovery on restored disks undid a cell's drain](a-recovery-undid-a-cells-drain.md)
- [A restored ledger was served while the stores were down](a-restored-ledger-was-served.md)
- [A restore of the control disks undid a kick that was made while the stores were down](a-rollback-in-an-outage-undid-a-kick.md)
- [A dead control node's clients all went to one survivor, and a second election followed](a-second-election-followed-a-death.md)
- [A restore of a backup from before a recovery left the cell down](a-second-restore-left-the-cell-down.md)
- [A rollback of under a second changed a feed's last parts](a-short-rollback-changed-a-part.md)
- [A rollback of under a second undid a kick, and every store obeyed](a-short-rollback-undid-a-kick.md)
- [A store that turned up forgot its salts](a-store-that-turned-up-forgot-its-salts.md)
- [A relay that came back on an empty folder spoke for its lost log](an-emptied-relay-spoke-for-its-lost-log.md)
- [Before a recovery, the empty ledger acknowledged deletions and denied saved segments](an-empty-ledger-answered-before-a-recovery.md)
- [An etcd with known bugs was accepted](an-etcd-with-known-bugs-was-accepted.md)
- [A cell that has had no room had no stand-ins](an-unused-cell-has-no-stand-ins.md)
- [API nodes blocked a recovery, or missed it](api-nodes-blocked-or-missed-a-recovery.md)
- [A firewall that forgot the members' connections stopped the ledger for 165 s](dropped-connections-stopped-the-ledger.md)
- [`force-quorum` advised emptying three sound disks](force-quorum-advised-emptying-sound-disks.md)
- [Full stores kept two members from starting the ledger](full-stores-could-not-promise-a-start.md)
- [Many bans fill small control disks](many-bans-fill-small-control-disks.md)
- [The ledger kept a mark for each start of a node](marks-are-kept-for-ever.md)
- [A new leader handed the lead to the node that had just died](the-lead-was-handed-to-a-dead-member.md)
- [In the restore runbook the empty cell opened rooms, and announced old numbers with other bytes](the-restore-runbook-opened-rooms-in-an-empty-cell.md)
- [The stand-ins kept a cell down for the loss of one node or one zone](the-stand-ins-kept-a-cell-down.md)
- [Two failed disks of six stopped every change](two-failed-disks-stopped-every-change.md)
- [A ledger of five went on with two members](two-of-five-members-acknowledged-writes.md)
- [Two of three control nodes ran on sound disks, and the ledger stayed down](two-of-three-did-not-serve.md)
- [A room's users and metadata outlasted a recovery](users-outlasted-a-recovery.md)

## Store

**Open**

- [A pack whose every copy is damaged cannot be given up](a-damaged-pack-cannot-be-given-up.md)

**Limits**

- [A recovery chose between two histories of one epoch](a-recovery-chose-between-two-histories.md)
- [Clocks that were put right at a restart shortened the retention](corrected-clocks-shortened-the-retention.md)

**Closed**

- [A backup had the erasure of a recording, and not its tombstone](a-backup-had-an-erasure-and-no-tombstone.md)
- [A recovery from a backup had the relays erase the only copy of some speech](a-backup-made-relays-erase-speech.md)
- [A backup without its superblock joined a new cell in silence](a-backup-without-its-superblock-joined-a-new-cell.md)
- [A bucket that went back was not noticed](a-bucket-that-went-back-was-not-noticed.md)
- [A deleted recording stayed on a store that was absent from a recovery](a-deleted-recording-stayed-on-an-absent-store.md)
- [A deleted room's end was never told](a-deleted-rooms-end-was-never-told.md)
- [A drain never ended beside one full store of four](a-drain-hung-beside-a-full-store.md)
- [A failed disk was misreported, kept a store down, and slowed a recovery](a-failed-disk-was-misreported.md)
- [A forgotten void pack was wanted for good](a-forgotten-void-pack-was-wanted-for-good.md)
- [A frame was both in its track and in the quarantine](a-frame-was-in-track-and-quarantine.md)
- [A full store never repaired a damaged pack](a-full-store-kept-its-damage.md)
- [A room that was deleted during a backup came back with unreadable segments](a-half-erased-room-came-back.md)
- [A backlog that a relay handed in lay at the end of its stall](a-handed-in-backlog-lay-at-its-end.md)
- [A room's last moment may not come back after a recovery from backups](a-last-pack-after-backups.md)
- [A late guest's track had no video in an editor](a-late-guest-had-no-video-in-an-editor.md)
- [A slow PUT put a deleted recording's bytes back in S3](a-late-put-restored-deleted-bytes.md)
- [A recovery that outlasted its ledger stopped the repair of new packs on the real one](a-late-recovery-stopped-repair-on-the-real-ledger.md)
- [A long-lost pack keeps an upgraded store unready](a-long-lost-pack-and-an-upgrade.md)
- [A lost index page hid the parts that a backup had](a-lost-index-page-hid-sound-parts.md)
- [A node with a store's name displaced it, and the cell announced with one copy](a-namesake-displaced-a-store.md)
- [A pack that came back stayed given up](a-pack-that-came-back-stayed-given-up.md)
- [A recovered cell of three stores announced parts that were on one disk](a-recovered-cell-announced-with-one-copy.md)
- [A recovery brought retired stores back](a-recovery-brought-retired-stores-back.md)
- [A recovery counted an old copy as a whole store](a-recovery-counted-an-old-copy-as-a-whole-store.md)
- [A recovery dropped what only a cut-off relay held](a-recovery-dropped-what-a-cut-off-relay-held.md)
- [A recovery ended a rolling upgrade](a-recovery-ended-a-rolling-upgrade.md)
- [A recovery with another cell's prefix fenced that cell's mixers](a-recovery-fenced-another-cells-mixers.md)
- [A recovery forgot the second store](a-recovery-forgot-the-second-store.md)
- [A recovery from a backup forgot bans and hosts that others still knew](a-recovery-from-a-backup-forgot-bans-and-hosts.md)
- [A recovery kept only the id of a recent track's user](a-recovery-kept-only-a-users-id.md)
- [A recovery lost video that was delayed just after the feed's end](a-recovery-lost-delayed-video.md)
- [A recovery shut out the empty stores that it had used](a-recovery-shut-out-its-empty-stores.md)
- [A recovery through a mixer's host of S3 left the cell waiting](a-recovery-through-a-mixers-host.md)
- [A refilled store said that it was whole while it lacked packs](a-refilled-store-said-that-it-was-whole.md)
- [A store that was still refilling said that it had all its packs](a-refilling-store-said-it-was-whole.md)
- [A rehearsal's end was a deletion with no record](a-rehearsals-end-had-no-record.md)
- [A store that made its folder again had no lock on it](a-remade-folder-had-no-lock.md)
- [A replica passed for the bucket](a-replica-passed-for-the-bucket.md)
- [A second recovery changed a recording that the first had served](a-second-recovery-changed-a-recording.md)
- [A show without its first part could not be played at all](a-show-without-its-first-part-could-not-be-played.md)
- [A skip put a speaker's track out of step](a-skip-put-a-track-out-of-step.md)
- [After an outage of two stores, the third could never be drained](a-store-could-never-be-drained.md)
- [On S3, a store deleted announced segments after the control disks were restored](a-store-deleted-segments-from-s3-after-a-restore.md)
- [A store on S3 said that nothing lacked, although no audit had finished](a-store-on-s3-was-whole-without-an-audit.md)
- [A store that was taken for down said that it was whole](a-store-that-was-down-said-it-was-whole.md)
- [A store that had been cut off was ready while it lacked packs](a-store-was-ready-while-it-refilled.md)
- [A store whose files were removed said that it was whole, and the backup was erased](a-store-was-whole-without-its-files.md)
- [A store with a dead disk counted as sound](a-store-with-a-dead-disk-counted-as-sound.md)
- [A store that was started once without `--s3` stopped all new rooms](a-store-without-its-s3-flag-stopped-all-new-rooms.md)
- [A surplus copy in a cell with zones](a-surplus-copy.md)
- [A track repeated a packet whose copies were dated far apart](a-track-repeated-a-late-copy.md)
- [Audio that was dated late kept its track late](a-track-stayed-late.md)
- [Stores that turned up with a last segment did not ask for a recovery](a-turned-up-last-segment-was-not-noticed.md)
- [`kiteline recover` with a typo in `--s3` replaced the catalog by an empty one](a-typo-in-recover-emptied-the-catalog.md)
- [A store did not notice that a whole shelf had vanished](a-vanished-shelf-was-never-noticed.md)
- [A void pack was deleted after a recovery had built on it](a-void-pack-was-deleted-after-its-adoption.md)
- [A store that was wiped while it ran said that it was whole](a-wiped-store-said-it-was-whole.md)
- [The catalog of an abandoned recovery outranked the real head](an-abandoned-recovery-outranked-the-ledger.md)
- [An early catalog was misread](an-early-catalog-was-misread.md)
- [An empty air log was taken for a lost one](an-empty-air-log-was-taken-for-a-lost-one.md)
- [Full disks stayed full](full-disks-stayed-full.md)
- [Many shelves stopped every cold start](many-shelves-stopped-every-cold-start.md)
- [Nothing backed off from an object store, and a failed refresh turned anonymous](object-stores-limits.md)
- [Packs of older formats that the bucket lost went unreported](old-packs-were-not-audited.md)
- [One bad bit in a backup kept deleted recordings on disk](one-bad-bit-in-a-backup.md)
- [One disk could count twice in a drain](one-disk-counted-twice-in-a-drain.md)
- [One part that a backup lacked made all of a room's tracks unavailable](one-lost-part-hid-every-track.md)
- [Packs that were copied into a running store went unnoticed](packs-copied-into-a-running-store-went-unnoticed.md)
- [Packs that turned up in S3 could not be recovered](packs-that-turned-up-in-s3-could-not-be-recovered.md)
- [Real stores that replace all the restored ones pass for ready](real-stores-pass-for-ready.md)
- [`kiteline recover` cut off what a serving ledger announced during its scan](recover-cut-off-what-a-serving-ledger-announced.md)
- [`kiteline recover` dropped announced parts whose bytes were on the stores](recover-dropped-the-last-announced-parts.md)
- [`kiteline recover` forgot a room that had no saved part](recover-forgot-a-room-with-no-part.md)
- [`kiteline recover` did not report a lost part if a refused one had its number](recover-missed-a-lost-part-with-a-refused-twin.md)
- [`kiteline recover` went on without two stores, and without `--force`](recover-went-on-without-two-stores.md)
- [Requests that S3 never answered stretched an outage, and speech was lost](requests-that-s3-forgot.md)
- [S3 was taken to answer as an idle Ceph does](s3-was-taken-to-answer-as-ceph-does.md)
- [Stamps were written more often than some object stores allow](stamps-outran-an-object-stores-limit.md)
- [Stores that were restored under a living ledger were never whole](stores-restored-under-a-living-ledger.md)
- [Stores that turned up after a recovery were adopted silently](stores-that-turned-up-were-adopted-silently.md)
- [Tracks that turned up were nothing to recover](tracks-that-turned-up-were-not-recovered.md)
- [Two stores that were drained together waited for each other](two-drained-stores-waited-for-each-other.md)
- [Sound from two relays was shuffled in a track](two-relays-sound-was-shuffled-in-a-track.md)

## Edge

**Open**

- [An RTMP encoder that sent in bursts was left out of the feed](an-encoder-that-sent-bursts-was-left-out.md)

**Limits**

- [A recovery on S3 relied on the writers' clocks](a-recovery-on-s3-relied-on-a-clock.md)

**Closed**

- [A banned user went on watching a private room](a-ban-did-not-bind-the-edges.md)
- [A banned user could watch the recording, and a live room at an edge that had just started](a-ban-did-not-guard-the-recording.md)
- [A banned user still got the files that a plain cache held under their token](a-ban-missed-cached-files.md)
- [One blocked destination cost a lone edge's other restreams 11 s at a restart](a-blocked-destination-cost-other-restreams-frames.md)
- [A CDN could keep a live playlist](a-cdn-could-keep-a-live-playlist.md)
- [A crowd lost thumbnails in another cell](a-crowd-lost-thumbnails-in-another-cell.md)
- [Behind nginx, a download waited 60 s for a hung edge](a-download-waited-for-a-hung-edge.md)
- [A download through another cell waited a minute for a silent edge](a-far-download-waited-for-a-silent-edge.md)
- [A hung edge stopped the feed behind a cache](a-hung-edge-stopped-the-feed-behind-a-cache.md)
- [An edge that had been paused denied a recording](a-paused-edge-denied-a-recording.md)
- [A paused edge restreamed old frames](a-paused-edge-restreamed-old-frames.md)
- [A player's own query missed the cache](a-players-query-missed-the-cache.md)
- [An RTMP encoder's video from under `video_off` was saved, behind a queue](a-queued-encoders-paused-video-was-saved.md)
- [A later encoder's reconnect put the replaced one back on air](a-reconnect-brought-a-replaced-encoder-back.md)
- [After a recovery, no other cell's edge served the cell's recordings](a-recovered-cell-was-not-served-elsewhere.md)
- [A lone edge's restart skipped a restream that was behind](a-restart-skipped-a-restream-that-was-behind.md)
- [A restarted edge served a banned user](a-restarted-edge-served-a-banned-user.md)
- [A restream could reach the service's public addresses](a-restream-could-reach-the-services-public-addresses.md)
- [A restream took what its socket had queued for delivered](a-restream-took-queued-for-delivered.md)
- [A SIGTERM cut a restream](a-sigterm-cut-a-restream.md)
- [A slow thumbnail made nginx set a healthy edge aside](a-slow-thumbnail-set-an-edge-aside.md)
- [A stopping edge said that it was ready](a-stopping-edge-was-ready.md)
- [A thumbnail in a gap was "unavailable" for ever](a-thumbnail-in-a-gap-was-unavailable.md)
- [An edge kept a room late although its parts came on time](an-edge-kept-a-punctual-room-late.md)
- [An edge that could only get stayed out](an-edge-that-could-only-get-stayed-out.md)
- [A draining edge that had stood in stayed listed as up](an-edge-that-stood-in-stayed-up.md)
- [An edge's drain cut its encoders off](an-edges-drain-cut-its-encoders-off.md)
- [Behind Varnish, an edge's restart made the count of viewers 0](an-edges-restart-zeroed-the-viewers.md)
- [Another cell's edge denied a segment that had been announced](another-cells-edge-shared-an-old-404.md)
- [A playlist's dates ran backward with no discontinuity](dates-ran-backward-unmarked.md)
- [Devices that bend FLV's rules were dropped](devices-that-bend-flv-were-dropped.md)
- [Edges served a recording after its deletion was acknowledged](edges-served-a-deleted-recording.md)
- [FFmpeg 9 could not open a live main.m3u8](ffmpeg-9-refused-a-live-main-playlist.md)
- [An announced part was missing from the replay and the download](half-a-segment-missing-from-the-replay.md)
- [Legal RTMP was dropped](legal-rtmp-was-dropped.md)
- [Made-up requests got another cell's live feeds refused](made-up-rooms-of-another-cell.md)
- [nginx kept asking nodes that were unwell](nginx-kept-asking-unwell-nodes.md)
- [Replays at another cell's edge stalled its live feeds](replays-stalled-another-cells-live-feeds.md)
- [RTMP tracks whose timestamps started apart were withheld, or out of step](rtmp-tracks-that-started-apart.md)
- [Shaka Player showed no live frame](shaka-showed-no-live-frame.md)
- [An RTMP encoder whose sound comes in large pieces is only in its track](sound-in-large-pieces-is-not-mixed.md)
- [Unread downloads kept the next one waiting](unread-downloads-kept-the-next-one-waiting.md)
- [Each unread download made Varnish hold a whole recording](varnish-held-unread-downloads.md)
- [Viewers who kept coming kept an old way to another cell in use](viewers-kept-an-old-upstream-in-use.md)
- [Viewers were miscounted](viewers-were-miscounted.md)

## Clients

**Open**

- [A Go speaker that restarts before it has claimed a role cannot join again](a-go-speaker-loses-its-secret.md)
- [An image that needs over 25 s to upload fails in the Go client](a-long-upload-still-starves-itself.md)
- [Over HTTP/2, a player on a narrow link froze and never fell back to sound](a-player-froze-on-a-narrow-link.md)
- [On full cores, viewers never showed the current picture](viewers-on-full-cores-fell-behind.md)

**Closed**

- [A busy page lost a replay's last timed message](a-busy-page-lost-the-last-timed-message.md)
- [A change between picture and sound alone repeated messages, or never came](a-change-of-tracks-upset-the-player.md)
- [A JavaScript client began at a node that did not exist](a-client-began-at-a-node-that-did-not-exist.md)
- [A download was an empty 200 where fetch cannot stream](a-download-was-empty-where-fetch-cannot-stream.md)
- [One failed renewal ended the players](a-failed-renewal-ended-the-players.md)
- [The Go player took a failed renewal for the feed's end](a-failed-renewal-passed-for-the-end.md)
- [A Go speaker kept the devices of the client that it replaced](a-go-speaker-kept-an-earlier-clients-devices.md)
- [A Go speaker that never connected freed the seat of the client on air](a-go-speaker-that-never-connected-freed-the-seat.md)
- [A JavaScript download hung on a silent node](a-javascript-download-hung-on-a-silent-node.md)
- [Beside a dead edge, a pause delayed a first picture](a-late-first-picture-beside-a-dead-edge.md)
- [A leave died with its page](a-leave-died-with-its-page.md)
- [JavaScript calls failed while a control node hung behind a proxy](a-lone-url-was-never-asked-twice.md)
- [A new player fired the last room's timed messages](a-new-player-fired-the-last-rooms-messages.md)
- [A page that never connected hid the video of the client on air](a-page-that-never-connected-hid-the-video.md)
- [A pause of over 2 s left new viewers behind](a-pause-leaves-new-viewers-behind.md)
- [A paused player started by itself](a-paused-player-started-by-itself.md)
- [A picture that was turned off came back](a-picture-that-was-off-came-back.md)
- [A speaker with a platform still needed workers from blobs](a-platform-still-needed-blob-workers.md)
- [A player gives up at a proxy's 404](a-player-gives-up-at-a-proxys-404.md)
- [A player took its own change to sound for the viewer's pause](a-player-took-its-own-pause-for-the-viewers.md)
- [A player without Media Source Extensions stopped at its first token's expiry](a-player-without-mse-never-renewed-its-token.md)
- [A poster kept a video with no size at 360p](a-poster-kept-a-video-small.md)
- [The Go client took a proxy's refusal for the service's](a-proxys-refusal-was-final.md)
- [A Go speaker whose seat was taken over accepted speech for 12 s more](a-replaced-go-speaker-was-not-told.md)
- [The watch page's replay left out the segments that had failed in an outage](a-replay-skipped-segments.md)
- [A Go speaker that wrote nothing was deaf at the standby](a-silent-go-listener-was-deaf-at-the-standby.md)
- [A `Speaker` that had left took a seat, and never connected](a-speaker-that-had-left-took-a-seat.md)
- [A browser that joined a room with dead relays kept its seat](a-speaker-waited-for-dead-relays.md)
- [A speaker who left while joining went on air](a-speaker-who-left-while-joining-went-on-air.md)
- [A token function that never answered hung a player](a-token-function-hung-a-player.md)
- [A viewer who came late in a pause started over 4 s behind](a-viewer-who-came-late-in-a-pause.md)
- [A speaker gave up a working connection as unreachable](a-working-connection-was-given-up-as-unreachable.md)
- [The npm package's room kept its occupants after the end](an-ended-room-kept-its-occupants.md)
- [An undrawn canvas passed for a broken frame](an-undrawn-canvas-passed-for-a-broken-frame.md)
- [An upload on a slow link starved itself](an-upload-starved-itself.md)
- [A browser that changed network was off the air for 17 to 30 s](browser-changes-network.md)
- [After a change to a slow network, a browser never came back](browser-never-back-on-a-slow-network.md)
- [The JavaScript client waited 3 s for each dead control node](browser-waits-for-a-dead-cell.md)
- [Firefox's tiles stayed dark after a connection had failed](firefox-tiles-stay-dark.md)
- [The Go clients stayed on a dead HTTPS connection](go-clients-stayed-on-a-dead-https-connection.md)
- [The Go speaker's frames repeated at a change of relay](go-frames-repeated-at-a-move.md)
- [Browsers played a kicked speaker under the next guest's name](kicked-speaker-played-as-the-next.md)
- [Without MediaSource, the page said LIVE over a frozen picture](live-over-a-frozen-picture.md)
- [A proxy's error in JSON ended a speaker](proxys-error-ends-a-speaker.md)
- [A browser that had been suspended was silent in the feed for seconds](silent-after-waking.md)
- [Small faults of the pages and the JavaScript client](small-faults-of-the-pages-and-the-client.md)
- [The Go player hung at a lost part](the-go-player-hung-at-a-lost-part.md)
- [The JavaScript client repeated an old unmute after a sleep](the-javascript-client-repeated-a-change.md)
- [The lobby said that a guest would not be seen, and put them on air](the-lobby-put-a-guest-on-air-unwarned.md)
- [A browser without signaling played a seat's next speaker under the last one's name](the-next-speaker-played-under-the-last-name.md)
- [The pages do not load under a public URL with a path](the-pages-ignore-a-public-urls-path.md)
- [The pages misled, or gave bare words](the-pages-misled-or-gave-bare-words.md)
- [Our player fell over 4 s behind, with no stall, on a host that stole its cores](the-player-fell-behind-on-a-host-that-stole.md)
- [The studio came back with a token that had been replaced](the-studio-forgot-its-renewed-token.md)
- [The studio forgot switches and names, and ignored a new link](the-studio-forgot-switches-names-and-links.md)
- [The studio lost signaling once all its control nodes had been replaced](the-studio-outlived-its-control-nodes.md)
- [The studio took "Turn microphone off" for "on" while a device was opening](the-studio-took-off-for-on.md)
- [A control node's watch page said that there was no such room](the-watch-page-of-a-control-node.md)
- [The watch page went backward after an outage](the-watch-page-went-backward.md)
- [A speaker whose token had expired was lost with their control node](token-expires-on-air.md)

## Operation

**Open**

- [A drained node's process stays for as long as its disk hangs](a-drained-process-stays-on-a-hung-disk.md)

**Closed**

- [A dead disk left the status](a-dead-disk-left-the-status.md)
- [A displaced node stayed out after its namesake was stopped](a-displaced-node-never-returned.md)
- [A live member could not be replaced under its name](a-members-successor-was-refused-its-name.md)
- [A recovery took the bucket of another cell](a-recovery-took-another-cells-bucket.md)
- [Only a log line showed that a relay's disk took no speech](a-relays-disk-was-not-watched.md)
- [A rotation with a repeated or missed step kept the old secret](a-rotation-kept-the-old-secret.md)
- [A rotation replaced the secret's link](a-rotation-replaced-the-secrets-link.md)
- [A rotation of the secret took every speaker off the air](a-rotation-took-speakers-off-the-air.md)
- [The stores' retention in a shared config became each created room's own](a-shared-config-gave-rooms-a-retention.md)
- [On S3 a store's death paged "Feeds hold", and a dead webhook receiver paged nobody](alerts-paged-for-a-store-on-s3.md)
- [An outage paged nobody](an-outage-paged-nobody.md)
- [`--config` silently dropped every key with a hyphen](config-keys-were-dropped.md)
- [Edges that could not reach the stores paged nobody](edges-without-stores-paged-nobody.md)
- [nginx turned a rolling restart into an outage of the API](nginx-banned-every-control-node.md)
- [No alert pages for rooms that no mixer takes](no-alert-for-rooms-with-no-mixer.md)
- [A node said that it was ready before its public port served](ready-before-the-public-port.md)
- [An upgrade of the chart could stop two stores or control nodes at once](the-chart-could-stop-two-nodes-at-once.md)
- [The compose file lost the stand-ins' folders](the-compose-file-lost-the-stand-ins-folders.md)
- [The format did not rise with what was stored](the-format-did-not-rise.md)
- [The status takes any node that sends heartbeats for a working one](the-status-trusts-heartbeats.md)
- [Three instructions failed as written](three-runbooks-failed-as-written.md)
- [Builds that misread each other had the same format](two-builds-shared-one-format.md)
- [Typed files were misread](typed-files-were-misread.md)
- [`kiteline up --cells 2` on S3 started only once](up-gave-two-cells-one-prefix.md)
- [`kiteline up` gave up with a full store, or with an added node that was off](up-gave-up-on-a-full-disk.md)

## Tests

**Open**

- [Frames that only a cut-off relay took for on air were counted as lost](frames-that-only-a-cut-off-relay-took-for-on-air.md)
- [The lab dates an unanswered mute too early](the-lab-dates-an-unanswered-mute-early.md)
- [The lab gave a signal to the wrong request](the-lab-gave-a-signal-to-the-wrong-request.md)
- [Two stalls that did not recur](two-stalls-that-did-not-recur.md)
- [The lab took a freed seat for a broken order, and what else the large runs left open](what-the-large-runs-left-open.md)

**Closed**

- [The test of a drain beside a full store failed under load](a-drain-test-ran-no-auditor.md)
- [A lab that lagged hid breaches that no fault excuses](a-lagging-lab-hid-breaches.md)
- [A test charged a costly camera for the rest of its room](a-test-charged-a-camera-for-its-room.md)
- [A test read a recording before the stores had rejoined](a-test-read-before-the-stores-had-rejoined.md)
- [A test's receiver refused lawful retries](a-test-receiver-refused-lawful-retries.md)
- [A test took the frames around a room's end for a leak](a-test-took-a-rooms-end-for-a-leak.md)
- [A test's lossless link lost and queued packets](a-tests-link-lost-and-queued-packets.md)
- [A test's short wait for lost stores also covered a ledger's start](a-tests-short-wait-covered-a-ledgers-start.md)
- [A test heard a kicked speaker who was not there](click-heard-as-a-kicked-speaker.md)
- [Four tests of the speakers' path had been made easier](tests-that-were-made-easier.md)
- [The browsers' benchmark wanted another test's port](the-benchmark-took-another-tests-port.md)
- [The lab took what was mixed after its restart for lost](the-lab-did-not-read-late-feeds.md)
- [The lab's `kept` excused all that was sent to a dead relay, however long after its death](the-lab-excused-a-dead-connection-for-good.md)
- [The lab expected frames from a speaker who sent none](the-lab-expected-frames-from-a-silent-speaker.md)
- [The lab gave up on feeds that were still growing](the-lab-gave-up-on-growing-feeds.md)
- [The lab missed the mutant `no-seat-compare`](the-lab-misses-a-mutant.md)
- [The race detector crashed in virtual time](the-race-detector-crashed-in-virtual-time.md)
- [The simulated mixer hid its starvation](the-simulated-mixer-hid-its-starvation.md)
- [The simulation did not check that speech is kept](the-simulation-did-not-check-kept.md)
- [Two packages' tests wanted the same port](two-packages-tests-shared-a-port.md)
