package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// Client calls the admin listener of one node. A failure to reach the node is a
// *url.Error, and a refusal by the node is not.
type Client struct {
	// Address is the listener's host:port, which implies TLS unless it is on loopback, or its URL.
	Address string
	// Key, if not zero, is the node's key, which then replaces a trusted certificate.
	Key         protocol.PublicKey
	Credentials apitls.Credentials
}

// GetStatus returns the node's readiness and heights.
func (c Client) GetStatus(ctx context.Context) (Status, error) {
	var status Status
	err := c.sendRequest(ctx, http.MethodGet, statusPath, nil, &status)
	return status, err
}

// GetFaults returns the faults that are active on the node.
func (c Client) GetFaults(ctx context.Context) (fault.Settings, error) {
	var settings fault.Settings
	err := c.sendRequest(ctx, http.MethodGet, faultsPath, nil, &settings)
	return settings, err
}

// SetFaults replaces the node's active faults. They persist across restarts.
func (c Client) SetFaults(ctx context.Context, settings fault.Settings) error {
	return c.sendRequest(ctx, http.MethodPut, faultsPath, settings, &struct{}{})
}

// AddLostDiskStatement gives statement to every partition that the node hosts.
func (c Client) AddLostDiskStatement(ctx context.Context, statement *protocol.LostDiskStatement) error {
	return c.sendRequest(ctx, http.MethodPost, lostDiskPath, statement, &struct{}{})
}

// AddResumeStatement gives statement to every partition that the node hosts.
func (c Client) AddResumeStatement(ctx context.Context, statement *protocol.ResumeStatement) error {
	return c.sendRequest(ctx, http.MethodPost, resumePath, statement, &struct{}{})
}

// ReloadNodes makes the node reread its nodes file now.
func (c Client) ReloadNodes(ctx context.Context) error {
	return c.sendRequest(ctx, http.MethodPost, reloadPath, nil, &struct{}{})
}

func (c Client) sendRequest(ctx context.Context, method, path string, input, output any) error {
	var requestBody bytes.Buffer
	if input != nil {
		if err := json.NewEncoder(&requestBody).Encode(input); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, apitls.FormatURL(c.Address)+path, &requestBody)
	if err != nil {
		return err
	}
	response, err := c.Credentials.NewHTTPClient(&http.Transport{DisableKeepAlives: true}, c.Address, c.Key).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, request.URL, err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s: %s", method, request.URL, response.Status, bytes.TrimSpace(responseBody))
	}
	return json.Unmarshal(responseBody, output)
}
