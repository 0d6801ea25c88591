# The error of `chain subscribe` did not say that its operation was sent

An independent model tester of the clients ran it with a token that cannot read the publisher. It exited with only a permission error.

**Cause.** The command returned the error of the confirmation, which follows the submission, unchanged.

**Fix.** The error names the operation, says that it was sent, and that the publisher's answer is unknown. The exit status stays 1, because the subscription is unconfirmed.

**Test.** `TestCommandsUseTheTokenOfTheNetworkDirectory`. **Cost:** none.
