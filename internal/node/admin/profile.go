package admin

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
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
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+c.Address+"/debug/pprof/"+name, nil)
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
