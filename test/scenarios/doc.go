// Package scenarios holds one test for each promise and failure of
// docs/guarantees.md. Each runs real processes under skewed load, and ends with an
// audit of the ledger, the clients' history and the votes that the nodes received.
//
// The load and the number of concurrent scenarios follow the core count. No test
// asserts a speed. The package may import any package of the module.
package scenarios
