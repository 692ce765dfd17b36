# A rotation with a repeated or missed step kept the old secret

**Found by** a tester of security.

**How it showed.** `add, use, use, drop` and `add, drop` succeeded, and left the old secret alone in the file.

**Cause.** `use` swapped two lines, and the file did not say which was new.

**Fix.** The new line begins with `new ` until `drop`. A repeated `add` or `use` changes nothing, and a step out of order is refused.

**Cost.** An older build misreads the marked line. A rotation that one began goes on once the operator has marked the new line, as the error says.

**Test.** `TestARotationNeverEndsWithTheOldSecret`.

**Role.** Operation.
