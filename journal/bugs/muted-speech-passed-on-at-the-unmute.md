# What was said under a mute reached the others at the unmute

**Found by** a tester of the speakers' path.

**How it showed.** With 400 ms of delay each way, 280 ms of muted speech reached a listener. So did 100 ms on a link that was slow only upward, and 320 ms from an encoder.

**Cause.** The relay compared the unmute with its best estimate of the capture time, even where that had no lower bound.

**Fix.** It compares it with the earliest possible capture: the stamp's lower bound, and at least an RTT before the upper one. For a sender that echoes nothing the handshake's length, up to 1 s, stands for the RTT.

**Cost.** A sender that talks on through an unmute loses up to one downlink delay more, and an encoder up to its handshake's length. A client must take its keyframe 50 ms after it hears of the unmute, not after the change, so `TestAnUnmutesKeyframeIsTakenOnceTheRelayWillKeepIt` now wants that later frame on a long path.

**Test.** `TestNothingSaidWhileMutedIsForwarded` in internal/relay.

`TestREDCarriesNoAudioFromAMuteIntoTheUnmute` fails at 135 of 600 other seeds, and that is no leak: none let a muted packet through. All miss only its floor, that the listener gets a quarter of the packets.
Half of them are muted, and this rule takes an RTT off each spell of 20 to 400 ms, so a quarter is about the mean.

**Role.** Relay.
