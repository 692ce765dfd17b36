# The codec's sandbox

**The rule:** `kitecodec` enters a seccomp allowlist before it reads a job, or does not run. The mixer treats what it says as a stranger's.
[security.md](../docs/operations/security.md#the-codecs-sandbox) says what that stops.

## The problem

The codec's process contained crashes, but ran as the mixer's user. An exploit of OpenH264 could read the secret, and so take the cell.

## The options

Only the last was built.

| | |
|---|---|
| Another user, or a chroot | Needs root. |
| User and network namespaces | Containers commonly forbid them. |
| Landlock | Needs a recent kernel, and covers only part of sockets and signals. |
| A seccomp allowlist, on all threads | Chosen. It needs no privileges, and stacks on a container's own filter. |

The list has 34 calls. Six cameras cost 0.23 cores under it on a busy machine, where [0.19](real-engine.md) was once measured without; we did not compare them in one run.
Nine 1080p cameras with four reference frames each took 421 MB, so the codec may map 1 GiB. The limit is on address space, since
the one on data does not count shared mappings.

Without a sandbox we could have warned and gone on. We refuse, because nobody reads a warning from a node that works.

## What we found on the way

- A filter does nothing about files that are open already. Go passes on descriptors that the mixer itself inherited, such as a secret
  given as `/dev/fd/3`. The codec closes them.
- `go-seccomp-bpf` 1.6.0 does not load the call's number again after a rule on an argument has failed, so later rules compare the argument
  with their call numbers. We stack one filter for each such rule.
- Replies were gobs, which are not meant for hostile input. Each reply also reset the watchdog, so a codec could stall its room for ever, and
  the CPU time that it reported went straight into admission. Replies now have a fixed layout, and bounds.
- The ban after a crash was on the stream, so reconnecting lifted it. It is on the speaker.

The test tries 15 attacks from a thread that is older than the filter. All work without the sandbox and none inside, as root and as `nobody`.
On arm64 it has only been compiled, with a check that each call exists there.
