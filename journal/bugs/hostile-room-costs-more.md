# A hostile room could cost 24 times its price, and admission did not know

**Found by** the project's own benchmark.

**How it showed.** Nine speakers who sent 500 audio packets a second, of ever new sizes, took 0.12 to 0.15 cores of a relay. One hostile camera took a real room to 0.8 cores of a mixer, where it is priced at 0.23.
Admission went on opening rooms until most nodes ran late.

**Cause.** The limits must admit honest cameras, so they are far above the prices, and admission knew only the prices.

**Fix.** A speaker's audio is held to 125 frames a second, which leaves 0.05 cores. For the rest, relays and mixers meter each room, and their heartbeats have the sum of what rooms cost beyond one and a half times their price.
Admission adds that CPU and traffic to what is booked, for rooms and for guests. A relay that is late withholds such rooms' video first, so they cannot take the others' in a cell that was already full.

[Measured CPU once bent admission](../admission.md#side-a-a-price-corrected-by-measured-cpu), so a relay counts datagrams, bytes and GSO batches, and a mixer packets and frames. Only a codec is timed, by its CPU time for each second of feed.
Starvation, a short tick and catching up change none of these, and an average over 5 s hides handshakes and replays.

| a room of nine on a relay, priced at 9.6 millicores | counted | measured |
|---|---|---|
| standard, at 5% loss | 10.0 to 10.7 | |
| all talking at once | 15.5 to 16.0 | |
| audio of growing sizes | 46 | 57 |
| NACKs | 37 | 35 to 44 |
| RED | 28 | 23 to 27 |
| tiny keyframes | 44 | 18 to 21, without reading the socket or writing a trunk |

Datagrams that are dropped unread are not counted, since any stranger can send those.

**What was left.** On a mixer nothing gives way, so cameras that turn dear after the cell has filled use up its reserve. No fixed limit can be near the price: an honest 1080p camera needs up to four times that.
A limit that tightens while the mixer is full, or a lower priority for a dear room's codec, was untried. [An allowance for each room](../allowance.md) has since closed that.

**Cost.** Opus frames of under 10 ms are no longer carried. A heartbeat has one more field. Honest rooms count too: nine who all talk on links that lose 15% take 1.8 rooms' place, and are the first to lose video on a late relay.

**Test.** `TestAFloodOfAudioIsNotPassedOn`, `TestAHostileRoomCostsAboutWhatAdmissionCounts` and `TestACostlyRoomLosesItsVideoFirst` in internal/relay, `TestOnlyACostlyRoomHasAnExcess` in internal/mixer, and `TestWhatLimitsAdmission`.
`TestAHostileRoomCostsAboutItsPrice` in internal/relay and `TestACameraIsHeldToAboutItsPrice` in internal/media/real were expected to fail until then.

**Role.** Relay.
