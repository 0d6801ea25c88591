# A validator could reserve an outage with a token that it had received

**Found by** an independent model tester, as the remainder of [the replay on the admin listener](validator-replayed-an-operator-token.md).

**Symptom.** `cairn status` sends the operator's token to every validator. A faulty one could present it to the others, drain them, and block or release their maintenance.

**Cause.** A bearer token proves nothing about who sends it. `StoreReservations` is the only method that `operate` permits and another validator's key does not.

**Fix.** A new token with `operate` is a private key. The Go client presents its public key as the bearer token, and signs each `StoreReservations` request together with the key of its recipient.
The credentials file holds the hash of the public form, so its format is unchanged and earlier nodes accept the token. Signing only the recipient was rejected on paper:
a discovered node with a certificate from a public authority can claim any key. Signing a time was too, because nodes must work with wrong clocks.

**Test.** `TestValidatorCannotReserveAnOutageWithAReceivedToken`.

**Cost.** A client needs a node's key for this method. Earlier commands, and curl, cannot use a new token on an earlier node.

**Left.** A token of an earlier release cannot be protected, since the nodes hold only a hash that every validator knows. It stays valid, so that wipe jobs keep running, and must be issued again.
A client that sends the private form itself, such as curl, gives it to that node.

**Why that stays open.** A validator that has received either token holds all that its client holds, and can send the same bytes. So no check on a node can tell them apart.
Two refusals were rejected on paper. Refusing the private form for this method protects nothing, because its recipient can derive the public form and sign.
Refusing every earlier token, at once or from protocol version 3, stops the wipe jobs that follow the documentation of f5c4ce1.

`TestKnownBugReceivedTokenOfAnEarlierReleaseOrAPlainClientAuthorizesAnyReservation` shows what remains.
