# Which options are tuning keys

## Problem

Reflection made every field of every `Options` struct a key: 64 in 444d282 (counted). Renaming a field broke configurations,
an operator could not tell the few useful keys from the rest, and some combinations were only checked because they existed.
Process tests also used those keys to reach rare paths, such as segments of 2,000 bytes.

## Options

| Option | Result |
|---|---|
| A struct tag on the public fields | Not built: a key's name would still follow its field, and the list would be spread over seven packages. |
| Keep the tests' keys public | Not built: 10 more keys that no operator should set |
| **One table of keys, each bound to a field, and `testing.internal_options` for tests** | Chosen. Deleting a bound field fails the build. A test requires that each released key is accepted or names its replacement. |
