# The pages misled, or gave bare words

**Found by** an independent test of the pages, as a new user.

**How it showed.** A moderator without a seat could not be demoted, and "Make host" did not say that its guest was disconnected. An asker was told that the host had no seat when the show ended. Download left the page if the recording was deleted.
Tracks of leftovers were offered as each speaker's own media. Nobody was told of a new role. "Back 10 seconds" did nothing without MediaSource. By reading, the status page took a feed that did not answer for a healthy one.

**Cause.** Each was a case that its page did not handle. The last compared NaN with a limit.

**Fix.** Each case has its words or its control. "Back 10 seconds" is offered only where the browser has those seconds.

**Cost.** One more request before a download.

**Test.** `TestAHostCanDemoteAModeratorWhoHasNoSeat`, `TestAViewerIsToldOfTheEndAndOfADeletionAndStaysOnThePage` and `TestTheStatusPageCountsAFeedThatDoesNotAnswer`. `TestAViewerRewindsReturnsToLiveAndDownloads` rewinds in a Chromium without MediaSource. `TestAHostRunsAFullRoomFromAPhoneAndEndsItAfterLeaving` reads the words above whole tracks, and `TestThePagesRunAPrivateShowFromItsRehearsalToAHandOver` those above leftovers, of which it gives the page a made-up list.

**Role.** Clients.
