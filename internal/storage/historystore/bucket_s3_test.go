package historystore

import (
	"bytes"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/s3server"
)

// fakeS3 is the transport of an S3 client. It answers in memory, and opens no connection.
type fakeS3 struct {
	// pageDelay is the time for each page of a listing, which has at most pageNameCount names.
	pageDelay time.Duration

	mutex            sync.Mutex
	objects, uploads map[string][]byte
	segmentReadCount int
}

const pageNameCount = 1000

// openFakeS3 returns a store whose client takes the code paths of the service at host.
func (h *testHistory) openFakeS3(host string) (*Store, *fakeS3) {
	fake := &fakeS3{objects: map[string][]byte{}, uploads: map[string][]byte{}}
	client, err := minio.New(host, &minio.Options{Region: "auto", Secure: true, Transport: fake, MaxRetries: 1, BucketLookup: minio.BucketLookupPath})
	require.NoError(h.t, err)
	store := h.openStores("s3://history?region=auto")[0]
	store.bucket = &s3Bucket{client: client, name: "history"}
	return store, fake
}

func (f *fakeS3) RoundTrip(request *http.Request) (*http.Response, error) {
	query, response := request.URL.Query(), httptest.NewRecorder()
	if query.Has("prefix") {
		select {
		case <-time.After(f.pageDelay):
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	response.Header().Set("ETag", `"tag"`)
	key := strings.TrimPrefix(request.URL.Path, "/history/")
	switch {
	case query.Has("prefix"):
		f.writeListing(response, query.Get("prefix"), query.Get("continuation-token"))
	case query.Has("uploads"):
		f.uploads[key] = nil
		fmt.Fprint(response, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case request.Method == http.MethodPut:
		content, err := io.ReadAll(request.Body)
		sum := md5.Sum(content)
		switch {
		case err != nil || request.ContentLength < 0 || request.Header.Get("Content-Md5") != base64.StdEncoding.EncodeToString(sum[:]):
			response.WriteHeader(http.StatusBadRequest)
		case query.Has("uploadId"):
			f.uploads[key] = append(f.uploads[key], content...)
		default:
			f.objects[key] = content
		}
	case request.Method == http.MethodPost:
		f.objects[key] = f.uploads[key]
		delete(f.uploads, key)
		fmt.Fprint(response, "<CompleteMultipartUploadResult><Bucket>history</Bucket></CompleteMultipartUploadResult>")
	case request.Method == http.MethodDelete:
		delete(f.uploads, key)
		response.WriteHeader(http.StatusNoContent)
	case f.objects[key] == nil:
		response.WriteHeader(http.StatusNotFound)
	default:
		if strings.HasSuffix(key, ".segment") {
			f.segmentReadCount++
		}
		response.Body.Write(f.objects[key])
	}
	return response.Result(), nil
}

func (f *fakeS3) writeListing(response io.Writer, prefix, lastName string) {
	found := map[string]bool{}
	for key := range f.objects {
		relative, hasPrefix := strings.CutPrefix(key, prefix)
		if name, _, _ := strings.Cut(relative, "/"); hasPrefix && name > lastName {
			found[name] = true
		}
	}
	names := slices.Sorted(maps.Keys(found))
	fmt.Fprint(response, "<ListBucketResult>")
	if len(names) > pageNameCount {
		names = names[:pageNameCount]
		fmt.Fprintf(response, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", names[pageNameCount-1])
	}
	for _, name := range names {
		fmt.Fprintf(response, "<Contents><Key>%s%s</Key></Contents>", prefix, name)
	}
	fmt.Fprint(response, "</ListBucketResult>")
}

func (f *fakeS3) runLocked(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

func TestUploadOfUnknownSize(t *testing.T) {
	t.Parallel()
	content := make([]byte, uploadPartBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	requireUploads := func(t *testing.T, store *Store) {
		for _, size := range []int{1, uploadPartBytes, uploadPartBytes + 1} {
			require.NoError(t, store.WriteIndexPart(t.Context(), 0, "part", bytes.NewReader(content[:size]), -1))
			stored, err := store.readObject(t.Context(), formatIndexName(0, "part"))
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[:size], stored), "size %d", size)
		}
		for _, size := range []int{1, uploadPartBytes + 1} {
			truncated := io.MultiReader(bytes.NewReader(content[:size]), iotest.ErrReader(io.ErrUnexpectedEOF))
			require.ErrorIs(t, store.WriteIndexPart(t.Context(), 0, "truncated", truncated, -1), io.ErrUnexpectedEOF)
		}
		names, err := store.ListIndexParts(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, []string{"part"}, names)
	}
	t.Run("Google", func(t *testing.T) {
		store, fake := newTestHistory(t, 0, 0).openFakeS3("storage.googleapis.com")
		requireUploads(t, store)
		require.Empty(t, fake.uploads)
	})
	t.Run("MinIO", func(t *testing.T) {
		requireUploads(t, newTestHistory(t, 0, 0).openStores(s3server.Start(t).URL)[0])
	})
}

func TestListingHasNoTimeLimitWhileItMakesProgress(t *testing.T) {
	const nameCount = 5 * pageNameCount
	store, fake := newTestHistory(t, 0, 0).openFakeS3("s3.test")
	for index := range nameCount {
		fake.objects[store.getKey(formatIndexName(0, fmt.Sprint(index)))] = []byte{0}
	}
	synctest.Test(t, func(t *testing.T) {
		fake.pageDelay = requestTimeout / 2
		names, err := store.ListIndexParts(t.Context(), 0)
		require.NoError(t, err)
		require.Len(t, names, nameCount)

		fake.pageDelay = time.Hour
		start := time.Now()
		_, err = store.ListIndexParts(t.Context(), 0)
		require.Error(t, err)
		require.Equal(t, requestTimeout, time.Since(start))
	})
}

func TestScrubOfABucketReadsSlowlyAndFindsALostObjectByItsListing(t *testing.T) {
	const segmentCount, bytesPerSecond, measuredSeconds = 60, 2 << 20, 20
	h := newTestHistory(t, 0, segmentCount*batchesPerSegment+1)
	h.uploadAll("file://" + t.TempDir()) // The shared zstd coders must create their channels outside the bubble.
	store, fake := h.openFakeS3("s3.test")
	synctest.Test(t, func(t *testing.T) {
		p := StartPartition(t.Context(), Config{
			Stores: []*Store{store}, Log: h.createLog(1), ScrubInterval: time.Second, ScrubBytesPerSecond: bytesPerSecond, Logger: slog.New(slog.DiscardHandler),
		})
		defer p.Stop()
		time.Sleep(2 * time.Second)
		require.EqualValues(t, segmentCount*batchesPerSegment, p.GetConfirmedHeight())
		fake.runLocked(func() { fake.segmentReadCount = 0 })

		// The second pass, from the latest segment, does not reach the first in this time.
		lostKey := store.getKey(FormatSegmentName(0, getSegmentHeights(0)))
		fake.runLocked(func() { delete(fake.objects, lostKey) })
		time.Sleep(measuredSeconds * time.Second)
		fake.runLocked(func() {
			const repairReadCount = 3
			require.Contains(t, slices.Collect(maps.Keys(fake.objects)), lostKey)
			require.Greater(t, fake.segmentReadCount, measuredSeconds)
			require.LessOrEqual(t, fake.segmentReadCount, measuredSeconds*bytesPerSecond/16/minScrubBytes+repairReadCount)
		})
	})
}
