# Any node's key could drain every validator

An independent model tester of the API found this. With an archive's key and no token, one `StoreReservations` call to each validator
drained all of them for 24 hours.

**Cause.** Every node key had the full scope, because nodes forward calls. They never forward that one.

**Fix.** Another node's key has `submit` and `read-all`, and may request checkpoints. Only a node's own key has `operate`.

**Test.** `TestKeyOfAnotherNodeCannotOperateThisOne`.

**Cost.** None.
