# A talk spurt that ended within a stall lay seconds late in its track

**Found by** an independent check of the tracks' times in `tunnels.yaml`.

**How it showed.** 14 of 160 guests with stalling links had 1 to 22 audio packets 0.6 to 4.4 s late in their tracks.

**Cause.** The guest had moved to the standby, and fell silent before that connection's first sender report. So those packets had no time on the sender's clock, and no later packet followed them. A mixer could only date them by their arrival.

**Fix.** When the report comes, the relay logs the spurt's last packet again, with the time that the report implies. A mixer or a store then places it by the sender's clock, and the rest of the spurt by that packet. In the test the spurt lay 4.1 s late, and now lies within 0.1 s. `tunnels.yaml` was not run again for this.

**What is left.** The report has to reach the relay within about a third of a second of the spurt, before the mixer has saved it. A slow drain can take longer, which is an open known issue. We tried the test's stall with reports 0.3, 1 and 3 s after the spurt. With up to 1 ms between the backlog's packets, the spurt lay within 2 ms of its place. With 2 or 4 ms it lay 4.2 to 4.4 s late in three of six cases, and with 6 to 10 ms it lay 4.6 to 4.9 s late in all nine. No packet was lost. A sender that sends no report gives nothing to go by.

**Tests.** `TestATalkSpurtThatEndsInAStallLiesInItsPlace`. `TestATalkSpurtThatEndsInAStallLiesInItsPlaceAfterASlowDrain` is expected to fail: with 6 ms between packets the spurt is 4.55 s off, and the bound is 4.7 s.
