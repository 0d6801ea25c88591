# The web page kept reporting a replaced validator

An independent model tester of the API found a critical problem on the page for a validator that had left the committee and the nodes file.

**Cause.** The page created its client once, and a client never drops a configured node.

**Fix.** The page replaces its client when the nodes differ. `cairn web` rereads the nodes file for that.

**Test.** `TestPageFollowsTheNodesFile`.

**Cost** (estimated). `cairn web` parses the nodes file for each request. A request that runs during a change can fail once.
