// Package operations tests the operators' procedures on real processes: a launch
// from separately held keys, committee changes, resharding and mass recovery.
package operations
