// Package answers checks, on real processes, that a node which is stopped, stale or
// misled by another node gives no wrong answer.
package answers
