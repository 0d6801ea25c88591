package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// ProfileDuration is the length of the CPU profile of CaptureProfiles.
const ProfileDuration = 3 * time.Second

// CaptureCPUProfile returns a profile in pprof format of the next duration, in whole seconds.
func (c Client) CaptureCPUProfile(ctx context.Context, duration time.Duration) ([]byte, error) {
	return c.fetchProfile(ctx, fmt.Sprintf("profile?seconds=%d", max(int(duration.Seconds()), 1)))
}

// CaptureProfiles returns the node's profiles in pprof format, with the keys "goroutine", "heap" and "cpu".
func (c Client) CaptureProfiles(ctx context.Context) (profiles map[string][]byte, err error) {
	profiles = map[string][]byte{}
	for _, kind := range []string{"goroutine", "heap"} {
		if profiles[kind], err = c.fetchProfile(ctx, kind); err != nil {
			return nil, err
		}
	}
	profiles["cpu"], err = c.CaptureCPUProfile(ctx, ProfileDuration)
	return profiles, err
}

func (c Client) fetchProfile(ctx context.Context, name string) ([]byte, error) {
	return c.fetchPath(ctx, "/debug/pprof/"+name)
}

// ErrUnknownMetric reports a metric that the node does not export.
var ErrUnknownMetric = errors.New("unknown metric")

// SumCounter returns the sum of all series of the counter metric with the given name.
func (c Client) SumCounter(ctx context.Context, name string) (sum float64, err error) {
	text, err := c.fetchPath(ctx, "/metrics")
	if err != nil {
		return 0, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil {
		return 0, fmt.Errorf("parse the metrics of %s: %w", c.Address, err)
	}
	if families[name] == nil {
		return 0, fmt.Errorf("%w %s at %s", ErrUnknownMetric, name, c.Address)
	}
	for _, series := range families[name].GetMetric() {
		sum += series.GetCounter().GetValue()
	}
	return sum, nil
}

func (c Client) fetchPath(ctx context.Context, path string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.Address+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}
