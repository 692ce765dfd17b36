# Unread downloads kept the next one waiting

**Found by** `TestUnreadDownloadsTakeNoMemoryOfVarnish`, once, when other programs kept its cores 98% busy.

**How it showed.** After 200 downloads that read nothing, an honest one of 2.7 MB took over 10 s.

**Cause.** Over HTTP/1, the kernel took up to 4 MB of a download from the edge before a write had to wait. So the edge read the whole recording from the stores for each client that read nothing, which is 530 MB in that test.
All downloads take turns at 16 reads, and on starved cores the honest one queued behind those. The kernel also held that memory, up to 500 MB for an edge's 128 downloads.

**Fix.** While a download lasts, its socket takes only 128 KB beyond TCP's window (`TCP_NOTSENT_LOWAT`), as HTTP/2 connections already did with 64 KB. Control's downloads of tracks share the code.
Bytes in flight do not count, so a long path is as fast as before.

**Cost.** Two system calls for each download, and a fast one wakes its writer more often. The test's CPU went from 31 to 28 s, in one run each.

**Test.** `TestAnUnreadDownloadTakesLittleFromItsHandler`, in which the handler made 3.9 MB without the fix. The failed run left no record, so that it had this cause is an inference.

**Role.** Edge.
