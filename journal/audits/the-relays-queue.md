# An independent check of the relay's queue

The check read `internal/relay/onair`, its callers, and each existing test that the change of 6b224cdc had altered. It then tried the queue together with a mixer's own verdicts, which the relay's random shows do not reach.

## What was run

`TestNoRandomShowLosesOrLeaksAFrameOnItsWayThroughAMixer` plays fresh seeds, and adds a final kick and pauses of the camera. It feeds both relays' packets to a mixer's keeper, with seats that are dated as control dates them.

| build | shows | leaks into the track | losses |
|---|---|---|---|
| 6b224cdc | 800 | none | Two shows lost 1 and 34 frames of on-air audio at the relay. Four split a frame between the track and the quarantine. |
| with cbcda616, and the reader that completes split frames | 2,000 | none | none; both earlier seeds pass |

The stricter lab passed `small-steady.yaml`, and `kept` and `absent` held in `small-backstage.yaml`. `small-stalls.yaml` broke the new clause of `kept` in four of six runs, on a busy machine.
In the run that we traced, a stall ended 1.07 s after the room's end, and its first 8 packets reached the relay and were never judged by a mixer or a store.
The lab had killed the cell within 0.3 s of them, which the clause excuses by its definition. The relay has since been made to let such a backlog out as it comes.

Not tried: news that reaches a relay late, a relay that is cut off, a relay's death with a full queue, and simulcast.

## The altered tests

- Every demand that nothing leaks is as strict as before, and two that were expected to fail now must pass.
- Each expected loss became a demand that the track and the quarantine together have every packet.
- **Four tests are weaker for a client that gives no name.** In them, speech that used to be demanded on air may now be in the quarantine: `leaveHeldPacketsBehind`, the slow drains, `cutBacklogShort` and `hangUpAfterAReturn`.
  That is the intended price of no longer matching nameless clients by their address. Named clients keep the old demand.
- Two tests of deleted code are gone. The bound on the queue's memory has a new test, and `seat.onAir` no longer exists.
