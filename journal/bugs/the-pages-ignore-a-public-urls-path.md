# The pages do not load under a public URL with a path

**Found by** an independent test with other servers' common complaints.

**How it showed.** With `--public-url` at a path, the feed was served, and the API's link to the watch page stayed at "Connecting".

**Cause.** The pages ask for `/static/`, and WHIP's `Location` starts at the root too.

**Not fixed, and not yet tried.** Make those relative. Refusing the path would break cells that serve only feeds and the API there.

**Test.** `TestAPublicURLWithAPathIsRefusedOrServesThePages`, which is expected to fail.

**Role.** Clients.
