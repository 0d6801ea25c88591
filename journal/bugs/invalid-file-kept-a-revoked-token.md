# An invalid credentials file kept a revoked token working

This was documented behaviour. An independent model tester reproduced it: a file without the revoked token, but with one unknown key, left the token valid.

**Cause.** A failed load kept every previous credential.

**Fix.** The node parses each table of an invalid file by itself, and keeps a previous credential only if one of them has its name, hash and scope.
Searching the text for the hash was rejected, because it would keep an entry that is commented out or narrowed.

**Test.** `TestInvalidFileKeepsOnlyUnchangedCredentials`. `TestRevocationEndsOpenStreams` expected a token to outlast a file without its entry, and now appends the error to the file.

**Cost.** A mistake within an entry, or a changed file that cannot be read, locks out those clients until it is corrected.
