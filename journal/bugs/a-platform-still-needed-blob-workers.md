# A speaker with a platform still needed workers from blobs

**Found by** an independent test of the clients, in Chromium.

**How it showed.** The manual says that a speaker which is given a platform needs no `worker-src blob:`. On a page with `worker-src 'self'`, it failed and asked for that.

**Cause.** The speaker chose the gate by whether the browser has its classes. A page's policy shows only later, as the worker's error.

**Fix.** Before it takes its seat, a speaker with a platform starts a trivial worker, and does without the gate if that fails. A speaker without a platform still insists on the gate.
We weighed giving the gate up at the real worker's error, but a connection may have been built on it by then, and would stay silent.

**Cost.** Such a speaker's join waits for a worker to start.

**Test.** "a browser that is given a platform is not gated if its page forbids workers from blobs", in `web/test/platform.js`.

**Role.** Clients.
