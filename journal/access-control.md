# Access control

## Problem

At 444d282, anyone who reached the API port could list every balance, read every reference and force checkpoints, and the
launch guide opened that port. The admin listener had no authentication either. A renewed certificate needed a restart.

The options below were compared by reasoning. Only the chosen ones were built.

## Server identity

| Option | For | Against |
|---|---|---|
| A certificate authority per network | Every tool understands it | A new secret that 40 operators must share or cross-sign. An expiry stops forwarding between validators. |
| A public certificate on every node | The same | Test networks and private hosts cannot get one |
| **The node's Ed25519 key, pinned from the nodes file** | No new file, no expiry; the upgrade leaves `config.toml` and `nodes.toml` unchanged, so going back works | Browsers refuse Ed25519. curl needs an exported copy. |

An optional PEM certificate covers the last row's gaps. A client that knows the key says so in ALPN. A special server name
would do the same, but a proxy that routes by name would reject it. Only such clients are asked for a certificate, so browsers do not prompt.

## Credentials

| Option | Why not |
|---|---|
| Client certificates | Awkward in browsers, curl and load balancers. They would stop a validator from replaying a token. |
| Tokens signed by an issuer key | Issuing needs no distribution, but revoking does, so the file exists anyway, beside one more key to guard |
| Credentials on the admin chain | Revocation would be network-wide at once, but would need a quorum, and an operator could not decide for their own node |
| **Random tokens, hashed in a file that each node rereads** | Chosen. The operator must copy the file, as with `nodes.toml`. |

A validator that replays a token gains nothing on the API: it already stores every chain and can submit and checkpoint. On an
admin listener it would, so the manual tells operators to keep those credentials local, and other validators' keys are refused there.

## Forwarding

Passing the caller's token on fails, because one authorized call makes others outside its scope: a payment lookup searches the
recipient's chain, and admission reads the recipient's channels. So the first node checks the request before routing and filters the
response after it, and nodes trust each other's keys. The check is a type switch whose default refuses.

## What a proof leaks

The first plan was to check only the chain in each request. Reading the response types found three more paths:

- `Submit` attaches the recipients' whole blocks.
- A version 1 receipt consists of whole blocks.
- A manifest proof is whole 2 KiB pages, with the ID, height and block hash of dozens of neighbours. The hash of a checkpoint with
  few unknown fields could be searched for its balance. Proving the checkpoint in its batch instead fails for genesis chains and pruned batches.

The node withholds these, and the client falls back to f+1 matching answers. Status text can name any chain, so it is refused, not filtered.
