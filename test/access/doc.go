// Package access tests, on real processes, who may use a node's listeners and how much of the node a client can occupy.
package access
