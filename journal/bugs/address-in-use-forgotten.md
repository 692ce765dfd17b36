# With five ICE addresses, the relay forgot the one in use

**Found by** a tester of the speakers' path.

**How it showed.** A Chromium with five interfaces had gaps of 2 s every 26 s.

**Cause.** The relay kept four addresses, and evicted the first, which carried the media.

**Fix.** It evicts the one that was checked longest ago, and never the one in use.

**Cost.** None.

**Test.** `TestChecksFromOtherAddressesKeepTheOneInUse` in e2e.

**Role.** Relay.
