# A relay retransmitted a speaker over 1 s after their kick

**Found by** [a run of `main.yaml`](../runs/format-6.md#what-it-costs) on a busy host, which broke `absent`. We then ran 70 of its rooms with about ten times the seat changes, on four cores and on three.

**How it showed.** Four times, a relay sent one listener a frame 1.07 to 1.17 s after a kick or a mute was acknowledged. In the three that we read, the frame was captured before that, and had been missing at that listener. Our client discarded it.

**Cause.** An exit ends a speaker's streams, but a listener's slot still points at their packets. The relay answered NACKs for those, and a listener repeats a NACK for just over 1 s.

**Fix.** A packet of an ended stream is retransmitted only until it is 500 ms old. The two runs, repeated with the same seeds on a far busier machine, broke many limits of time and not `absent`.

**Cost.** A listener may lack a packet of a speaker's last words, if 500 ms did not repair it.

**Test.** `TestNACKsFetchNothingOfASpeakerSoonAfterTheirRevocation` in internal/relay.

**Again, for video alone.** A run of `extra/backstage.yaml` sent a frame 1.02 s after a `mute_video`, which ends no stream. That run's packets were not kept, but the test above
showed retransmissions after such a mute. The limit now holds for muted video too.

**Role.** Relay.
