// Package measurements holds the scripts and benchmarks behind
// docs/performance-single-machine.md. It may import any package of the module.
package measurements
