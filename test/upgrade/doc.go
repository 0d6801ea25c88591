// Package upgrade tests, on real processes, that this build opens everything that the
// previous release stored, and that a network of that release moves to this one.
package upgrade
