package archive

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestStalledStoreDelaysNeitherTheStartNorTheSnapshotsOfAnother(t *testing.T) {
	// The store answers listings, except those of snapshots, and no other request.
	stalled := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Has("prefix") && !strings.Contains(query.Get("prefix"), "snapshots") {
			_, _ = io.WriteString(writer, "<ListBucketResult></ListBucketResult>")
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	t.Cleanup(stalled.Close)
	directory := filepath.Join(harness.CreateDirectory(t), "store")
	n := launchNetwork(t, func(spec *testnet.Spec) {
		useHistoryStores(spec, "s3://history?region=us-east-1&use_path_style=true&endpoint="+stalled.URL, "file://"+directory)
		spec.Archives, spec.Config.History.SnapshotInterval = 1, config.Duration(time.Second)
	})
	n.waitUntil(func() bool {
		paths, _ := filepath.Glob(filepath.Join(directory, "*", "partition-0", "snapshots", "*.snapshot.zst"))
		return len(paths) >= 4
	})
}
