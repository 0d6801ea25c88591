// Package apitls secures connections to a node's API and admin listeners. A node
// proves its identity with its own Ed25519 key, so whoever has the nodes file needs no
// certificate authority. It may import protocol.
package apitls

import (
	"net"
	"net/url"
	"strings"
)

// TrimScheme returns the host:port of an address that may start with http:// or https://.
func TrimScheme(address string) string {
	return strings.TrimPrefix(strings.TrimPrefix(address, "https://"), "http://")
}

// ExtractHost returns the host name or IP address in address.
func ExtractHost(address string) string {
	return (&url.URL{Host: TrimScheme(address)}).Hostname()
}

// IsLoopback reports whether only this machine can reach address. It resolves no name,
// so a listener and its clients always agree.
func IsLoopback(address string) bool {
	host := ExtractHost(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// FormatURL returns the base URL of address. Without a scheme, an address uses TLS unless it is on loopback.
func FormatURL(address string) string {
	switch {
	case strings.Contains(address, "://"):
		return address
	case IsLoopback(address):
		return "http://" + address
	default:
		return "https://" + address
	}
}
