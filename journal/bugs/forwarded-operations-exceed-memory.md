# One peer's forwarded transfers took a validator to 2.4 times its memory limit

- **Found by** an independent model tester of the peer protocol. The two further causes were found by reading.
- **Symptom.** Messages of 32 MiB with 830 unsigned transfers of 10,000 empty legs raised the resident size to 2,432 MiB under a limit of 1 GiB.
- **Cause.** Only the sender limited such a message in bytes, and a leg of 4 bytes decodes to 56. The mempool also charged a leg at its encoded size,
  and one admitted operation kept its whole message alive.
- **Fix.** The receiver refuses more than a correct sender can produce, 3 MiB, before decoding. The mempool charges the decoded size of legs, and copies each operation that it admits from a peer.
- **Tests.** `TestForwardedOperationsAreLimitedInBytesBeforeDecoding`, `TestPoolLimitsTheMemoryOfDecodedLegs` and `TestForwardedOperationDoesNotRetainItsMessage`.
- **Cost.** One encoding and decoding per admitted forwarded operation (not measured). A node's clients can have about 35 pending transfers of 10,000 legs per partition, instead of about 350 (estimated).
