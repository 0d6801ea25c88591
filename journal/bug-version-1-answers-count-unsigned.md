# Open: in protocol version 1, the Go client accepts unsigned answers

- **Found by** the models that made the client work with 444d282, as the cost of [two](bug-balance-reads-failed-across-releases.md) [fixes](bug-upgraded-client-could-not-look-up-payments.md).
- **Symptom.** Whoever controls the connections to f+1 configured members can deny a chain, or present an old state, without any member's key.
- **Cause.** While the latest known epoch has version 1, a member in `Config.Nodes` counts by its address.
- **Test, expected to fail.** `TestKnownBugImpostorsAtMembersAddressesAreBelievedInVersion1`.
- **Why it stays.** Nodes of 444d282 sign no answer, so the client cannot tell them from impostors. Requiring signatures was the earlier behaviour, and failed every balance read
  during an upgrade. A trust root of version 2 or later ends the exception.
