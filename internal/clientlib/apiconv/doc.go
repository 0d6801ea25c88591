// Package apiconv converts between protocol values and the client API's messages,
// for the server and the public client alike. It may import chain, protocol,
// nodepool and the generated API code.
package apiconv
