# A talk spurt that ended within a stall lay seconds late in its track

**Found by** an independent check of the tracks' times in `tunnels.yaml`.

**How it showed.** 14 of 160 guests with stalling links had 1 to 22 audio packets 0.6 to 4.4 s late in their tracks.

**Cause.** The guest had moved to the standby, and fell silent before that connection's first sender report. So those packets had no time on the sender's clock, and no later packet followed them. A mixer could only date them by their arrival.

**Fix.** When the report comes, the relay logs the spurt's last packet again, with the time that the report implies. A mixer or a store then places it by the sender's clock, and the rest of the spurt by that packet. In the test the spurt lay 4.1 s late, and now lies within 0.1 s. `tunnels.yaml` was not run again for this.

**The second fix.** The report had to reach the relay within about a third of a second of the spurt, before the mixer had saved it. With 2 or 4 ms between the backlog's packets the spurt still lay 4.2 to 4.4 s late in three of six cases, and with 6 to 10 ms it lay 4.6 to 4.9 s late in all nine.
A mixer now keeps an unmixed packet open for up to 3 s while neither it nor any later packet of its flow has bounds or a time on the sender's clock. It already waited as long for packets whose timestamps may have stood still. All nine cases now lie within 0.1 s.

**Cost.** Those packets hold their source's offset back meanwhile, so the relays may sync them. A sender that sends no report still gives nothing to go by.

**Tests.** `TestATalkSpurtThatEndsInAStallLiesInItsPlace` and `TestATalkSpurtThatEndsInAStallLiesInItsPlaceAfterASlowDrain`.

**Role.** Relay.
