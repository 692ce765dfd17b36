# An image that needs over 25 s to upload fails in the Go client

**Found by** an independent test of [the earlier fix](an-upload-starved-itself.md).

**How it showed.** One POST of 6 MB at 2 Mbit/s got its 201 after 27 s, and `UploadImage` failed after 30 s.

**Cause.** A second try begins after 20 s even beside one that is on pace, and takes half of the link.

**Not fixed.** Buffers make a try to a slow node seem on pace too, and that one needs the second try. The client cannot tell the two apart.

**Test.** `TestAnUploadThatNeedsMostOfItsTimeIsNotStarvedByASecondTry` in internal/wire/api, which is expected to fail.

**Role.** Clients.
