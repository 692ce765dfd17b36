# Typed files were misread

**Seen.** `{"retention": 2592000}` in `--config` deleted every recording as it ended. A comment above the secret became the secret, so whoever guessed it was the operator.
A config's errors named no file.

**Cause.** The config gave kong JSON values, for which it has parsers apart from those of flags: a number is a duration in nanoseconds. Every line of the secret's file was a
trusted secret, and the first signed. Of the same kind: a repeated key, text after the object, and a section named like a flag (`"store": {...}`) were passed over, and a byte order mark was part of the secret.

**Fix.** Values reach kong as text. `#` begins a comment in the secret's file, and what is left must be one secret or the two of a rotation, since a title without `#` cannot be told from a
passphrase. `internal/sys/textfile` decodes these files and certificates. Where the old reading gave another secret, every command that reads the file says so, with the upgrade step.
Nothing stored is keyed by the secret, so only tokens and the webhook's key change.

**Tried.** Of 50 resavings of two secret files and a config, 43 give the same key and 7 are refused: three empty files, terminal colour codes, and JSON with a comment, a trailing comma or a Markdown fence.

**Test.** `cmd/kiteline/config_test.go`, `internal/wire/mesh/secret_test.go`.

**Role.** Operation.
