# Small faults of the pages and the JavaScript client

**Found by** independent tests of the pages and of the clients.

**How it showed.** A replaced device said ON AIR for up to 9 s. "The next guest comes as a moderator" stayed set. A second tap on "Back 10 seconds" hit "Back to live", and a second Enter on that rewound. `Service.room()` ignored the option `transport`. Download said nothing while the edges hung, and a double click saved twice.

**Cause.** A relay goes on answering a replaced client's ICE checks, and those counted as being connected. Nothing reset the choice. The new button wrapped into the old one's place, and handed it the focus. The room's `Control` was made with no options. The guard against double clicks covered buttons, and Download is a link.

**Fix.** A client is connected only while its relay sends it media or feedback, or has had under 2 s to begin. The choice is reset after a moderator's invitation. The buttons wrap upward, and the focus goes to their row. The transport is passed on. Download has the guard, and says that it is looking.

**Test.** `TestAHostCanDemoteAModeratorWhoHasNoSeat` and `TestAViewerRewindsReturnsToLiveAndDownloads` in e2e, the last test of web/test/failover.js, and "a service's rooms follow signaling over its transport" in web/test/service.js.

**Role.** Clients.
