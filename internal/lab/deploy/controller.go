package deploy

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
)

// ControlFile is the file in the directory of a test network that makes its supervisors accept a Controller.
const ControlFile = "control.json"

// The operations of a supervisor. Each is a POST to /nodes/NAME/OPERATION.
const (
	operationKill       = "kill"
	operationErase      = "erase"
	operationStart      = "start"
	operationPause      = "pause"
	operationResume     = "resume"
	operationUsage      = "usage"
	operationPlainCopy  = "plain-copy"
	operationCopySource = "copy-source"
	operationProfile    = "profile"
)

const (
	// maxCopyBytes bounds a plain copy.
	maxCopyBytes = 1 << 40
	// maxErrorBytes bounds the text of a supervisor's error.
	maxErrorBytes = 4 << 10
)

// controlSettings is the content of ControlFile.
type controlSettings struct {
	// Port is the supervisor's port on every host.
	Port int `json:"port"`
	// Token authorizes requests. Like the keys of a test network, it derives from the seed.
	Token string `json:"token"`
}

func newControlSettings(options Options) (controlSettings, error) {
	port := options.FirstPort + portsPerNode*countNodesPerHost(options.Spec.CountNodes(), len(options.Hosts))
	if port > math.MaxUint16 {
		return controlSettings{}, fmt.Errorf("the supervisors need port %d, expected at most %d", port, math.MaxUint16)
	}
	token := netdir.PrivateKey{}.DeriveKey("supervisor token", options.Spec.Seed)
	return controlSettings{Port: port, Token: hex.EncodeToString(token[:])}, nil
}

// Controller acts on the nodes of a deployed test network through their
// supervisors. It is safe for concurrent use.
type Controller struct {
	settings controlSettings
	layout   []testnet.Node
}

// OpenController returns the Controller of the network in directory. The error
// wraps fs.ErrNotExist unless that is a deployed test network.
func OpenController(directory string) (*Controller, error) {
	var settings controlSettings
	path := filepath.Join(directory, ControlFile)
	if err := config.ReadJSON(path, &settings); err != nil {
		return nil, err
	}
	if settings.Token == "" || settings.Port < 1 || settings.Port > math.MaxUint16 {
		return nil, fmt.Errorf("%s: expected a token and a port from 1 to %d", path, math.MaxUint16)
	}
	layout, err := readLayout(directory)
	if err != nil {
		return nil, err
	}
	return &Controller{settings, layout}, nil
}

// Kill sends SIGKILL to node and waits for its exit. It stays stopped until Start.
func (c *Controller) Kill(ctx context.Context, node netdir.Node) error {
	return c.callOperation(ctx, node, operationKill, 0, &struct{}{})
}

// EraseData kills node and deletes its data. It stays stopped until Start.
func (c *Controller) EraseData(ctx context.Context, node netdir.Node) error {
	return c.callOperation(ctx, node, operationErase, 0, &struct{}{})
}

// Start starts node unless it is running. It does not wait for readiness.
func (c *Controller) Start(ctx context.Context, node netdir.Node) error {
	return c.callOperation(ctx, node, operationStart, 0, &struct{}{})
}

// Pause sends SIGSTOP to node.
func (c *Controller) Pause(ctx context.Context, node netdir.Node) error {
	return c.callOperation(ctx, node, operationPause, 0, &struct{}{})
}

// Resume sends SIGCONT to node.
func (c *Controller) Resume(ctx context.Context, node netdir.Node) error {
	return c.callOperation(ctx, node, operationResume, 0, &struct{}{})
}

// MeasureUsage returns what the process of node has used.
func (c *Controller) MeasureUsage(ctx context.Context, node netdir.Node) (usage Usage, err error) {
	err = c.callOperation(ctx, node, operationUsage, 0, &usage)
	return usage, err
}

// MeasurePlainCopy returns the time to copy byteCount bytes from other hosts to the disk of node.
func (c *Controller) MeasurePlainCopy(ctx context.Context, node netdir.Node, byteCount int64) (elapsed time.Duration, err error) {
	err = c.callOperation(ctx, node, operationPlainCopy, byteCount, &elapsed)
	return elapsed, err
}

// CaptureProfiles returns the result of admin.Client.CaptureProfiles for node.
func (c *Controller) CaptureProfiles(ctx context.Context, node netdir.Node) (profiles map[string][]byte, err error) {
	err = c.callOperation(ctx, node, operationProfile, 0, &profiles)
	return profiles, err
}

func (c *Controller) callOperation(ctx context.Context, node netdir.Node, operation string, byteCount int64, result any) error {
	index := slices.IndexFunc(c.layout, func(known testnet.Node) bool { return known.Addresses.API == node.APIAddress })
	if index < 0 {
		return fmt.Errorf("%s has no node with the API address %s", LayoutFile, node.APIAddress)
	}
	body, err := c.sendRequest(ctx, c.layout[index], operation, byteCount)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(result)
}

// sendRequest returns the body of a successful response. The caller must close it.
func (c *Controller) sendRequest(ctx context.Context, node testnet.Node, operation string, byteCount int64) (io.ReadCloser, error) {
	url := fmt.Sprintf("http://%s/nodes/%s/%s?bytes=%d", c.formatAddress(getHost(node)), node, operation, byteCount)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", c.formatAuthorization())
	request.Close = true // A pooled connection could be to a supervisor that has since restarted.
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status is the error if the body is unreadable.
		return nil, fmt.Errorf("%s %s: %s: %s", operation, node, response.Status, bytes.TrimSpace(message))
	}
	return response.Body, nil
}

func (c *Controller) formatAddress(host string) string {
	return net.JoinHostPort(host, strconv.Itoa(c.settings.Port))
}

func (c *Controller) formatAuthorization() string { return "Bearer " + c.settings.Token }
