// Package cairnv1 holds the generated messages, client and handler of the client
// API. proto/generate.sh regenerates it. It imports no other Cairn package.
package cairnv1
