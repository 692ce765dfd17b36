# The pages do not load under a public URL with a path

**Found by** an independent test with other servers' common complaints.

**How it showed.** With `--public-url` at a path, the feed was served, and the API's link to the watch page stayed at "Connecting".

**Cause.** The pages ask for `/static/`, and WHIP's `Location` starts at the root too.

**Fix.** The pages' files, links and redirects are relative, and their scripts find the node's URL from their own. The node that an encoder reaches puts its public path before `Location`, and serves the session under that path too, for an encoder that came without the proxy.

**Not chosen.** Refusing the path would break cells that serve only feeds and the API there. A relative `Location` is valid, but a client that appends it to the API's origin would break in cells with no path.
Taking the path off every request at the node would be ambiguous for one such as `/live`.

**Test.** `TestEachPageLoadsOnlyFilesOfThisRepository` in web, and `TestAWHIPSessionsLocationIsUnderThePublicURLsPath` in internal/node.

**Role.** Clients.
