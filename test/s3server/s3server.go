// Package s3server runs MinIO on loopback for tests, behind a proxy that injects faults.
package s3server

import (
	"context"
	"io"
	"log"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

const (
	accessKey, secretKey = "cairn-test", "cairn-test-secret"
	region, bucketName   = "us-east-1", "history"
	startTimeout         = time.Minute
	maxStartAttempts     = 5
)

// Fault selects how the proxy treats requests.
type Fault int32

// The faults.
const (
	FaultNone Fault = iota
	// FaultOutage closes the connection of every request.
	FaultOutage
	// FaultDroppedWrites confirms each upload without storing it.
	FaultDroppedWrites
	// FaultLostReplies stores each upload and reports a failure.
	FaultLostReplies
	// FaultBrokenSnapshots closes the connection of each download of a snapshot after half of its body.
	FaultBrokenSnapshots
	// FaultSlowSegments delays each download of a segment by a second.
	FaultSlowSegments
	// FaultSlowRequests delays every request by half a second.
	FaultSlowRequests
)

// Server is an S3 server with one bucket. It ends with its test.
type Server struct {
	// URL is the address of a history store in the bucket.
	URL string
	// WriteCount counts the uploads, and LaterPageCount the listings with a continuation token.
	WriteCount, LaterPageCount atomic.Int64

	t      testing.TB
	client *minio.Client
	fault  atomic.Int32
}

// SetEnvironment gives this process and its children the server's credentials. Call it from TestMain.
func SetEnvironment() {
	for key, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		_ = os.Setenv(key, value) // It fails only for an invalid key.
	}
}

// Start skips the test if minio is not installed, or fails it in CI.
func Start(t testing.TB) *Server {
	t.Helper()
	program, err := exec.LookPath("minio")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("this test needs minio in PATH")
	}
	require.NoError(t, err, "CI is set, so minio is required")
	s, address := &Server{t: t}, ""
	for attempt := 0; address == ""; attempt++ {
		require.Less(t, attempt, maxStartAttempts, "minio exits at every start")
		address = s.startProcess(program)
	}
	upstream := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	upstream.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { s.handleRequest(upstream, writer, request) }))
	t.Cleanup(proxy.Close)
	s.URL = "s3://" + bucketName + "?region=" + region + "&endpoint=" + proxy.URL
	return s
}

// startProcess returns the address of a new process with the bucket, or "" if it has exited, as it does if another has taken its port.
func (s *Server) startProcess(program string) string {
	t := s.t
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, directory := listener.Addr().String(), t.TempDir()
	require.NoError(t, listener.Close())
	command := exec.Command(program, "server", "--quiet", "--address", address, directory)
	command.Env = []string{
		"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + accessKey, "MINIO_ROOT_PASSWORD=" + secretKey,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off", "AWS_EC2_METADATA_DISABLED=true", "GOMAXPROCS=2",
	}
	require.NoError(t, command.Start())
	running, markExited := context.WithCancel(context.Background())
	go func() {
		_ = command.Wait() // It reports the signal.
		markExited()
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill() // It fails if the process has exited.
		<-running.Done()
	})
	s.client, err = minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		// The process formats its directory only once it has the port, so no request reaches another test's server.
		_, err := os.Stat(filepath.Join(directory, ".minio.sys", "format.json"))
		return running.Err() != nil || err == nil && s.client.MakeBucket(running, bucketName, minio.MakeBucketOptions{}) == nil
	}, startTimeout, 100*time.Millisecond)
	if running.Err() != nil {
		return ""
	}
	return address
}

func (s *Server) handleRequest(upstream http.Handler, writer http.ResponseWriter, request *http.Request) {
	fault, isWrite := Fault(s.fault.Load()), request.Method == http.MethodPut
	if isWrite {
		s.WriteCount.Add(1)
	} else if request.URL.Query().Has("continuation-token") {
		s.LaterPageCount.Add(1)
	}
	switch {
	case fault == FaultOutage:
		panic(http.ErrAbortHandler)
	case fault == FaultDroppedWrites && isWrite:
		_, _ = io.Copy(io.Discard, request.Body)
	case fault == FaultLostReplies && isWrite:
		upstream.ServeHTTP(httptest.NewRecorder(), request)
		writer.WriteHeader(http.StatusInternalServerError)
	case fault == FaultBrokenSnapshots && request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, ".snapshot.zst"):
		response := httptest.NewRecorder()
		upstream.ServeHTTP(response, request)
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(response.Body.Next(response.Body.Len() / 2))
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	case fault == FaultSlowSegments && request.Method == http.MethodGet && strings.Contains(request.URL.Path, ".segment"):
		time.Sleep(time.Second)
		upstream.ServeHTTP(writer, request)
	case fault == FaultSlowRequests:
		time.Sleep(500 * time.Millisecond)
		upstream.ServeHTTP(writer, request)
	default:
		upstream.ServeHTTP(writer, request)
	}
}

// SetFault applies fault to later requests through URL. The other methods bypass the proxy.
func (s *Server) SetFault(fault Fault) { s.fault.Store(int32(fault)) }

// ListObjects returns, in order, the names that contain substring.
func (s *Server) ListObjects(substring string) (names []string) {
	for object := range s.client.ListObjectsIter(s.t.Context(), bucketName, minio.ListObjectsOptions{Recursive: true}) {
		require.NoError(s.t, object.Err)
		if strings.Contains(object.Key, substring) {
			names = append(names, object.Key)
		}
	}
	return names
}

// WriteObject creates or replaces an object.
func (s *Server) WriteObject(name, content string) {
	_, err := s.client.PutObject(s.t.Context(), bucketName, name, strings.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	require.NoError(s.t, err)
}

// DeleteObject deletes an object.
func (s *Server) DeleteObject(name string) {
	require.NoError(s.t, s.client.RemoveObject(s.t.Context(), bucketName, name, minio.RemoveObjectOptions{}))
}
