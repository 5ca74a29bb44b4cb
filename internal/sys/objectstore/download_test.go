package objectstore

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// cutWriter closes its connection after remainingSize bytes of the body.
type cutWriter struct {
	http.ResponseWriter
	remainingSize int
}

func (w *cutWriter) Write(data []byte) (int, error) {
	if len(data) > w.remainingSize {
		_, _ = w.ResponseWriter.Write(data[:w.remainingSize])
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		panic(http.ErrAbortHandler)
	}
	w.remainingSize -= len(data)
	return w.ResponseWriter.Write(data)
}

// openMockStore passes the number of each request to handleRequest, from 1.
func openMockStore(t *testing.T, handleRequest func(number int, response http.ResponseWriter, request *http.Request)) Store {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		handleRequest(int(requestCount.Add(1)), response, request)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	store, err := OpenStore("s3://backups", S3Options{Endpoint: server.URL, Region: "us-east-1"})
	require.NoError(t, err)
	return store
}

func TestInterruptedDownloadIsContinued(t *testing.T) {
	const content = "0123456789abcdefghij"
	for name, test := range map[string]struct {
		// bodySizes are the bytes that the responses pass, in turn.
		bodySizes                []int
		isReplaced, ignoresRange bool
		expectedError            string
	}{
		"progress":           {bodySizes: []int{1}},
		"sporadic progress":  {bodySizes: []int{0, 0, 3}},
		"no progress":        {bodySizes: []int{0}, expectedError: "interrupted at offset 0"},
		"replaced object":    {bodySizes: []int{10}, isReplaced: true, expectedError: "did not continue the same object"},
		"range not accepted": {bodySizes: []int{10}, ignoresRange: true, expectedError: "did not continue the same object"},
	} {
		t.Run(name, func(t *testing.T) {
			store := openMockStore(t, func(number int, response http.ResponseWriter, request *http.Request) {
				if response.Header().Set("ETag", fmt.Sprintf(`"%t"`, test.isReplaced && number > 1)); test.ignoresRange {
					request.Header.Del("Range")
				}
				http.ServeContent(&cutWriter{response, test.bodySizes[(number-1)%len(test.bodySizes)]}, request, "", time.Now(), strings.NewReader(content))
			})
			body, err := store.OpenObject(t.Context(), "d/1")
			require.NoError(t, err)
			defer body.Close()
			actual, err := io.ReadAll(body)
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, content, string(actual))
		})
	}
}

func TestInterruptedListingIsContinued(t *testing.T) {
	expected := []string{"d/1", "d/2", "d/3"}
	store := openMockStore(t, func(number int, response http.ResponseWriter, request *http.Request) {
		index, query := 0, request.URL.Query()
		for expected[index] <= max(query.Get("start-after"), query.Get("continuation-token")) {
			index++
		}
		if number%2 == 1 {
			response = &cutWriter{response, 20}
		}
		fmt.Fprintf(response, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%s</NextContinuationToken><Contents><Key>%[2]s</Key></Contents></ListBucketResult>",
			index < len(expected)-1, expected[index])
	})
	actual, err := store.ListObjects(t.Context(), "d", "")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
