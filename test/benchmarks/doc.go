// Package benchmarks tests that the measuring tools accept a correct network and reject a defective one.
package benchmarks
