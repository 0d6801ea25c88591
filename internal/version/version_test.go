package version

import (
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryBuildHasAVersion(t *testing.T) {
	require.Regexp(t, `^v\d+\.\d+\.\d+`, Get(), "a test binary has no version control information")
	const recorded = "v0.0.0-20270110080000-0123456789ab+dirty"
	require.Equal(t, recorded, describeBuild(&debug.BuildInfo{Main: debug.Module{Version: recorded}}))
}
