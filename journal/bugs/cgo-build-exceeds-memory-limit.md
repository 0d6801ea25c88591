# A build with cgo stayed above `memory_limit`

**Found by** an independent model tester of storage.

**Symptom.** The README's `go install` build held 290 MiB under a limit of 256 MiB. The static build held 225 MiB.

**Cause.** With cgo, Pebble allocates its block cache and memtables with `calloc`, and the Go runtime's share did not shrink for them.

**Fix.** Such a build subtracts the cache from the limit of the live heap, and 1.5 times the cache from the garbage collector's target. The factor covers
what the C allocator retains: the builds differed by 65 MiB with a cache of 41 MiB (measured by the tester). No other attempt was made.

**Test.** `TestMemoryOutsideTheGoHeapFitsTheMemoryLimit`.

**Cost.** The Go heap of a cgo build is up to 216 MiB smaller, so it is collected more often (not measured).
