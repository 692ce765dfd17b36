# A backlog was drawn as the room looked later

**Found by** an independent test of the clients.

**How it showed.** A guest shared a wide screen in a portrait room, and stopped while the only mixer was away for 8 s. The recording showed the 5 s before that as a camera: in a small tile, and cropped. If they had left, it also lacked their name.

**Cause.** The seats remembered who had been on air, and whose video. The layout, the featured speaker, the names and the kind of video came from the present seats alone.

**Fix.** A change of any of those leaves the look that it ends in the seats, with its time, until the saved feed has passed that. A part that ends over 300 ms before the change gets that look, so a live feed shows a change as soon as it did.
To put the name and the kind of video into each revocation would have missed a layout, a spotlight, and a switch between screen and camera.

**Cost.** The seats hold up to 16 looks, three of them with a layout. Past that, or if a node of format 7 rewrites the seats, a backlog gets a later look, as before. A name or a logo that is taken away now stays in the time before that.

**Test.** `TestABacklogIsDrawnAsTheRoomLookedAtItsTime`.
