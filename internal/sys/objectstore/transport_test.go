package objectstore

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// openStallingStore returns a store whose first request stalls: an upload is not read, and a download ends after one byte.
func openStallingStore(t *testing.T) Store {
	var hasStalled atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if hasStalled.Swap(true) {
			_, _ = io.Copy(io.Discard, request.Body)
			return
		}
		if request.Method == http.MethodGet {
			response.Header().Set("Content-Length", "2")
			_, _ = response.Write([]byte{0})
			_ = http.NewResponseController(response).Flush()
		}
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	store, err := OpenStore("s3://backups", S3Options{Endpoint: server.URL, Region: "us-east-1", progressTimeout: time.Second})
	require.NoError(t, err)
	return store
}

func TestStalledTransfersEnd(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	require.NoError(t, openStallingStore(t).CreateObject(ctx, "d/1", bytes.NewReader(make([]byte, partSize)), partSize))

	body, err := openStallingStore(t).OpenObject(ctx, "d/1")
	require.NoError(t, err)
	defer body.Close()
	_, err = io.ReadAll(body)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
