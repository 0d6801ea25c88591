# One member removed a payment from an honest validator's stream

- **Found by** an independent model tester who checked a record of clients' requests.
- **Symptom.** `WatchChain` on a drained validator returned blocks 1 and 3, and ended without an error.
- **Cause.** A forwarded stream was checked only for heights that are not certified.
- **Fix.** `WatchChain` and `StreamBatches` request the canonical encoding from other validators and archives, verify certificates and links, and decode
  locally. A stream must not end before the floor. The absence of blocks has no proof, so the cursor passes a range without blocks only if the node's
  own replica or f+1 members confirm it. After a false answer, the stream continues on the next node.
- **Tests.** `TestOneMemberCannotAlterForwardedHistory`, `TestWatchChainFromAnArchiveMayPrecedeTheTrustRoot`.
- **Cost** (estimated). One certificate check for each response. Without a current replica, f calls up to four times a second for each idle stream.
  History from before the trust root is refused if no node has the earlier committees.
- **Open.** A checkpoint block that is omitted after an ordinary block of the same batch, which moves no money, is noticed only at the chain's next block, and only from protocol version 3 on.
  `TestKnownBugOneMemberOmitsACheckpointFromAForwardedWatch` shows the omission.

## Statements

- **Symptom.** The rows of a forwarded `StreamStatement` came from one node. The Go client and the commands check them; a JSON or gRPC caller does not.
- **Fix.** If the source is a validator, the node reads the statement from f+1 members in lockstep, and passes on the period, each page and the end only
  once they agree. The other streams stay open between pages, because a resumed one searches the period again. An open period must include the
  latest batch that another node has proved. The requests are unchanged, so nodes of earlier releases can confirm.
- **Tests.** `TestOneMemberCannotAlterAForwardedStatement`, `TestForwardedStatementOfAPrunedPeriodNeedsAnArchive`.
- **Cost** (estimated). f more members read the period, and their search starts after that of the source. Each of their streams is charged 4 MiB of the response
  budget once it has a full page. A period that at most f members have, and no archive, fails with `UNAVAILABLE` unless the caller asks such a member itself.

### Open: an archive's rows

They are still passed on unchecked. `TestKnownBugArchiveRemovesARowFromAForwardedStatement` shows it. Two designs were considered, and neither was built:

- Comparing streams fails for a pruned period, the usual reason to forward, which often only one archive has.
- Deriving the rows from verified blocks proves the opening balance only with every block from the period's start until now. The forwarder would read
  those before its first row, without the archive's index.
