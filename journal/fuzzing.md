# What did five minutes of fuzzing each parser find?

Nothing. `scripts/fuzz 5m` ran each of twenty targets for five minutes with one worker, at commit 86fab2d, at low
priority on a busy machine. A twenty-first, FuzzFrames, was written and run later. No input crashed a parser or broke a target's check.

That is weaker than it sounds where a target is slow: those that drive a whole relay or decode a whole part got through few
inputs. OpenH264 itself is not fuzzed here. We assume that it can be crashed, and test that a crash costs one tile.

| package | target | inputs |
|---|---|---|
| `api` | FuzzSignals | 510,719 |
| `control` | FuzzRequests | 1,104,850 |
| `edge` | FuzzParseName | 883,456 |
| `edge` | FuzzPlainRequestsEndWhereNetHTTPSays | 987,995 |
| `feed` | FuzzHead | 3,940,270 |
| `lab/viewer` | FuzzAnswer | 2,249,898 |
| `lab/viewer` | FuzzListing | 2,732,982 |
| `media/real` | FuzzDecode | 418,594 |
| `media/synthetic` | FuzzDecoders | 170,931 |
| `media/synthetic` | FuzzReader | 60,849 |
| `mixer/align` | FuzzReceive | 2,001,050 |
| `relay` | FuzzSpeaker | 102,178 |
| `rtc` | FuzzDatagram | 1,936,506 |
| `rtc` | FuzzFrames | 3,000,433 |
| `rtc` | FuzzMessages | 2,170,041 |
| `rtc` | FuzzOffer | 894,072 |
| `rtc` | FuzzPackets | 1,724,129 |
| `store/bucket` | FuzzWire | 1,282,812 |
| `store/pack` | FuzzPack | 4,900,274 |
| `token` | FuzzCheck | 5,285,048 |
| `trunk` | FuzzWire | 2,410,050 |
