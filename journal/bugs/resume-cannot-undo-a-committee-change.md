# `resume` refused a cut that undoes a committee change

- **Found by** a model fixer, as the limit of an earlier fix. That had replaced a halt after such a resume with a refusal.
- **How it showed.** The batch with a committee change was lost, but another partition had used it. Without a history store the network could not resume at all.
- **Cause.** Nothing removed a change from a verifier or a store.
- **Fix.** A discarded change now restarts the node's services, like a discarded batch. The node deletes it from the store, and skips it when it loads the changes.
- **Test.** `TestResumeUndoesACommitteeChangeWhoseBatchIsLost`.
- **Cost** (estimated). None outside a recovery. The statement needs the signatures of the governance before and after the change, because a node verifies it with the latest epoch that it knows.
- **Failed first attempt.** It kept the refusal for a change of the governance keys, on the wrong guess that a proposal holds one epoch's signatures.
- **Limit.** A `trusted_epoch_file` of the lost epoch, and a running client that knows it, are not corrected.
