// Package knownbugs runs a script for each open bug, and expects it to fail. README.md and
// docs/known-issues.md list the bugs. A fix replaces its script with a Go test.
package knownbugs
