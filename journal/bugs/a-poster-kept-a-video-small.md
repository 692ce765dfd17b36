# A poster kept a video with no size at 360p

**Found by** an independent test of the clients, in Chromium.

**How it showed.** A `<video>` with no width, whose poster was the room's thumbnail, stayed at 360p on a perfect link.

**Cause.** The player takes a width that differs from the picture's for the element's own. The poster's 640 pixels passed for that, and the first rendition is as wide.

**Fix.** No width is noted while a poster is shown.

**Cost.** A small element with a poster has no limit until it begins to play.

**Test.** "the width of a poster does not pass for the element's own", in `web/test/size.js`.

**Role.** Clients.
