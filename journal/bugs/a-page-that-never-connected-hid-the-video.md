# A page that never connected hid the video of the client on air

**Found by** a tester of the clients.

**How it showed.** A host was on air. Their link was opened on a machine with no camera, which could not reach the relays. From then on the recording had no picture of the host.

**Cause.** The second page announced `video_off` as it joined, and nothing undid that.

**Fix.** A client that finds its seat taken announces its devices only once it has connected. A client that hears of another's change to its devices says its own again, which takes the seat back if it is still connected 10 s later.
That mends what an encoder that never connects has set.

**Cost.** After a reload, the room learns of the devices when the page has connected, and not when it has joined.

**Test.** `TestClientsThatNeverConnectLeaveTheSeatAsItWas` in e2e.

**Role.** Clients.
