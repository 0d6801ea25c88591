# A name in both credentials files stopped a node's start

**Found by** a model tester, as a lead from reading.

**Symptom.** A coordinator issued a credential whose name a validator had used in its own admin file. That validator's nodes ignored the new credentials and did not start again.

**Cause.** The two files were validated as one list, although they have different authors.

**Fix.** Names need to be unique only within a file. `issue` still refuses a name that it finds in either, and `revoke` fails with a message if it has left an admin credential of that name.

**Test.** `TestNameInBothFilesDoesNotStopAStart`.

**Cost.** None.
