# One admin credential disabled revocation during an upgrade

An independent model tester of the API fixes found this regression of [the admin scope](validator-replayed-an-operator-token.md).
Once `credentials.toml` had an `admin:KEY` entry, nodes of f5c4ce1 kept admitting revoked tokens, and did not start again.

**Cause.** That release cannot parse the scope. It treats the whole file as invalid, and keeps its previous credentials.

| Option | Result |
|---|---|
| Another key or table in the same file | f5c4ce1 refuses unknown keys. |
| Entries in comments | Its commands would drop them, and an operator revokes by commenting out. |
| The key encoded as `read:CHAIN` permissions | Unreadable, and it grants those permissions on earlier nodes. |
| `credentials.admin.toml` beside the file | Chosen |

Each command changes one of the two files, so it stays atomic, and names that file. Names are unique across both.

**Test.** `TestAdminCredentialLeavesTheCredentialsFileUnchanged`.

**Cost.** Operators with admin listeners beyond loopback copy a second file.
