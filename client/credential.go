package client

import (
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

func isCredentialError(err error) bool {
	failure := cairnv1.ConvertError(err)
	return failure.Is(ErrUnauthenticated) || failure.Is(ErrPermissionDenied)
}

// recordCredentialAnswer notes what the result of opening a stream says about the client's credential.
func recordCredentialAnswer(endpoint *nodepool.Endpoint, err error) {
	if err == nil || isCredentialError(err) {
		endpoint.RefusesCredential.Store(err != nil)
	}
}

// clearCredentialRefusals discards the refusals of endpoints, which may have received the credential by the next attempt.
func clearCredentialRefusals(endpoints []*nodepool.Endpoint) {
	for _, endpoint := range endpoints {
		endpoint.RefusesCredential.Store(false)
	}
}

// isCredentialRefused reports whether a session ended with err because most of candidates refuse
// the client's credential. Fewer may be faulty, or may not have received the credentials file yet.
func isCredentialRefused(err error, candidates []*nodepool.Endpoint) bool {
	refusalCount := 0
	for _, endpoint := range candidates {
		if endpoint.RefusesCredential.Load() {
			refusalCount++
		}
	}
	return isCredentialError(err) && 2*refusalCount > len(candidates)
}
