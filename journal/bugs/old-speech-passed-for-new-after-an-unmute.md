# Two ways in which old speech passed for new after an unmute

## A queue that stood for minutes

**How it showed.** A test of [each packet's slack](a-relay-missed-a-return.md) found packets that were older than their relay allowed, by 1 ms more each second.

**Cause.** For an encoder that answers nothing, a standing queue is taken for a slip of its timestamps, and an unmute does not count that slip. But the offset without it was allowed to drift like any other, and so caught up.
Behind a queue of 2 s that had stood for four minutes, a listener got 180 ms of muted speech.

**Fix.** It does not drift while a slip is assumed. **Cost:** such an encoder's true slip now delays each of its later unmutes, where it used to be forgiven at 1 ms a second.

**Test.** `TestAQueueThatHasStoodForMinutesLetsOutNoMutedSpeech`.

## A sender that stalled

**How it showed.** On starved cores, the audit's `shows-cells` found 0.42 s of backstage sound in a track, which itself dated it before the `on_stage`. The sender had stalled for 1.2 s, and then sent it all.

**Cause.** We infer that they were [a connection's first frames, which a round trip had overtaken](../../docs/limits.md#a-round-trip-that-overtakes-a-connections-first-frames-has-them-mixed-late). The relay cannot tell when they come, but the packets behind them do.

**Fix.** The mixer saves no packet from the 3 s after a return that later ones date before both the return and its own stamp. Listeners have heard it by then, and a relay that hands it in does not look back. The drill's case was not reproduced.

**Test.** `TestSpeechThatLaterPacketsShowToPrecedeAnUnmuteIsNotSaved`.

**Role.** Relay.
