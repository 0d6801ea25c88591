// Package merkle owns Cairn's authenticated data structures: list trees with
// range proofs, and Map, a history-independent copy-on-write trie that is
// stored, transferred and proven as pages.
//
// The package reads no clock and does no I/O except through a caller's
// PageSource. Among Cairn's packages it may import only codec, cpucache and multihash.
package merkle
