# Chain IDs and amounts in JSON

**Problem.** `jq` reads chain 2^60+1 as another chain. A walk over the types that commands print found 17 numeric fields (measured).

| Option | Result |
|---|---|
| `,string` tags | They do not apply to slices, reject existing files with numbers, and each new field must remember one. |
| Quote every 64-bit integer when printing | Changes heights and counts too, which breaks scripts for no gain. |
| `ChainID` and `Amount` encode themselves, and decode both forms | Chosen. Histories and traces follow. |

A field can still be declared `uint64`. Running every command would miss fields that are omitted when empty, so the test
type-checks the package and follows each argument of `printResult`. It recognizes such fields by name.
