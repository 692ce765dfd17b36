# Chromium lost a slot's first GOP

**Found by** a tester of the speakers' path.

**How it showed.** When a slot's first packet came 15 ms late, half of the slots sent two PLIs and lacked 11 to 53 frames.

**Cause.** Chromium discards the slices that overtake a stream's first SPS and PPS.

**Fix.** A stock client gets an H.264 slot's first packet 30 ms ahead of the rest. That changed which feedback a test lost, and showed that one lost message had twelve packets of every opening slot sent twice again. Now only the first two count as lost, and whatever the listener's very first message leaves out.

**Cost.** A slot's first picture is 30 ms later.

**Test.** `TestASlotsFirstGOPSurvivesReordering` in e2e.

**Role.** Relay.
