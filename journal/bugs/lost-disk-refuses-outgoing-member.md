# `lost-disk propose` could not name the member that the fence waited for

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** During an unfinished committee change, a partition's fence waited for the dead outgoing member, and the command refused its name and key.
- **Cause.** It looked only in the latest committee.
- **Fix.** It resolves the name like the other commands, and accepts any key but an archive's. A name that a member shares with its successor is refused as ambiguous.
- **Test.** `TestValidatorOutsideTheLatestCommitteeCanBeNamed`.
- **Cost.** None. No other fix was tried.
