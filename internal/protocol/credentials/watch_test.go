package credentials_test

import (
	"crypto/tls"
	"io/fs"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func TestWatchSourceReportsEachNewLoginUntilAResultIsNotPolled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newLogin := func(secret, certificate string) credentials.Credentials {
			config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{[]byte(certificate)}}}}
			return credentials.Credentials{TLS: config, Secret: secret, IsPolled: true}
		}
		const unreadableIndex = 2
		results := []credentials.Credentials{newLogin("a", "x"), newLogin("a", "x"), {}, newLogin("a", "x"), newLogin("b", "x"), newLogin("b", "y"), newLogin("b", "y"), {}}
		index, changeIndexes := -1, []int{}
		credentials.WatchSource(t.Context(), func() (credentials.Credentials, error) {
			if index++; index == unreadableIndex {
				return results[index], fs.ErrNotExist
			}
			return results[index], nil
		}, func() { changeIndexes = append(changeIndexes, index) })
		require.Equal(t, []int{4, 5}, changeIndexes)
	})
}
