# A drained node's process stays for as long as its disk hangs

**Found by** an independent test of the recovery.

**How it showed.** A node whose disk was frozen was drained, and its process did not exit. With an edge that repeats in every run.

**Cause.** The drain finishes, and the program exits: its main thread is a zombie. But each node saves its superblock every second, so another thread is in a write by then. Linux ends no thread that waits for a frozen file system, not even on SIGKILL, and a process lasts as long as its last thread.

**Not fixed.** No program can end that thread. The node could leave every write to a child process, but that child would stay in its place, and keep a container or a service from stopping just the same.
Only an edge was tried. A role that must write before it exits would wait for the disk in any case.

**Test.** `TestADrainedEdgeExitsThoughItsDiskHangs` in e2e, which is expected to fail. It requires that the program has exited, and that the process is gone once the disk answers.
It passed 28 runs of 30 on two cores at a load average of 125. In the other two the new cell was not ready within a minute, before any disk was frozen, as commits took up to 6 s.

**Role.** Operation.
