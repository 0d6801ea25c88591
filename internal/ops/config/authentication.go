package config

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
)

// Authentication says when a listener requires TLS and credentials.
type Authentication string

// The values of Authentication.
const (
	// AuthenticationAuto requires them unless the listener is on loopback.
	AuthenticationAuto     Authentication = "auto"
	AuthenticationRequired Authentication = "required"
	AuthenticationNone     Authentication = "none"
)

// IsRequired reports whether a listener on address requires TLS and credentials.
func (a Authentication) IsRequired(address string) bool {
	return a == AuthenticationRequired || a != AuthenticationNone && !apitls.IsLoopback(address)
}

func (a Authentication) validate(key string) error {
	if a != AuthenticationAuto && a != AuthenticationRequired && a != AuthenticationNone {
		return fmt.Errorf("%s is %q, expected auto, required or none", key, a)
	}
	return nil
}
