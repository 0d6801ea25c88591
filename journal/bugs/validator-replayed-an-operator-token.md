# A validator could use the launch guide's token on another's admin listener

This was a stated limit. An independent model tester captured the token of `cairn status` at one validator's API, and reloaded and profiled another validator with it.

**Cause.** One bearer token went to every node's API, and its permission `operate` also opened every admin listener.

| Option | Result |
|---|---|
| Tokens are keys that sign the recipient and a time | Also protects the API's methods, but seemed to change every client and credentials file. [Built later](validator-reserves-with-a-received-token.md) for one method. |
| One `admin` permission | A node whose admin listener receives the token could use it on the others. |
| `admin:KEY`, for one validator and without other permissions | Chosen |

**Tests.** `TestAdminPermissionCoversOneKeyAndNothingElse`, `TestAdminListenerRequiresCredentialsExceptForHealthAndMetrics`.

**Cost.** An admin listener beyond loopback needs a new token. Earlier releases cannot parse its scope, so it has [its own file](admin-token-disabled-revocation.md).
