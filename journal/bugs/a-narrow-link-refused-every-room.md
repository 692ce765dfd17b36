# A relay on a narrow link refused every room

**How it showed.** A test of [the allowance](../allowance.md) gave a relay `--link-mbps=10.5`. For 60 s every opening was told that rooms were opening too fast.

**Cause.** The limit on handshakes took the relays' spare CPU from their size, which is the least of what their cores and their link allow. A narrow link so looked like a sliver of a core.

**Fix.** It goes by the size that the cores alone allow. `TestANarrowLinkLeavesARelaysCoresForHandshakes` fails without that.

**Role.** Control.
