# How does a browser seek in an hour's download? By a plain MP4's index, made from the feed's

**The rule.** `recording.mp4` is a `moov` with full sample tables, and one `mdat` that holds the parts unchanged. A mixer writes each
part's sample table into the index page that holds its Ref, so an edge makes the `moov` from the pages that it read anyway.
A feed whose head has no `Bytes` is from formats 1 to 5, and its file keeps its bytes.

## The problem

The file was the initialization section and the parts, with no duration or index. Firefox took what it had fetched for the whole,
and Chromium read all of it before it would start.

## Options

Only the last was built. The rest were judged from what we know of the demuxers, and were not measured.

| option | why not |
|---|---|
| `mehd`, and a `sidx` of segments | FFmpeg, which Chromium uses, expects one fragment for each entry, and a segment has two. Firefox walks the fragments up to the target. |
| a `sidx` of parts | Half of the entries have no keyframe. |
| sample tables from the parts themselves | A store checks the CRC of all that it sends, so there is no read of a part's header alone. Opening an hour would read 362 MB. |
| sample tables in the head | The ledger would take up to 16 more of them in every commit. |
| **sample tables in the index pages** | It costs 59 bytes for a synthetic part of 72,352, and no further read. |

A mixer knows only the tables of the parts that it committed. For the others, and for those still in the head, the edge reads the part:
at most 16 or so at the end, and as many for each change of mixer.

## Figures

An hour of the standard synthetic profile, 362 MB, from a file server that sent at most 100 Mbit/s, with the edge's own code for the header.
One run each, on a busy machine. The `moov` has 1.0 MB.

| | before | now: the length | a seek to 3,000.7 s |
|---|---|---|---|
| Firefox | says 0.47 s, and seeks no further | 179 ms, 1.7 MB | 80 ms, 0.9 MB |
| Chromium | no length after 12 s and 117 MB | 170 ms, 1.3 MB | 125 ms, 1.3 MB |

## A file that grows

A browser asks for later ranges by the index that it first read. A header of the exact size would move every sample each second. So the
header is padded to 64 KiB times a power of 8: 4 MiB for that hour, or 1.2%. The samples still move at each step, which at that rate
comes after about 4 minutes, 31 minutes and 4 hours. A redirect to a URL that names the length would avoid that, but `curl` follows none by default.

## Reading ahead

With 150 ms for each read, in virtual time, an hour opens in 7.4 s and downloads in 129 s. One part at a time would take 18 minutes (calculated).
A download reads as many parts ahead as it has gone through in order, up to 8, so a short range still costs one part.
A bundled part costs the first opening one more read, of its table of tracks; that hour had none.

## A mistake

The first read-ahead waited on a `sync.Once`. Virtual time does not pass while a goroutine waits for a mutex, so the tests hung. It now waits on a channel.
