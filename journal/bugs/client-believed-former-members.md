# Without discovery, the Go client believed a node that had left the committee

- **Found by** a model that fixed other bugs of the client, by reading.
- **Symptom.** With `DisableDiscovery`, a client whose nodes had all left the committee accepted one of them denying a chain or a record. With one member left, it accepted that one.
- **Cause.** It required f+1 attestations, or as many as it had configured *members*. That number fell with each replacement, down to 0. A list of archives also gave 0.
- **Fix.** It counts the configured validators, members or not, and only members' answers satisfy that number. A client of archives alone needs an answer from each.
- **Tests.** `TestNodesThatHaveLeftTheCommitteeAreNotBelieved`, `TestClientOfArchivesNeedsAllOfThem`.
- **Cost** (estimated). Such a client fails its reads once fewer than f+1 of its validators are members, until its list is updated.
- **Failed attempts.** None.
