# An archive's data of the first release was pruned as a validator's

- **Found by** a model tester of the known limits.
- **How it showed.** With its `history` directory deleted, the data started under a validator's configuration, got that label, and was pruned.
- **Cause.** That directory was the only evidence of an unlabelled directory's role.
- **Fix.** A directory without any label is refused as a validator's if its logs start at batch 1 and show no vote. A voter logs a body, then its voting state, then the certificate. An archive logs the body with the certificate.
- **Test.** `TestUnlabelledLogWithoutVotesIsRefusedAsAValidator`.
- **Cost** (estimated). The first start after the upgrade reads up to eight segments per log, and a voter usually only one.
- **Alternatives and limits.** A validator of the first release that has neither voted nor pruned is refused too, and must start empty. Its data is unchanged.
