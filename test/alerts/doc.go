// Package alerts tests the shipped alert rules and dashboard queries against the metrics
// of real nodes under real faults. A rule without an entry in alertFaults fails the tests.
package alerts
