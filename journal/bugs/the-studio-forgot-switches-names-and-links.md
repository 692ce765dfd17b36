# The studio forgot switches and names, and ignored a new link

**Found by** an independent test of the pages, as a new user.

**How it showed.** A microphone and a camera that were off came on in a new tab. A name was lost in a reload after leaving. A new link in the same tab did nothing.

**Cause.** The switches were only in the storage of the tab. The name was only a placeholder, taken from the seat. A browser does not load a page again when only its fragment changes.

**Fix.** A new tab keeps off what this browser left off, or what the seat says is off. The tab's own name fills the field. Every page loads again when its fragment changes.

**Cost.** A device that was left off is off in the next show too. A seat whose camera failed is taken over with the camera off.

**Test.** `TestAGuestKeepsTheirNameAndSwitchesAndCanUseANewLink`.

**Role.** Clients.
