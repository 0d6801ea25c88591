# Archives never learned a committee change that preceded every validator's trust root

**Found by** an independent model tester of operations.

**Symptom.** Both archives were down during a committee change, and every validator then got the new epoch as its trust root. The
archives never caught up, so nothing could be pruned.

**Cause.** A node passed on only the changes after its own trust root, even if its store had the earlier ones.

**Fix.** The replica of the admin partition keeps the changes from genesis to the trust root apart from its verifier, and answers
peers with them. If the store lacks them it fetches and stores them, so they outlast the replacement of every validator. It keeps
only a sequence that ends at its trust root.

**Test.** `TestNodesPassOnCommitteeChangesBeforeTheirTrustRoot`, with stored and with fetched changes. Both failed without the fix.

**Cost** (by reading). A node with a trust root verifies the earlier changes at each start, as one without does. Until it has them it asks one peer every 2 s.
