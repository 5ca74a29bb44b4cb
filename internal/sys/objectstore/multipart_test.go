package objectstore

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestMultipartUploadIsConditionalAtItsCompletion(t *testing.T) {
	requests := make(chan string, 8)
	store := openMockStore(t, func(_ int, response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		requests <- request.Method + request.Header.Get("If-None-Match")
		if request.Method == http.MethodDelete {
			response.WriteHeader(http.StatusNoContent)
			return
		}
		fmt.Fprint(response, "<Result><Bucket>backups</Bucket><UploadId>1</UploadId></Result>")
	})
	listRequests := func() (actual []string) {
		for len(requests) > 0 {
			actual = append(actual, <-requests)
		}
		return actual
	}
	require.NoError(t, store.CreateObject(t.Context(), "d/1", strings.NewReader("data"), -1))
	require.Equal(t, []string{"POST", "PUT", "POST*"}, listRequests())

	for _, inputErr := range []error{errors.New("input failure"), io.ErrUnexpectedEOF} {
		require.ErrorIs(t, store.CreateObject(t.Context(), "d/1", io.MultiReader(strings.NewReader("data"), iotest.ErrReader(inputErr)), -1), inputErr)
		require.Equal(t, []string{"POST", "DELETE"}, listRequests())
	}
}
