// Package hugepage backs the Go heap with transparent huge pages. A validator
// reads its heap at random, so with 4 KiB pages most reads also miss the TLB. See
// journal/chain-execution.md. The package imports no other Cairn package.
package hugepage
