# Ordinary senders could not get on air

Only browsers, pion and GStreamer had been run against a relay. FFmpeg 9 and libdatachannel, which is OBS's library, found these.

| how it showed | cause | fix | test |
|---|---|---|---|
| FFmpeg connected, and the feed was empty | Each DTLS datagram was sent twice. One that reaches FFmpeg after its handshake stalls it for good. A retransmission after 200 ms would do the same on a long path | An encoder gets one copy, and a retransmission after 1.2 s | `TestAnEncoderOnALongPath...`, `TestEveryWordOfARealShow...` |
| "x509: negative serial number" | Go refuses those since 1.23 | `godebug` in go.mod | `TestACertificateMayHaveANegativeSerialNumber` |
| A P-384 certificate failed the handshake | We offered only P-256 | Both are offered | by hand, with FFmpeg |
| Chromium refused the answer to an offer that began with an inactive section | We rejected the section whose transport the BUNDLE shares | It is accepted as inactive. So is a data channel there | `TestEncodersOffers` |
| A relay on 0.0.0.0 was reached at its second address only by TCP | Replies left from the first | They leave from the address that was asked | `TestAReplyLeavesFromTheAddressThatWasAsked` |
| (read, not run) libjuice before 1.7.5 refuses our checks | It takes a tie-breaker of 0 for none | 1 | `TestACheckersRequestsAreAnswered` |
| libdatachannel went on sending to an ended room | Nothing of DTLS was kept to say so with | A sealed close_notify is kept | `TestEveryWordOfARealShow...` |
| Shedding could drop audio | GRO appends it to a batch of video, and the filter sees the first header | A relay's socket has no GRO | `TestAudioInABatchOfVideoIsNotShedWithIt` |
| (read, not run) OBS does not start with four layers | The answer had three | Four | `TestEachOfFourLayers...` |

## Wrong guesses

- **One copy of everything** made FFmpeg's join take 1.2 s longer: it discards the first ClientHello. The first datagram is doubled again, which is harmless since the handshake cannot have ended.
- **A close_notify for every encoder** hung FFmpeg for good, where it otherwise exits within 30 s. It now goes only to those that answer ICE checks.
- **Turning GRO off only while shedding** was rejected unbuilt: batches that are already queued would be read without their segment size. No speaker in the lab sends batches, so GRO gained nothing there. It was not measured on a real card.
- **Four layers** exposed a bug. The states of a stream's layers were shifted in time as if they were packets. Three are shorter than a record's header, and four are not.
- **Clicks in FFmpeg's sound**, twice a second, looked like ours. Its timestamps ran 5% fast, which FFmpeg 9 does with `-re` on two inputs. With `-re` on one there was one click in 12 s, and with `-readrate_catchup 1` none.

The mixer also loads FFmpeg 8 and 9 now. `pict_type` has moved there, and with the old offset 9 made no forced keyframe. 9 passed the engine's tests of composition, colour, shape and refresh. 8 was not run.

## The show's first oracle was wrong

`TestEveryWordOfARealShow...` first had the browsers listen by Web Audio, and wanted each word that they noticed to be whole in the recording. It failed on a loaded machine.
Firefox's Web Audio needs a mock sound card there, whose clock ran at 75 to 81% of real time, so it was rightly mixed late. And whole tracks showed that a starved browser sends some words
at 0.6 of their energy. The listener is now a stock PeerConnection at the standby. Each packet that it got must be in the saved track byte for byte, or its share of the word in the feed.

**Role.** Relay.
