# With a `submit` token, commands failed once the keyring had two keys for a chain

**Found by** an independent model tester of the clients, with `pay`. `chain change-owner` always failed, because it adds a key first.

**Cause.** To choose among several keys, a command reads the chain's owner, which needs `read:CHAIN`.

**Fix.** If that read is denied, the command submits with each key, newest first, until the signature is accepted. All attempts have one ID.

**Test.** `TestSubmitOnlyTokenPaysWithSeveralKeysInTheKeyring`.

**Cost** (estimated). One confirmed refusal for each key that is newer than the owner's.
