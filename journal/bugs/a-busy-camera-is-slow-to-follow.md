# A busy camera's picture can be slow to follow a listener's link (open)

**Found by** a review of [tests that were made easier](tests-that-were-made-easier.md).

**How it shows.** With a camera of noise, two listeners need 15 to 25 s for 30 frames of the right layer, with or without a cap.

**Cause.** It is mostly the sender's encoder, as its `getStats` show. At 360p it is at a quantizer of 106 throughout, a frame still takes about 140 kbit, and the layer may have 350 kbit/s. So it makes 2 to 3 frames a second, and 30 take over 10 s.
The relay had a listener on the lower layer 2 to 3 s after the cap, and on the higher about 9 s after its end.

**Attempt.** Our client's keyframe every 2 s takes a good part of those bits, so we turned it off. The encoder still made 2 to 3 frames a second, and the three steps took 16, 24 and 21 s, against 15, 15 and 21. We undid it.
More bits would not fit the listener's cap.

At that rate a layer is often silent for over 300 ms, and a slot seemed to change layer for that alone. We let a layer be silent for twice its own recent gaps, up to 1 s. The steps took 13, 11 and 18 s, against 13, 28 and 18, in one run each.
That is within what the middle step has differed by, and adds no frames, so we did not keep it.

**Test.** `TestBrowsersGetTheLayerOfABusyCameraThatTheirDownlinkCarries` in e2e, expected to fail by chance.

**Role.** Relay.
