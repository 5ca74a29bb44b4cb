package credentials_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bellhaven-pay/leasekv/internal/cluster/security/securitytest"
	"github.com/bellhaven-pay/leasekv/internal/protocol/credentials"
)

func TestReadSecretAcceptsOneWord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	for content, expected := range map[string]string{"abc": "abc", "\ufeffabc\r\n": "abc", "": "", "abc def": "", strings.Repeat("abc", 100): ""} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if actual, err := credentials.ReadSecret(path); actual != expected || (err == nil) != (expected != "") {
			t.Errorf("%.10q: expected %q, actual %q and %v", content, expected, actual, err)
		}
	}
}

func TestFormattingOmitsSecret(t *testing.T) {
	if actual := fmt.Sprintf("%v %+[1]v", credentials.Credentials{User: "app", Secret: "hidden"}); strings.Contains(actual, "hidden") {
		t.Errorf("expected no secret, actual %q", actual)
	}
}

func FuzzParseAuthorities(f *testing.F) {
	data, err := os.ReadFile(securitytest.CreateDirectory(f, "blue").GetAuthorityFile())
	if err != nil {
		f.Fatal(err)
	}
	f.Add(data)
	f.Add(append(bytes.Clone(data), data[:len(data)/2]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		authorities, err := credentials.ParseAuthorities(data)
		if expected := bytes.Count(data, []byte("-----BEGIN")); err == nil && (len(authorities) != expected || expected == 0) {
			t.Errorf("expected an error or %d authorities, actual %d", expected, len(authorities))
		}
	})
}
