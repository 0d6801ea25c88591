# A loopback API refused the host name of a reloaded `api_address`

An independent model tester of the API fixes found this by reading, and a test reproduced it.

**Cause.** A listener without credentials admits the host of its own `api_address`, but it read that only at its start.

**Fix.** It looks up the current entry for a request whose `Host` is no loopback address. The initial host stays admitted, for clients with the earlier nodes file.

**Test.** `TestAPIAdmitsTheHostOfAReloadedAddress`. **Cost** (estimated): one scan of the nodes file's entries for such a request.
