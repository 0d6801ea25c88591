# `resume` refused a cut that undoes a committee change

- **Found by** a model fixer, as the limit of an earlier fix. That had replaced a halt after such a resume with a refusal.
- **How it showed.** The batch with a committee change was lost, but another partition had used it. Without a history store the network could not resume at all.
- **Cause.** Nothing removed a change from a verifier or a store.
- **Fix.** A discarded change now restarts the node's services, like a discarded batch. The node deletes it from the store, and skips it when it loads the changes.
- **Tests.** `TestResumeUndoesACommitteeChangeWhoseBatchIsLost`, and `TestResumeRefusesToUndoAChangeOfTheGovernanceKeys` for the refusal that remains.
- **Cost** (estimated). None outside a recovery.
- **Limit.** A lost change of the governance keys or their threshold is still refused. The nodes that know it and those that do not verify a statement against different keys. Requiring both sets of signatures would work, but needs a proposal format for two epochs.
