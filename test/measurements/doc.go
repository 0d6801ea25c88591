// Package measurements holds scripts and benchmarks that time a network
// on one machine. It may import any package of the module.
package measurements
