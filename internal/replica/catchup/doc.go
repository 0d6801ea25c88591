// Package catchup transfers the certified batches that a partition's log lacks. It owns the
// choice of a source, the size and timeout of a request, the verification of a response,
// and the server of such requests.
//
// A Fetcher and a Server are confined to the partition's loop. The package may import
// peer, protocol and storage.
package catchup
