package objectstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenStoreRejectsMalformedLocations(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "user")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	options := S3Options{Endpoint: "http://127.0.0.1:1", Region: "us-east-1"}
	for location, expected := range map[string]string{
		"s3://bucket//cards":    "use s3://bucket/cards",
		"s3://bucket///cards/a": "use s3://bucket/cards/a",
		"s3:///cards":           "names no bucket",
		"s3://":                 "names no bucket",
		"s3:/bucket/cards":      "must be s3://BUCKET/PREFIX",
		"S3:/bucket":            "must be s3://BUCKET/PREFIX",
		"gs://bucket":           "must be s3://BUCKET/PREFIX",
	} {
		t.Run(location, func(t *testing.T) {
			_, err := OpenStore(location, options)
			require.ErrorContains(t, err, expected)
		})
	}
	for location, expected := range map[string]string{"s3://bucket": "", "s3://bucket//": "", "s3://bucket/a/cards/": "a/cards/"} {
		store, err := OpenStore(location, options)
		require.NoError(t, err)
		require.Equal(t, expected, store.(*bucket).prefix)
	}
	for _, location := range []string{"s3", "s3/cards", "./s3:/bucket", "/mnt//archive"} {
		store, err := OpenStore(location, options)
		require.NoError(t, err)
		require.Equal(t, Directory(location), store)
	}
}
