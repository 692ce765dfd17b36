# Legal RTMP was dropped

**Found by** independent tests of libraries and of encoders, and a review of the design.

**How it showed.** Video with two PPS or over 50 NAL units was in neither feed nor track. AAC in `5.1(side)`, or a chunk stream from 64 on, ended the stream. The sender was blamed, or nothing was shown.

**Cause.** Each library handles a subset. Pion's payloader keeps one PPS, mediacommon reads 50 units, and mp4ff only lengths of four bytes. Our ADTS dropped the program config.
gortmplib refuses long chunk stream ids, dates and long strings, mistimes a bare chunk after a full one, and needs the extended timestamp in every chunk.
Besides, the RTMP reader and the viewers' lane ran outside any `recover`.

**Fix.** internal/rtmp reads chunks, aggregates and AMF0 itself, and takes H.264 and AAC in enhanced RTMP. internal/media/avc splits frames and aggregates units, for `Speaker.WriteVideo` too, and repeats all sets in force with each keyframe.
The program config opens each ADTS frame. Broken framing shows as a problem. A panic in either goroutine ends only its connection; no input that causes one is known.

**Cost.** About 350 lines of parsers. A peer may use 1,024 chunk streams. AAC other than LC and HE, or with frames of 960 samples, is refused as `unsupported`.

**Test.** `TestAnyLegalFramingIsRead` and `TestACommandMayHaveAnyTypeOfValue` in internal/rtmp, `TestEveryUnitOfLegalH264IsCarried` and `TestAPanicInAReaderEndsOnlyItsSession` in internal/rtmp/ingest, `TestAPanicInTheLaneEndsOnlyItsConnection` in internal/edge, and `TestAnRTMPEncodersAACMayHaveAProgramConfig` in e2e.

**Role.** Edge.
