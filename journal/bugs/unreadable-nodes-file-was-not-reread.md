# A nodes file that was once unreadable was not reread

An independent model tester of the operator's tools corrected the file's permissions, and the node kept the old entries.

**Cause.** The node recorded the file's identity even if the read failed, and `chmod` changes none of it.

**Fix.** After a failure to read, the node tries again at each check, as it does for credentials.

**Test.** `TestNodesFileIsRereadAfterAFailureToReadIt`. **Cost.** None.
