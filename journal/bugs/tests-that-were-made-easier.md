# Four tests of the speakers' path had been made easier

**Found by** a review of the fault tests.

**How it showed.** After failures, Chromium's FEC was counted only from each slot's third keyframe, Firefox's top layer was no longer wanted, the capped downlink got a lighter camera, and a second keyframe request was given 1.7 s in place of 1.

**Cause.** The first stepped round [the lost first GOP](first-gop-lost-in-chromium.md). Why the next two failed is not known; both are slow on shared cores. The last [cannot be had](../keyframe-requests.md).

**Fix.** Each strict form is back beside the easier one. The first two pass. The busy camera passed three runs of three, but took up to 33 s of its minute, so it is marked as failing by chance. The last is expected to fail.

**Cost.** About two minutes of tests.

**Test.** `TestChromiumRecoversVideoFromFECFromTheJoinOn`, `TestFirefoxsTopLayerReachesAListener` and `TestBrowsersGetTheLayerOfABusyCameraThatTheirDownlinkCarries` in e2e; `TestAfterASwapASecondRequestTakesUnderASecond` in internal/relay.

**Role.** Tests.
