// Package knownbugs runs a script for each open bug, and expects it to fail. README.md lists
// the bugs under "Known issues". A fix replaces its script with a Go test.
package knownbugs
